package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// A copy is incomplete from the moment that its input drops out, which is usually long before the slot ends. Its site
// says so at once, so that another site's copy is already crossing by then. It is only a forecast: if the
// frames come after all, the copy is as good as any.

// incompletes has one past each site's newest incomplete slots, by slot number modulo their count.
type incompletes [outcome.Sites][4]timeline.Slot

func (s *incompletes) has(site outcome.Site, n timeline.Slot) bool { return s[site][n&3] == n+1 }

// noteIncomplete reports whether it is news, of a slot whose route can still gain by it.
func (t *track) noteIncomplete(site outcome.Site, n timeline.Slot) bool {
	ch := t.ch
	if n < max(ch.Slot()-1, 0) || n > ch.Slot()+1 || t.incompletes.has(site, n) || !t.Awaits(n) {
		return false
	}
	t.incompletes[site][n&3] = n + 1
	ch.Reconsider()
	return true
}

// MarkIncomplete says that an upload has skipped frames. Short follows when it is over.
func (s *Store) MarkIncomplete(ref Ref, now timeline.Instant) {
	s.clock.Advance(now)
	if t, err := s.trackOf(ref.Channel, ref.Track); err == nil {
		t.markIncomplete(ref.Slot)
	}
}

func (t *track) markIncomplete(n timeline.Slot) {
	t.ch.markIncomplete([]wire.Incomplete{{Track: t.Index, Slot: n}})
}

// markIncomplete takes this site's own copies for incomplete. A store that is behind does not: it has no time for a second stream.
func (ch *channel) markIncomplete(all []wire.Incomplete) {
	news := false
	for _, m := range all {
		if t := ch.track(m.Track); t != nil && !ch.Clock.Overloaded() {
			news = t.noteIncomplete(ch.s.site, m.Slot) || news
		}
	}
	if news {
		ch.restateTime()
		ch.tellStatus()
	}
}

// ownIncompletes returns this site's incomplete slots that a peer could still take note of.
func (ch *channel) ownIncompletes() (all []wire.Incomplete) {
	for _, t := range ch.tracks {
		for _, next := range t.incompletes[ch.s.site] {
			if next > 0 && next >= ch.Slot()-1 {
				all = append(all, wire.Incomplete{Track: t.Index, Slot: next - 1})
			}
		}
	}
	return all
}

// sites is the channel's, but that a site whose copy of the slot is incomplete ejects itself as a sender.
func (t *track) sites(n timeline.Slot) policy.Sites {
	ch := t.ch
	sites := ch.sites(n)
	for site := range outcome.Site(outcome.Sites) {
		if t.incompletes.has(site, n) {
			sites.Peers[site].Ejects = sites.Peers[site].Ejects.With(site)
		}
	}
	// One slot loads no link, so the slowest-input site need not take its share.
	if t.incompletes.has(sites.Order[0], n) {
		sites.Order = ch.order(n, 2)
	}
	return sites
}
