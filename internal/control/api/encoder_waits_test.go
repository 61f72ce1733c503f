package api

import (
	"testing"

	"lockstep/internal/control/state"
)

func TestAChannelOnAirChoosesToWaitOnceTheGateOpens(t *testing.T) {
	c := newCluster(t, planText(1, "  - {name: studio, ladder: hd, start: 2020-01-01T00:00:00Z, external: true}\n"))
	c.commit(&state.Change{Topology: &state.Topology{Document: c.plan().Topology().Document}})
	const change = `{"wait_for_encoder": "3m", "trails": "14s"}`
	c.admin().refused(409, "upgraded", "PATCH /v1/channels/studio", change)
	c.upgradeAllBut("a-encoder-0")
	c.admin().expect(200, "PATCH /v1/channels/studio", change)
	c.expectKeys("studio", change)
	c.admin().refused(422, "to 1h", "PATCH /v1/channels/studio", `{"wait_for_encoder": "2h"}`)
	c.admin().refused(422, "to 1m", "PATCH /v1/channels/studio", `{"trails": "61s"}`)
	c.admin().refused(422, "external", "PATCH /v1/channels/news", `{"trails": "14s"}`)
}
