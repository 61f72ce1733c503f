package rig

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"lockstep/test/needs"
)

// Release returns the path of the lockstep program as an earlier commit built it.
func Release(t testing.TB, commit string) string {
	t.Helper()
	path := filepath.Join(Root(t), "bin", "test", "lockstep-"+commit)
	Must(t, os.MkdirAll(filepath.Dir(path), 0o755))
	lock, err := os.Create(path + ".lock")
	Must(t, err)
	defer lock.Close()
	Must(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
	_, err = os.Stat(path)
	if err == nil {
		return path
	}
	sources, err := exec.CommandContext(t.Context(), "git", "-C", Root(t), "archive", commit).Output()
	needs.Require(t, "a clone with the commit "+commit, err)
	dir := t.TempDir()
	for _, argv := range [][]string{{"tar", "-x"}, {"go", "build", "-trimpath", "-o", path, "./cmd/lockstep"}} {
		step := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
		step.Dir, step.Stdin = dir, bytes.NewReader(sources)
		output, err := step.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v\n%s", argv, err, output)
		}
	}
	return path
}
