package raftlog_test

import (
	"testing"
	"time"

	"lockstep/internal/control/raftlog/logtest"
	"lockstep/test/openbug"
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
			openbug.Expect(c.T, "unheard-commit-is-dropped", "no image").Error("the lost change is in no image")
		}
	})
}
