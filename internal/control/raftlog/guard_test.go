package raftlog_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/logtest"
)

// faulty is a database whose writes first meet a fault, while there is one.
type faulty struct {
	raftlog.Database
	fault *atomic.Pointer[func() error]
}

func (f faulty) write(write func() error) error {
	fault := f.fault.Load()
	if fault == nil {
		return write()
	}
	err := (*fault)()
	if err != nil {
		return err
	}
	return write()
}

func (f faulty) StoreLogs(logs []*raft.Log) error {
	return f.write(func() error { return f.Database.StoreLogs(logs) })
}

func (f faulty) Set(key, value []byte) error {
	return f.write(func() error { return f.Database.Set(key, value) })
}

func TestTheOthersGoOnWhileALeadersDiskFailsAndItReturnsByItself(t *testing.T) {
	faults := map[string]func() error{
		"full":    func() error { return syscall.ENOSPC },
		"failing": func() error { return syscall.EIO },
		"stalled": func() error { time.Sleep(20 * time.Second); return nil },
		"panics":  func() error { panic("a damaged page") },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			logtest.Run(t, nil, func(c *logtest.Cluster) {
				disks := map[string]*atomic.Pointer[func() error]{"a": {}, "b": {}, "c": {}}
				c.Tune = func(o *raftlog.Options) {
					o.WrapDatabase = func(db raftlog.Database) raftlog.Database { return faulty{db, disks[o.Store]} }
				}
				c.Stop(all...)
				c.Start(all...)
				leader, second, _ := roles(c)
				disks[leader].Store(&fault)
				c.Await("a change is confirmed", func() bool {
					_, err := c.Node(second).Propose(ctx, raftlog.Proposal{ID: "1", Data: []byte("k+1")})
					return err == nil
				})
				if c.Node(second).Status().Leader.Store() == leader {
					t.Error("the member with the bad disk still leads")
				}
				c.Change(second, "k+2")
				disks[leader].Store(nil)
				c.Settle(all...)
				c.Expect(leader, "k", "12")
			})
		})
	}
}

func TestADamagedFolderIsSetAsideAndNothingOfItIsApplied(t *testing.T) {
	replace := func(old, with string) func([]byte) []byte {
		return func(b []byte) []byte { return bytes.ReplaceAll(b, []byte(old), []byte(with)) }
	}
	wreck := func(from int) func([]byte) []byte {
		return func(b []byte) []byte { return append(b[:from], bytes.Repeat([]byte{0xa5}, len(b)-from)...) }
	}
	damages := map[string]struct {
		files  string
		damage func([]byte) []byte
	}{
		"an altered entry":      {"raft.db", replace("k=right", "k=wrong")},
		"a wrecked database":    {"raft.db", wreck(0)},
		"wrecked pages":         {"raft.db", wreck(2 * os.Getpagesize())},
		"a truncated database":  {"raft.db", func(b []byte) []byte { return b[:3*os.Getpagesize()] }},
		"a wrecked snapshot":    {"snapshots/*/state.bin", wreck(20)},
		"a snapshot's metadata": {"snapshots/*/meta.json", replace(`"Index":`, `"Index":1`)},
		"a lost snapshot":       {"snapshots/*/meta.json", wreck(0)},
		"a wrecked identity":    {"identity.json", wreck(5)},
	}
	for name, d := range damages {
		t.Run(name, func(t *testing.T) {
			logtest.Run(t, nil, func(c *logtest.Cluster) {
				c.Change("a", slices.Repeat([]string{"n+x"}, 70)...)
				time.Sleep(time.Second)
				c.Change("a", "k=right")
				c.Settle(all...)
				c.Stop("b")
				paths, _ := filepath.Glob(filepath.Join(c.Dir("b"), "member", d.files))
				for _, path := range paths {
					content, err := os.ReadFile(path)
					c.Must(err)
					c.Must(os.WriteFile(path, d.damage(content), 0o600))
				}
				c.Start("b")
				c.Settle(all...)
				c.Expect("b", "k", "right")
				c.Expect("b", "n", strings.Repeat("x", 70))
				_, err := os.Stat(filepath.Join(c.Dir("b"), "set-aside"))
				c.Must(err)
				if len(c.Node("b").ForkImages()) > 0 {
					t.Error("the damage was applied, and found only by its hash")
				}
			})
		})
	}
}
