package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/health"
	"lockstep/internal/store/slots"
)

// Fetched says that a fetch has succeeded, and where its bytes are durable.
func (s *Store) Fetched(f Fetch, at Location, now timeline.Instant) {
	if f.Late != nil {
		s.endLateFetch(&f, at, false, now)
		return
	}
	if t, _ := s.trackOf(f.Channel, f.Track); t != nil && t.transfer.LacksInit(&f) {
		s.FetchFailed(f, true, now)
		return
	}
	t := s.endFetch(&f, false, now)
	if t != nil {
		t.keep(f.Slot, Copy{Value: f.Value, At: at}, false)
	}
	s.callTurns()
	s.fetches.StartRepairs()
}

// FetchFailed ends a fetch. Only failures that are the peer's fault count towards doing without it.
func (s *Store) FetchFailed(f Fetch, peersFault bool, now timeline.Instant) {
	s.counters.FailedFetches++
	if f.Late != nil {
		s.endLateFetch(&f, Location{}, peersFault, now)
		return
	}
	t := s.endFetch(&f, peersFault, now)
	if t == nil {
		return
	}
	if !peersFault && f.IsLive() {
		t.ch.supply.NoteRefused()
	}
	t.transfer.Retry(&f)
}

// endFetch returns the fetch's track, unless it is halted or gone.
func (s *Store) endFetch(f *Fetch, peersFault bool, now timeline.Instant) *track {
	s.clock.Advance(now)
	s.fetches.End(f, peersFault)
	ch := s.channels[f.Channel.ID()]
	if ch == nil || f.Track >= len(ch.tracks) {
		return nil
	}
	t := ch.tracks[f.Track]
	t.transfer.End(f, peersFault)
	if !ch.Active() {
		return nil
	}
	return t
}

// Arrived says that so many more bytes of media have come from a store, whether or not they end a fetch.
func (s *Store) Arrived(from string, bytes int64, now timeline.Instant) {
	s.clock.Advance(now)
	p := s.peers.Named(from)
	if p != nil {
		p.NoteBytes(bytes)
	}
}

// callTurns steps the ranges whose turn to fetch has come.
func (s *Store) callTurns() {
	s.fetches.CallTurns(func(t *slots.Track, sp *slots.Span) { s.trackFor(t).step(sp) })
}

// slotToStream returns the slot that is being made, or the next if that is about to begin.
func (ch *channel) slotToStream() timeline.Slot {
	return ch.SlotAt(ch.Now() + ch.Trails + agenda.StreamLead(ch.Cfg.Duration()))
}

// subscribe has the slot that is being made streamed here, if this site is its route's receiver or
// stands by to be. So too the one before, whose route may turn to a sender that is still making it.
// A store that is far behind has no use for a head start.
func (ch *channel) subscribe() {
	s, next := ch.s, ch.slotToStream()
	ch.ordered = next
	for n := max(next-1, 0); n <= next; n++ {
		if ch.Late(n) > s.cluster.RepairAfter || n >= ch.Cfg.End || s.clock.Overloaded() && s.clock.Behind() > ch.Segment/2 {
			continue
		}
		if role, _ := ch.voters.RoleAt(n); role != slots.Voter {
			continue
		}
		for _, t := range ch.tracks {
			if t.Awaits(n) && (n == next || t.transfer.Subscribed(n)) {
				t.transfer.Subscribe(n)
			}
		}
	}
}

// watchQuiet has the slots that are ending hedge against the death of a peer that has just become quiet, and stop once it is heard.
func (s *Store) watchQuiet() {
	var changed []*health.Peer
	for _, p := range s.peers.All() {
		if p.ReviewQuiet() {
			changed = append(changed, p)
		}
	}
	for _, p := range changed {
		before := s.fetches.Orders()
		for _, ch := range s.channelList {
			if ch.Active() && ch.votesWith(p) && ch.Differing() != 0 {
				ch.reviewHedge(p)
			}
		}
		if s.fetches.Orders() > before {
			p.NoteHedge()
		}
	}
}

// votesWith reports whether this store and p share any of the channel's slots. Most peers of a large cluster's store share few channels.
func (ch *channel) votesWith(p *health.Peer) bool {
	return slices.ContainsFunc(ch.Memberships, func(m slots.Membership) bool { return m.Mine && m.Peers[p.Site] == p })
}

// reviewHedge looks again at the slot that is ending, if it is undecided and p votes on it.
func (ch *channel) reviewHedge(p *health.Peer) {
	n := ch.slotToStream() - 1
	undecided := func(t *track) bool { return t.Awaits(n) }
	if n < ch.Cfg.First || !slices.ContainsFunc(ch.tracks, undecided) || ch.MembershipAt(n).Peers[p.Site] != p {
		return
	}
	ch.subscribe()
	for _, t := range ch.tracks {
		sp := t.Open().At(n)
		if sp != nil {
			sp.Val.DueAt = ch.Clock.Running()
			ch.WakeFor(n, 0)
		}
	}
}
