package api

import (
	"log/slog"
	"strings"
	"testing"

	"lockstep/internal/control/state"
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
	c.must(c.members[0].NameLive(t.Context(), slog.New(slog.DiscardHandler)))
	if settings := c.reader().expect(200, "GET /v1/settings", "").Body.String(); !strings.Contains(settings, `"live":{}`) {
		t.Errorf("after the upgrade the settings are %s", settings)
	}
	c.admin().expect(200, "PATCH /v1/settings", `{"outputs": {"live": null}}`)
	c.expectLive(false, "once it is taken out")
}
