package raftlog_test

import (
	"strings"
	"testing"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/logtest"
)

// restoreAfter takes some nodes' disks back to before a change, and tells the stores among them so.
func restoreAfter(c *logtest.Cluster, change string, nodes ...string) {
	c.Change("a", "k=1")
	c.Settle(all...)
	c.Stop(nodes...)
	var restores []func()
	for _, node := range nodes {
		restores = append(restores, c.Backup(node))
	}
	c.Start(nodes...)
	c.Change("a", change)
	c.Settle(all...)
	for i, restore := range restores {
		restore()
		c.Must(raftlog.MarkRestored(c.Dir(nodes[i])))
	}
	c.Start(nodes...)
}

func TestRestoredMembersWaitForARecovery(t *testing.T) {
	logtest.Run(t, witnesses, func(c *logtest.Cluster) {
		restoreAfter(c, "k=2", "w1", "w2", "w3", "a", "b", "c")
		expectNoQuorum(c, all...)
		c.Stop(all...) // the operator says so only once
		c.Start(all...)
		expectNoQuorum(c, all...)
		_, err := recoverAt(c, "a", nil)
		c.Must(err)
		c.Settle(all...)
	})
}

func TestOneRestoredMemberCatchesUpAndIsThenLikeAnyOther(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		restoreAfter(c, "k=2", "b")
		c.Expect("b", "k", "2")
		c.Await("it no longer counts as restored", func() bool { return !c.Node("b").Status().Restored })
	})
}

func TestARecoveryRefusesAnotherClustersImage(t *testing.T) {
	logtest.Run(t, nil, func(c *logtest.Cluster) {
		c.Stop(all...)
		c.Tune = func(o *raftlog.Options) { o.Cluster = "theirs" }
		c.Start(all...)
		c.Change("a", "k=1")
		image := imageOf(c, "a")
		c.Empty(all...)
		c.Tune = func(o *raftlog.Options) { o.Cluster = "ours" }
		c.Start(all...)
		_, err := recoverAt(c, "a", map[string][]byte{"file": image})
		if err == nil || !strings.Contains(err.Error(), "another cluster") {
			t.Errorf("got %v", err)
		}
	})
}
