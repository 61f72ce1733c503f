package api

import (
	"log/slog"
	"strings"
	"testing"

	"lockstep/internal/control/load"
	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

func (c *cluster) expectLive(want bool, when string) {
	c.Helper()
	nodes, err := c.shareOf("north-0").Topology.Parsed()
	c.must(err)
	if _, served := nodes.Nodes().Output(config.LiveOutput); served != want {
		c.Errorf("%s, /live/ is served: %v", when, served)
	}
}

func TestLiveBypassesAnotherOutputOnlyIfThePlanNamesIt(t *testing.T) {
	c := newCluster(t, planText(1, withAbroad))
	c.expectLive(true, "beside a long window")
	c.admin().expect(200, "PATCH /v1/settings", `{"outputs": {"free": {"delay": "90s"}}}`)
	c.expectLive(false, "beside a delay")

	c.commit(&state.Change{Topology: &state.Topology{Document: c.plan().Topology().Document}})
	c.expectLive(true, "in an earlier release's plan")
	c.admin().expect(200, "PATCH /v1/settings", `{"repair_after": "300ms"}`)
	c.expectLive(true, "after a change to that")
	c.admin().expect(409, "PATCH /v1/settings", `{"outputs": {"later": {"delay": "120s"}}}`)
	c.admin().expect(409, "PATCH /v1/settings", `{"outputs": {"free": null}}`)
	for _, older := range []string{"b-store-0", "south-0", "a-encoder-0"} {
		c.upgradeAllBut(older)
		if open := c.shareOf("north-0").Topology.Gate().Writes(outcome.Newest); open != (older == "a-encoder-0") {
			t.Errorf("with %s on an earlier release, the gate is open: %v", older, open)
		}
	}
	if settings := c.reader().expect(200, "GET /v1/settings", "").Body.String(); !strings.Contains(settings, `"live":{}`) {
		t.Errorf("after the upgrade the settings are %s", settings)
	}
	c.admin().expect(200, "PATCH /v1/settings", `{"outputs": {"live": null}}`)
	c.expectLive(false, "once it is taken out")
	c.beginGeneration()
	c.expectLive(false, "after a recovery")
}

// upgradeAllBut has every node but one report that it runs this release, and has a member try the gate.
func (c *cluster) upgradeAllBut(older string) {
	m := c.members[0]
	m.catchUp()
	m.Loads.Look(c.time(), func(r *load.Room) {
		for _, node := range r.Nodes.Nodes() {
			r.Hear(node.Name, load.Report{Cores: 4, Reads: outcome.Newest})
		}
		r.Hear(older, load.Report{Cores: 4})
	})
	c.must(m.OpenGate(c.Context(), slog.New(slog.DiscardHandler)))
}
