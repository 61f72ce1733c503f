package store

import (
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// A recovery that gives a store up may decide again what only that store knew. If it returns on its old disk, it asks
// only about slots that it has open, so nobody would see the difference, and packagers would take either outcome.
//
// So whoever gave it up says so in every envelope to it. It then has its peers repeat every outcome that it has, and
// tells packagers of none until they have. One that differs halts the channel there, and there alone.

// uncompared is the slots whose outcomes here a recovery may have decided differently. It is durable.
type uncompared struct{ from, to timeline.Slot }

func (u *uncompared) code(c *codec.Coder) {
	codec.Int(c, &u.from)
	codec.Int(c, &u.to)
}

// giveUp notes the stores that a recovery goes on without. That is on disk before any vote that follows from it.
func (s *Store) giveUp(names []string) {
	for _, name := range names {
		if p := s.peers.Named(name); p != nil && p.IsStore {
			p.GivingUp.Ours = max(uint64(s.clock.Now.Wall.UnixNano()), p.GivingUp.Ours+1)
			s.commits.Records = p.AppendStamp(s.commits.Records)
		}
	}
}

// hearGivenUp takes a peer's word on the last recovery in which it gave this store up.
func (s *Store) hearGivenUp(p *health.Peer, recovery uint64) {
	if recovery == 0 || recovery == p.GivingUp.Theirs {
		return
	}
	s.log.Warn("a recovery gave this store up, so it compares its outcomes with its peers'", "by", p.Name)
	for _, ch := range s.channelList {
		ch.uncompared = uncompared{ch.LowWatermark.Below, ch.LowWatermark.Below}
		for _, t := range ch.tracks {
			if len(t.Ledger()) > 0 {
				ch.uncompared.to = max(ch.uncompared.to, t.Ledger()[len(t.Ledger())-1].To)
			}
		}
		ch.save()
	}
	p.GivingUp.Theirs = recovery
	s.commits.Records = p.AppendStamp(s.commits.Records)
}

// compareOutcomes asks for the next rows that are still to be compared. It passes those that are not here, or no longer count.
func (ch *channel) compareOutcomes() {
	u := &ch.uncompared
	if *u == (uncompared{}) {
		return
	}
	next := u.to
	for _, t := range ch.tracks {
		from := max(u.from, ch.LowWatermark.Below)
		if i := t.Ledger().Search(from); i < len(t.Ledger()) {
			next = min(next, max(from, t.Ledger()[i].From))
		}
	}
	if u.from = next; u.from >= u.to {
		*u = uncompared{}
		ch.save()
		return
	}
	for _, p := range ch.s.peers.All() {
		if p.IsStore && p.Live() {
			ch.Tell(p, &wire.Want{From: u.from, To: u.to})
		}
	}
}

// noteCompared takes a row that a peer has sent, and that has been learned with no halt.
func (ch *channel) noteCompared(row outcome.Row) {
	if u := &ch.uncompared; ch.Active() && row.From <= u.from && u.from < min(row.To, u.to) {
		u.from = min(row.To, u.to)
	}
}

// mayTellPackagers reports whether a row is not in doubt. A store that has just started cannot know until it has heard its peers.
func (ch *channel) mayTellPackagers(row outcome.Row) bool {
	s, u := ch.s, ch.uncompared
	unheard := func(p *health.Peer) bool { return p != nil && p.Present && p.HeardAt == health.Never }
	if s.clock.Since(s.clock.StartedAt) < policy.WitnessWait && slices.ContainsFunc(ch.MembershipAt(row.From).Peers[:], unheard) {
		return false
	}
	return max(row.From, u.from) >= min(row.To, u.to)
}
