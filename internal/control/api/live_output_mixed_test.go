package api

import (
	"testing"

	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func TestLiveStaysClosedInATopologyThatAnOlderMemberHasStored(t *testing.T) {
	c := newCluster(t, planText(1, withAbroad))
	c.admin().expect(200, "PATCH /v1/settings", `{"outputs": {"free": {"delay": "90s"}}}`)
	c.expectLive(false, "beside a delay")

	stored := state.Topology{Document: c.plan().Topology().Document} // 1de96a6f has no ClosesLive
	parsed, err := stored.Parsed()
	c.must(err)
	if _, served := parsed.Nodes().Output(config.LiveOutput); served {
		openbug.Expect(t, "older-member-reopens-live", "served again").Error("/live/ is served again")
	}
}
