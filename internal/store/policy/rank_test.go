package policy

import (
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

func TestTheOnlySiteThatMayVoteIsFirstInLine(t *testing.T) {
	for ready := range outcome.Site(outcome.Sites) {
		sites := Sites{Order: [...]outcome.Site{2, 0, 1}}
		for site := range outcome.Site(outcome.Sites) {
			sites.Peers[site] = Peer{Live: true, Prompt: true, Starting: site != ready}
		}
		if sites.Rank(); sites.Order[0] != ready || sites.Order[1]+sites.Order[2] != 0+1+2-ready {
			t.Errorf("with only site %d ready, the order is %v", ready, sites.Order)
		}
	}
}

func TestAStartingSitesBallotIsFollowedOnlyIfItIsNeeded(t *testing.T) {
	for _, pairReady := range []bool{true, false} {
		var c Contest
		sc := Scene{Segment: segment, Sites: Sites{Order: [...]outcome.Site{0, 1, 2}}}
		sc.Peers = [...]Peer{{Live: true, Prompt: true}, {Live: pairReady, Prompt: pairReady}, {Live: true, Prompt: true, Starting: true}}
		starter := paxos.Slot{Me: 2}
		starter.Prepare()
		c.Hear(2, starter.Mine())
		if c.Step(&sc); c.Mine().Promised > 0 == pairReady {
			t.Errorf("with a pair that is ready: %v, it has promised %d", pairReady, c.Mine().Promised)
		}
	}
}
