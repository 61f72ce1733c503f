package rig

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
)

// Background runs a command until the test ends, with its output in the Process's log.
func Background(t testing.TB, argv ...string) *local.Process {
	t.Helper()
	p := &local.Process{Node: config.Node{Name: filepath.Base(argv[0])}, Argv: argv, Log: filepath.Join(t.TempDir(), "log")}
	Must(t, p.Start())
	t.Cleanup(func() {
		if p.Stop(); t.Failed() {
			t.Log(p.Failure())
		}
	})
	return p
}

// Up runs `up` of the given program in dir, and returns it with its cluster.json once that is there.
func Up(t testing.TB, program, dir string, args ...string) (*local.Process, local.Description) {
	t.Helper()
	up := Background(t, append([]string{program, "up", "--dir", dir}, args...)...)
	var described local.Description
	Eventually(t, time.Minute, func() error {
		Must(t, up.Failure())
		text, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
		if err == nil {
			Must(t, json.Unmarshal(text, &described))
		}
		return err
	})
	return up, described
}
