// Package rig builds the lockstep program and runs clusters of it for system tests.
package rig

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

var root = sync.OnceValues(func() (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	return filepath.Dir(strings.TrimSpace(string(module))), err
})

// Root returns the checkout's top folder.
func Root(t testing.TB) string {
	t.Helper()
	dir, err := root()
	Must(t, err)
	return dir
}

var binary = sync.OnceValues(func() (string, error) {
	dir, err := root()
	if err != nil {
		return "", err
	}
	// Test packages run side by side. The first to get the lock links; the rest find it up to date.
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", err
	}
	path := filepath.Join(dir, "bin", "test", "lockstep")
	if output, err := exec.Command("go", "build", "-o", path, "lockstep/cmd/lockstep").CombinedOutput(); err != nil {
		return "", fmt.Errorf("building lockstep: %w\n%s", err, output)
	}
	return path, nil
})

// Binary returns the path of the lockstep program, built from the checkout.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := binary()
	Must(t, err)
	return path
}

// Lockstep runs the program to its end, and returns all that it printed.
func Lockstep(t testing.TB, args ...string) (string, error) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), Binary(t), args...).CombinedOutput()
	return string(output), err
}
