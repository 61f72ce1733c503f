package store

import (
	"lockstep/internal/cluster/outcome"
	"lockstep/internal/cluster/wire"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

// A copy is spoiled from the moment that its input drops out, which is usually long before the slot ends. Its site
// says so at once, so that another site's copy is already crossing by then. It is only a forecast: if the
// frames come after all, the copy is as good as any.

// spoils has one past each site's newest spoiled slots, by slot number modulo their count.
type spoils [outcome.Sites][4]timeline.Slot

func (s *spoils) has(site outcome.Site, n timeline.Slot) bool { return s[site][n&3] == n+1 }

// noteSpoiled reports whether it is news, of a slot whose route can still gain by it.
func (t *track) noteSpoiled(site outcome.Site, n timeline.Slot) bool {
	ch := t.ch
	if n < max(ch.slot()-1, 0) || n > ch.slot()+1 || t.spoils.has(site, n) || !t.awaits(n) {
		return false
	}
	t.spoils[site][n&3] = n + 1
	ch.reconsider()
	return true
}

// Spoil says that an upload has skipped frames. Short follows when it is over.
func (s *Store) Spoil(ref Ref, now timeline.Instant) {
	s.advance(now)
	if t, err := s.trackOf(ref.Channel, ref.Track); err == nil {
		t.spoil(ref.Slot)
	}
}

// spoil takes this site's own copy for spoiled. A store that is behind does not: it has no time for a second stream.
func (t *track) spoil(n timeline.Slot) {
	if ch := t.ch; !ch.s.behind() && t.noteSpoiled(ch.s.site, n) {
		for _, p := range ch.seatAt(n).peers {
			ch.tell(p, &wire.Spoiled{Track: t.index, Slot: n})
		}
	}
}

// spoil takes a feeder's word.
func (ch *channel) spoil(all []wire.Spoiled) {
	for _, m := range all {
		if t := ch.track(m.Track); t != nil {
			t.spoil(m.Slot)
		}
	}
}

// sites is the channel's, but that a site whose copy of the slot is spoiled shuns itself as a sender.
func (t *track) sites(n timeline.Slot) policy.Sites {
	ch := t.ch
	sites := ch.sites(n)
	for site := range outcome.Site(outcome.Sites) {
		if t.spoils.has(site, n) {
			sites.Peers[site].Shuns = sites.Peers[site].Shuns.With(site)
		}
	}
	// One slot loads no link, so the laggard need not take its share.
	if t.spoils.has(sites.Order[0], n) {
		sites.Order = ch.order(n, 2)
	}
	return sites
}
