//go:build system

package main

import (
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"lockstep/audit/havoc"
	"lockstep/audit/record"
	"lockstep/audit/verdict"
)

func TestMain(m *testing.M) {
	havoc.ServeRelays()
	m.Run()
}

// freePorts finds a run of ports below those that the system and the other tests hand out.
func freePorts(t *testing.T) int {
	const run = 40
	free := 0
	for port := 9999; port > 1024; port-- {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if err != nil {
			free = 0
			continue
		}
		listener.Close()
		if free++; free == run {
			return port
		}
	}
	t.Fatal("no free ports")
	return 0
}

func TestSmallAudit(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "lockstep")
	if output, err := exec.Command("go", "build", "-C", "..", "-o", binary, "./cmd/lockstep").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	run := localCommand{
		sampling: sampling{Seed: uint64(time.Now().UnixNano()), Bodies: 0.3, Viewers: 40},
		Lockstep: binary, Dir: filepath.Join(t.TempDir(), "cluster"), Port: freePorts(t),
		Channels: 8, Large: 1, BitrateScale: 0.01, Retention: 40 * time.Second,
		Differ: true, Episodes: []string{"kill-site", "empty-disk", "corrupt", "everything"},
	}
	t.Log("seed", run.Seed)
	if err := run.Run(t.Context()); err != nil {
		t.Fatal(err)
	}

	// The same record must fail if nobody owns up to the faults.
	r, err := record.Read(filepath.Join(run.Dir, "audit.rec"))
	if err != nil {
		t.Fatal(err)
	}
	r.Faults = nil
	report, err := verdict.Judge(r)
	if err != nil {
		t.Fatal(err)
	}
	for _, check := range []verdict.Check{verdict.AvoidableGap, verdict.Refused} {
		if len(report.Findings[check]) == 0 {
			t.Errorf("with no faults declared, %s found nothing", check)
		}
	}
}
