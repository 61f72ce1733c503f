package store

import (
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
)

func (ch *channel) hearQuestion(p *health.Peer, q wire.Question) {
	q.For = ""
	ch.answer(p, q)
	ch.leases.Relay(p, q)
}

// answer says how far this store has voted, once for each voter set of its own that the question concerns.
// Of the last it says nothing once it has voted for a successor, which may be deciding slots by now.
func (ch *channel) answer(p *health.Peer, q wire.Question) {
	ch.remindOfEnd(p)
	if !ch.Self.Started() {
		return
	}
	for i, b := range ch.voterSets {
		until, succeeded := config.Forever, i+1 < len(ch.voterSets) && !ch.voterSets[i+1].IsEnd()
		if succeeded {
			until = ch.voterSets[i+1].From
		}
		mayBeSucceeded := i+1 == len(ch.voterSets) && ch.reconfiguration.VotedIn != 0 && !ch.votedToEnd()
		if ch.sitsOn(b) && max(q.Next, b.From) < until && !mayBeSucceeded {
			ch.Tell(p, ch.leases.Testify(wire.Answer{Question: q, Store: ch.s.name, End: ch.Cfg.End, VoterSet: b.Number, From: b.From, Until: until}, ch.heldUntil()))
		}
	}
}
