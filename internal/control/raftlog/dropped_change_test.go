package raftlog_test

import (
	"sync/atomic"
	"testing"
	"time"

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

func TestAChangeIsConfirmedOnlyOnceTwoDisksRecordItsCommit(t *testing.T) {
	logtest.Run(t, witnesses, func(c *logtest.Cluster) {
		var written atomic.Int64
		delays := map[string]*atomic.Int64{}
		for _, store := range all {
			delay := new(atomic.Int64)
			delays[store] = delay
			c.Tune = func(o *raftlog.Options) {
				o.WrapDatabase = func(d raftlog.Database) raftlog.Database { return slowRecorder{d, delay, &written} }
			}
			c.Stop(store)
			c.Start(store)
			c.Settle(all...)
		}
		var leader string
		for store, delay := range delays {
			if c.Node(store).Status().Leads() {
				leader = store
			} else {
				delay.Store(int64(200 * time.Millisecond))
			}
		}
		time.Sleep(time.Second)
		before := written.Load()
		c.Change(leader, "k=1")
		if disks := written.Load() - before; disks < 2 {
			c.T.Errorf("%d of the disks had recorded the commit", disks)
		}
	})
}
