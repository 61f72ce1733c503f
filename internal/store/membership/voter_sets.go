package membership

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// Stores tell each other the voter sets that are decided. Every message that depends on a voter set has its
// number, and one with another number is answered with the chain, so whichever store is behind catches up.

// reminder is the last time that the chain was sent, and to whom.
type reminder struct {
	to *health.Peer
	at time.Duration
}

// RemindOfVoterSets sends a peer the chain, once for a burst of its messages.
func (ch *Channel) RemindOfVoterSets(p *health.Peer) {
	if ch.reminded.to != p || ch.Clock.Since(ch.reminded.at) >= policy.Repeat {
		ch.reminded = reminder{p, ch.Clock.Now.Mono}
		ch.tellVoterSets(p)
	}
}

func (ch *Channel) tellVoterSets(p *health.Peer) {
	ch.TellOldGaps(p)
	ch.Tell(p, &wire.VoterSets{LowWatermark: ch.LowWatermark, Chain: ch.voterSets, Blackouts: ch.Blackouts})
}

// concerned returns the stores in reach that the voter sets or the plan name for the channel.
func (ch *Channel) concerned() (peers []*health.Peer) {
	for _, p := range ch.Peers.All() {
		if !p.IsStore || !p.Live() {
			continue
		}
		planned := slices.ContainsFunc(ch.Tenures[p.Site], func(t config.Tenure) bool { return t.Store == p.Name })
		planned = planned || slices.Contains(ch.Cluster.Heirs(p.Site, ch.Cfg), p.Name)
		if planned || slices.ContainsFunc(ch.voterSets, func(b voterset.Set) bool { return b.Members[p.Site].Store == p.ID }) {
			peers = append(peers, p)
		}
	}
	return peers
}

func (ch *Channel) hearVoterSets(p *health.Peer, m *wire.VoterSets) {
	last := ch.voterSets.Last()
	if m.Chain.Last().Number < last.Number {
		ch.RemindOfVoterSets(p)
	} else if ch.IsNews(m) {
		ch.learnVoterSets(m.Chain.After(last)...)
	}
}

// IsNews reports whether a peer's chain goes beyond this store's. If so, the store must take the message's low watermark
// before Hear, since the chain leaves out the voter sets below that.
func (ch *Channel) IsNews(m *wire.VoterSets) bool {
	last := ch.voterSets.Last()
	return len(m.Chain.After(last)) > 0 && !last.IsEnd()
}

// learnVoterSets takes decided voter sets that are newer than all in the chain, and passes them on.
func (ch *Channel) learnVoterSets(news ...voterset.Set) {
	for _, b := range news {
		ch.addVoterSet(b)
	}
	ch.drawMemberships()
	if last := ch.voterSets.Last(); last.IsEnd() {
		ch.learnEnd(last.From)
	}
	ch.Aim()
	ch.pending.Save, ch.changedIn = true, ch.Slot()
	for _, p := range ch.concerned() {
		ch.tellVoterSets(p)
	}
}

// HasSettledBy reports whether slot n began so long after the last change of voters that it cannot be late for that.
// A new member waits out leases, and has the slots to catch up on that the change held up.
func (ch *Channel) HasSettledBy(n timeline.Slot) bool {
	return ch.changedIn == 0 || n >= ch.changedIn+ch.Cfg.Slots(outcome.PauseSlots)
}

func (ch *Channel) addVoterSet(b voterset.Set) {
	last := ch.voterSets.Last()
	// The leases of a site bind the store that takes its membership, which does not know them.
	if stays := ch.sitsOn(last) && b.Number == last.Number+1; ch.sitsOn(b) && !stays {
		ch.ending.voteFrom = ch.Clock.Now.Mono + policy.MaxLease
		ch.leases.Assume(b.From, ch.ending.voteFrom)
	}
	ch.voterSets = ch.voterSets.With(b)
	ch.reconfiguration, ch.joiners, ch.ending.joining = voterset.Record{}, [outcome.Sites]joiner{}, 0
	ch.ladder.heard, ch.ally = voterset.LadderTurn{}, nil
	ch.Unhear(b.From, config.Forever, outcome.AllSites) // what peers said there, they said on another voter set
}

// renounce gives up every membership that the store holds on the channel, for good.
func (ch *Channel) renounce() {
	ch.token = ch.self.newToken()
	ch.seized, ch.reconfiguration, ch.ending.joining = ch.token, voterset.Record{}, 0
	if ch.admissions != nil {
		ch.admissions.grants = nil
	}
}
