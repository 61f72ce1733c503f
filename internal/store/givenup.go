package store

import (
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// A recovery that gives a store up may decide again what only that store knew. If it returns on its old disk, it asks
// only about slots that it has open, so nobody would see the difference, and packagers would take either outcome.
//
// So whoever gave it up says so in every envelope to it. It then has its peers repeat every outcome that it has, and
// tells packagers of none until they have. One that differs halts the channel there, and there alone.

// givingUp names each recovery by its time. It is durable.
type givingUp struct {
	ours   uint64 // the last in which this store gave the peer up, or 0
	theirs uint64 // the last in which the peer has said that it gave this store up
}

func (g *givingUp) code(c *codec.Coder) {
	codec.Uint(c, &g.ours)
	codec.Uint(c, &g.theirs)
}

// uncompared is the slots whose outcomes here a recovery may have decided differently. It is durable.
type uncompared struct{ from, to timeline.Slot }

func (u *uncompared) code(c *codec.Coder) {
	codec.Int(c, &u.from)
	codec.Int(c, &u.to)
}

// giveUp notes the stores that a recovery goes on without. That is on disk before any vote that follows from it.
func (s *Store) giveUp(names []string) {
	for _, name := range names {
		if p := s.peers[name]; p != nil && p.isStore {
			p.givingUp.ours = max(uint64(s.now.Wall.UnixNano()), p.givingUp.ours+1)
			s.commits.next.records = p.appendStamp(s.commits.next.records)
		}
	}
}

// hearGivenUp takes a peer's word on the last recovery in which it gave this store up.
func (s *Store) hearGivenUp(p *peer, recovery uint64) {
	if recovery == 0 || recovery == p.givingUp.theirs {
		return
	}
	s.log.Warn("a recovery gave this store up, so it compares its outcomes with its peers'", "by", p.name)
	for _, ch := range s.channelList {
		ch.uncompared = uncompared{ch.lowWatermark.Below, ch.lowWatermark.Below}
		for _, t := range ch.tracks {
			if len(t.ledger) > 0 {
				ch.uncompared.to = max(ch.uncompared.to, t.ledger[len(t.ledger)-1].To)
			}
		}
		ch.save()
	}
	p.givingUp.theirs = recovery
	s.commits.next.records = p.appendStamp(s.commits.next.records)
}

// compareOutcomes asks for the next rows that are still to be compared. It passes those that are not here, or no longer count.
func (ch *channel) compareOutcomes() {
	u := &ch.uncompared
	if *u == (uncompared{}) {
		return
	}
	next := u.to
	for _, t := range ch.tracks {
		from := max(u.from, ch.lowWatermark.Below)
		if i := t.ledger.Search(from); i < len(t.ledger) {
			next = min(next, max(from, t.ledger[i].From))
		}
	}
	if u.from = next; u.from >= u.to {
		*u = uncompared{}
		ch.save()
		return
	}
	for _, p := range ch.s.peerList {
		if p.isStore && ch.s.live(p) {
			ch.tell(p, &wire.Want{From: u.from, To: u.to})
		}
	}
}

// noteCompared takes a row that a peer has sent, and that has been learned with no halt.
func (ch *channel) noteCompared(row outcome.Row) {
	if u := &ch.uncompared; ch.active() && row.From <= u.from && u.from < min(row.To, u.to) {
		u.from = min(row.To, u.to)
	}
}

// mayTellPackagers reports whether a row is not in doubt. A store that has just started cannot know until it has heard its peers.
func (ch *channel) mayTellPackagers(row outcome.Row) bool {
	s, u := ch.s, ch.uncompared
	unheard := func(p *peer) bool { return p != nil && p.present && p.heardAt == never }
	if s.since(s.startedAt) < policy.WitnessWait && slices.ContainsFunc(ch.membershipAt(row.From).peers[:], unheard) {
		return false
	}
	return max(row.From, u.from) >= min(row.To, u.to)
}
