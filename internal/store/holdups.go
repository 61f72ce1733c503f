package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// LookForHoldups counts the live slots that are late for want of each lagging peer. The host calls it every policy.HoldupEvery.
// It returns true if Holdups names a further store, which the control members should then hear at once.
func (s *Store) LookForHoldups(now timeline.Instant) (isNews bool) {
	s.clock.Advance(now)
	isAtFault := s.self.SlowDisk() || s.writing() > policy.SlowWrite
	for _, p := range s.peers.All() {
		var count health.Holdup
		if p.IsStore && p.Lags() && !isAtFault {
			count = s.countHoldup(p)
		}
		isNews = p.NoteHoldup(count) || isNews
	}
	return isNews
}

func (s *Store) countHoldup(p *health.Peer) (count health.Holdup) {
	for _, ch := range s.channelList {
		if !ch.Active() {
			continue
		}
		n := ch.SlotAt(ch.Now()-policy.LateSlot) - 1
		if n < ch.Cfg.First || n >= ch.Cfg.End || !ch.voters.HasSettledBy(n) || !ch.needs(p, n) {
			continue
		}
		count.Channels++
		if slices.ContainsFunc(ch.Tracks, func(t *slots.Track) bool { return !t.IsText() && t.Awaits(n) }) {
			count.Late++
		}
	}
	return count
}

// needs reports whether this store votes on slot n with a peer, and the third voter cannot stand in for that one.
func (ch *channel) needs(p *health.Peer, n timeline.Slot) bool {
	m := ch.MembershipAt(n)
	third := m.Peers[ch.Site.Third(p.Site)]
	if onlySeemsToLag(p) && onlySeemsToLag(third) {
		return false // the queue is likely on this store's own link, and those two decide the slot on time
	}
	return m.Member && m.Peers[p.Site] == p && (!third.Live() || third.Lags())
}

// onlySeemsToLag reports whether a peer's answers come late, though it says that it keeps up. p may be nil.
func onlySeemsToLag(p *health.Peer) bool { return p.Lags() && p.Behind < policy.Lagging }

// Holdups returns the stores of other sites that keep making this one's live slots late, by name.
func (s *Store) Holdups() map[string]health.Holdup {
	all := map[string]health.Holdup{}
	for _, p := range s.peers.All() {
		if h, lasts := p.Holdup(); lasts {
			all[p.Name] = h
		}
	}
	return all
}
