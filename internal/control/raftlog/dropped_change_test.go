package raftlog_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/logtest"
)

// isLostChangeKept makes a change of which no witness hears. One of its two disks is restored, and the other, the survivor's,
// comes back once the log has gone on.
func isLostChangeKept(c *logtest.Cluster, runsOn time.Duration, roles func(leader, follower string) (asked, survivor, restored string)) bool {
	c.Change("a", "k=1")
	time.Sleep(5 * time.Second)
	c.Stop(witnesses...)
	restores := map[string]func(){}
	for _, store := range []string{"a", "b"} {
		c.Stop(store)
		restores[store] = c.Backup(store)
		c.Start(store)
		c.Settle(all...)
	}
	c.Cut("c", true)
	c.Expect("a", "k", "1")
	asked, survivor, restored := roles("a", "b")
	if c.Node("b").Status().Leads() {
		asked, survivor, restored = roles("b", "a")
	}
	c.Change(asked, "lost=1")
	time.Sleep(runsOn)
	c.Stop(survivor)
	restores[restored]()
	c.Start(restored, "w1", "w2", "w3")
	c.Cut("c", false)
	c.Await("the others go on", c.Node(restored).Current)
	c.Change(restored, "k=2")
	c.Start(survivor)
	c.Settle(all...)
	c.Expect(survivor, "k", "2")
	return len(c.Node(survivor).ForkImages()) > 0
}

func TestAMemberThatRestartsWithALostChangeDoesNotDropItSilently(t *testing.T) {
	for name, test := range map[string]struct {
		runsOn time.Duration
		roles  func(leader, follower string) (asked, survivor, restored string)
	}{
		"a leader that answered":   {0, func(l, f string) (string, string, string) { return l, l, f }},
		"a follower that answered": {0, func(l, f string) (string, string, string) { return f, f, l }},
		"another leader":           {time.Millisecond, func(l, f string) (string, string, string) { return f, l, f }},
		"another follower":         {time.Second, func(l, f string) (string, string, string) { return l, f, l }},
	} {
		t.Run(name, func(t *testing.T) {
			logtest.Run(t, witnesses, func(c *logtest.Cluster) {
				if !isLostChangeKept(c, test.runsOn, test.roles) {
					c.T.Error("the lost change is in no image")
				}
			})
		})
	}
}

func TestAFollowerKeepsALostChangeThoughItStoppedAsThatWasConfirmed(t *testing.T) {
	logtest.Run(t, witnesses, func(c *logtest.Cluster) {
		if !isLostChangeKept(c, 0, func(l, f string) (string, string, string) { return l, f, l }) {
			c.T.Error("the lost change is in no image")
		}
	})
}

// slowRecorder takes its time over the record of a commit, and counts those that it has written.
type slowRecorder struct {
	raftlog.Database
	delay, written *atomic.Int64
}

func (s slowRecorder) Set(key, value []byte) error {
	if string(key) == "LastCommitted" {
		time.Sleep(time.Duration(s.delay.Load()))
		defer s.written.Add(1)
	}
	return s.Database.Set(key, value)
}

// withSlowRecorders restarts every member with a slowRecorder, and returns their delays and the members with the leader first.
func withSlowRecorders(c *logtest.Cluster, written *atomic.Int64) (delays map[string]*atomic.Int64, members []string) {
	delays = map[string]*atomic.Int64{}
	for _, store := range all {
		delay := new(atomic.Int64)
		delays[store] = delay
		c.Tune = func(o *raftlog.Options) {
			o.WrapDatabase = func(d raftlog.Database) raftlog.Database { return slowRecorder{d, delay, written} }
		}
		c.Stop(store)
		c.Start(store)
		c.Settle(all...)
	}
	leader := slices.IndexFunc(all, func(store string) bool { return c.Node(store).Status().Leads() })
	return delays, slices.Concat(all[leader:], all[:leader])
}

func TestAChangeIsConfirmedOnlyOnceTwoDisksRecordItsCommit(t *testing.T) {
	for asked, role := range []string{"the leader", "a follower"} {
		for _, slow := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond} {
			t.Run(fmt.Sprint(role, " and others that take ", slow), func(t *testing.T) {
				logtest.Run(t, witnesses, func(c *logtest.Cluster) {
					var written atomic.Int64
					delays, members := withSlowRecorders(c, &written)
					for store, delay := range delays {
						if store != members[asked] {
							delay.Store(int64(slow))
						}
					}
					time.Sleep(time.Second)
					before := written.Load()
					c.Change(members[asked], "k=1")
					if disks := written.Load() - before; disks < 2 {
						c.T.Errorf("%d of the disks had recorded the commit", disks)
					}
				})
			})
		}
	}
}

// entryCounter counts the entries that a member stores.
type entryCounter struct {
	raftlog.Database
	entries *atomic.Int64
}

func (e entryCounter) StoreLogs(logs []*raft.Log) error {
	e.entries.Add(int64(len(logs)))
	return e.Database.StoreLogs(logs)
}

func TestAChangeAtAFollowerTakesOneEntry(t *testing.T) {
	logtest.Run(t, witnesses, func(c *logtest.Cluster) {
		var entries atomic.Int64
		c.Tune = func(o *raftlog.Options) {
			o.WrapDatabase = func(d raftlog.Database) raftlog.Database { return entryCounter{d, &entries} }
		}
		c.Stop("a")
		c.Start("a")
		c.Settle(all...)
		follower := all[slices.IndexFunc(all, func(store string) bool { return !c.Node(store).Status().Leads() })]
		time.Sleep(time.Second)
		before := entries.Load()
		c.Change(follower, "k=1")
		time.Sleep(time.Second)
		if made := entries.Load() - before; made != 1 {
			c.T.Errorf("it took %d", made)
		}
	})
}
