package policy

import (
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/store/evidence"
)

func TestAPeersCopyOfTheInactiveInputIsOfferedOnlyOnceTheLeadIsDecidedOrThePeerIsGone(t *testing.T) {
	v := outcome.Of([]byte("sound"))
	v.Provenance = outcome.Evidence{Measured: true, Input: 1}.Provenance()
	for name, c := range map[string]struct{ leadIsOpen, inactive, peerIsGone, onlyLends, offers bool }{
		"the lead is open":    {leadIsOpen: true, inactive: true},
		"the input is active": {leadIsOpen: true, offers: true},
		"the lead is decided": {inactive: true, offers: true},
		"the peer only lends": {leadIsOpen: true, inactive: true, onlyLends: true, offers: true},
		"the peer is gone":    {leadIsOpen: true, inactive: true, peerIsGone: true, offers: true},
	} {
		var contest Contest
		sc := Scene{Segment: segment, Sites: Sites{Order: [...]outcome.Site{0, 1, 2}}}
		sc.Peers = [...]Peer{{Live: true, Prompt: true}, {Live: true, Prompt: true}, {Live: !c.peerIsGone, Prompt: !c.peerIsGone}}
		sc.Held[0], sc.Pick = v, evidence.Pick{Provenance: v.Provenance, LeadIsOpen: c.leadIsOpen, Inactive: c.inactive}
		if c.onlyLends {
			contest.Lent[2], sc.Peers[2].Lends = v, true
		} else {
			contest.Hear(2, paxos.Record{Offer: outcome.Decree{Value: v}})
		}
		if contest.Step(&sc); contest.Mine().Offered() != c.offers {
			t.Errorf("if %s, its record is %+v", name, contest.Mine())
		}
	}
}
