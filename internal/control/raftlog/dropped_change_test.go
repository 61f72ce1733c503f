package raftlog_test

import (
	"testing"
	"time"

	"lockstep/internal/control/raftlog/logtest"
	"lockstep/test/openbug"
)

// No witness hears of a change. One of its two disks is restored, and the other comes back once the log has gone on.
func TestAMemberThatRestartsWithALostChangeDoesNotDropItSilently(t *testing.T) {
	logtest.Run(t, witnesses, func(c *logtest.Cluster) {
		c.Change("a", "k=1")
		time.Sleep(5 * time.Second)
		c.Stop(witnesses...)
		c.Stop("b")
		restore := c.Backup("b")
		c.Start("b")
		c.Settle(all...)
		c.Cut("c", true)
		c.Change("a", "lost=1")
		c.Stop("a")
		restore()
		c.Start("b", "w1", "w2", "w3")
		c.Cut("c", false)
		c.Await("the others go on", c.Node("b").Current)
		c.Change("b", "k=2")
		c.Start("a")
		c.Settle(all...)
		c.Expect("a", "k", "2")
		if a := c.Node("a"); len(a.ForkImages())+len(a.Status().Forks) == 0 {
			openbug.Expect(c.T, "restarted-member-drops-a-change", "no image").Error("the lost change is in no image, and there is no alarm")
		}
	})
}
