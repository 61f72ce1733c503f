package raftlog_test

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/control/raftlog/logtest"
	"lockstep/test/openbug"
)

func TestMembersThatAreRestoredUnmarkedServeNoOldState(t *testing.T) {
	for name, restored := range map[string][]string{"alone": all, "with their witnesses": slices.Concat(witnesses, all)} {
		t.Run(name, func(t *testing.T) {
			logtest.Run(t, witnesses, func(c *logtest.Cluster) {
				c.Change("a", "k=1")
				c.Settle(all...)
				c.Stop(restored...)
				var restores []func()
				for _, node := range restored {
					restores = append(restores, c.Backup(node))
				}
				c.Start(restored...)
				c.Change("a", "k=2")
				c.Settle(all...)
				time.Sleep(5 * time.Second) // for the witnesses to hear of it
				for _, restore := range restores {
					restore()
				}
				c.Start(restored...)
				time.Sleep(time.Minute)

				var judge testing.TB = c.T
				if len(restored) > len(all) {
					judge = openbug.Expect(c.T, "unmarked-restore-runs-the-old-plan", `k is "1"`)
				}
				if a := c.Node("a"); a.Barrier(ctx) == nil && a.Table.Get("k") != "2" {
					judge.Errorf("the log works, and k is %q", a.Table.Get("k"))
				}
			})
		})
	}
}
