package api

import (
	"cmp"
	"testing"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/state"
)

// generations is a cluster whose members know where each recovery has cut the log.
type generations struct {
	*cluster
	history chain.History
}

func withGenerations(c *cluster) *generations {
	g := &generations{c, chain.Begin(chain.Generation{Number: 1})}
	for _, m := range c.members {
		m.History = func(read func(*chain.History)) {
			now := chain.Position{Generation: g.history.Now.Generation, Revision: m.state.Revision()}
			read(&chain.History{Now: now, Recoveries: g.history.Recoveries})
		}
	}
	return g
}

// beginGeneration is recoverFrom, with all that a member records of a recovery.
func (g *generations) beginGeneration(shares draft.Shares) {
	g.history.Now.Revision = g.plan().Revision()
	g.history.Recover("", nil)
	change, err := draft.Recover(g.plan(), shares, g.plan().Revision(), "recover", g.time())
	g.must(err)
	change = cmp.Or(change, new(state.Change))
	draft.NoteRecovery(g.plan(), change)
	g.commit(change)
}

func TestAnExportOutlivesARecoveryThatHasRebuiltItsPlan(t *testing.T) {
	c := withGenerations(newCluster(t, planText(1, "")))
	var exported string
	c.beginGeneration(c.loseLog(func() {
		c.book("semi", `"priority": 1`)
		c.book("friendly", secretFeed)
		exported = c.admin().exportText("")
	}, "north-0"))
	c.admin().expect(200, "PATCH /v1/channels/semi", `{"priority": 2}`)
	c.admin().expect(200, "PATCH /v1/settings", `{"outputs": {"abroad": {}}}`)
	c.admin().expect(201, "PUT /v1/revocations/maria", "")
	c.admin().expect(200, "POST /v1/apply", c.application(without(with(exported, "news", "priority: 3"), "friendly"), ""))
	c.expectKeys("news", `{"priority": 3}`)
	c.expectKeys("semi", `{"priority": 2}`)
	c.admin().expect(404, "GET /v1/channels/friendly", "")
}

func TestAnExportFromAmidTheChangesThatARecoveryAdoptsCanBeApplied(t *testing.T) {
	for _, byReader := range []bool{false, true} {
		c := withGenerations(newCluster(t, planText(1, "")))
		c.book("fed", `"feed": {"input": "srt://:9000?mode=listener&passphrase=a-long-secret"}`)
		exporter, fed := map[bool]user{false: c.admin(), true: c.reader()}[byReader], c.plan().Channel("fed").Keys
		var exported string
		c.beginGeneration(c.loseLog(func() {
			c.book("semi", `"priority": 1`)
			exported = exporter.exportText("")
			c.admin().expect(200, "PATCH /v1/channels/semi", `{"priority": 2}`)
			c.book("final", `"priority": 1`)
		}, "north-0"))
		c.admin().expect(409, "POST /v1/apply", c.application(with(exported, "semi", "archive_retention: 48h"), ""))
		c.admin().expect(200, "POST /v1/apply", c.application(with(exported, "news", "priority: 3"), ""))
		c.expectKeys("news", `{"priority": 3}`)
		c.expectKeys("semi", `{"priority": 2}`)
		c.expectKeys("final", `{"priority": 1}`)
		if got := c.plan().Channel("fed").Keys; got != fed {
			t.Errorf("the feed has become %s", got)
		}
	}
}
