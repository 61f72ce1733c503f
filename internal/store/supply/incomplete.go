package supply

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// A copy is incomplete from the moment that its input drops out, which is usually long before the slot ends. Its site
// says so at once, so that another site's copy is already crossing by then. It is only a forecast: if the
// frames come after all, the copy is as good as any.

// incompletes has one past each site's newest incomplete slots, by slot number modulo their count.
type incompletes [outcome.Sites][4]timeline.Slot

func (s *incompletes) has(site outcome.Site, n timeline.Slot) bool { return s[site][n&3] == n+1 }

// noteIncomplete reports whether it is news, of a slot whose route can still gain by it. A peer's word is taken however late it comes,
// since that peer goes on ranking itself last. If this site still ranked it first, each would leave the ballot to the other.
func (t *Track) noteIncomplete(site outcome.Site, n timeline.Slot) bool {
	ch := t.ch
	counts := n >= ch.Slot()-1 || site != ch.Site && !t.IsText() && n >= t.incompletes[site][n&3]
	if !counts || n < 0 || n > ch.Slot()+1 || t.incompletes.has(site, n) || !t.Awaits(n) {
		return false
	}
	t.incompletes[site][n&3], ch.incompleteBelow = n+1, max(ch.incompleteBelow, n+1)
	ch.Reconsider()
	return true
}

// IsIncomplete reports whether a site has said that its copy of slot n is.
func (t *Track) IsIncomplete(site outcome.Site, n timeline.Slot) bool {
	return t.incompletes.has(site, n)
}

// HasIncomplete reports whether any has said so of any track, in slot n or a later one.
func (ch *Channel) HasIncomplete(n timeline.Slot) bool { return n < ch.incompleteBelow }

// BringsNone reports whether a site is known to bring no complete copy of slot n, though it may have yet to say "no copy".
func (t *Track) BringsNone(site outcome.Site, n timeline.Slot) bool {
	return t.IsIncomplete(site, n) || t.ch.IsTiebreaker(site)
}

// MarkIncomplete says that this site's upload of slot n has skipped frames.
func (t *Track) MarkIncomplete(n timeline.Slot) {
	t.ch.markIncomplete([]wire.Incomplete{{Track: t.Index, Slot: n}})
}

// markIncomplete takes this site's own copies for incomplete. A store that is behind does not: it has no time for a second stream.
func (ch *Channel) markIncomplete(all []wire.Incomplete) {
	news := false
	for _, m := range all {
		if t := ch.track(m.Track); t != nil && !ch.Clock.Overloaded() {
			news = t.noteIncomplete(ch.Site, m.Slot) || news
		}
	}
	if news {
		ch.restateTime()
		ch.tellStatus()
	}
}

// ownIncompletes returns this site's incomplete slots that a peer could still take note of.
func (ch *Channel) ownIncompletes() (all []wire.Incomplete) {
	for _, t := range ch.tracks {
		for _, next := range t.incompletes[ch.Site] {
			if next > 0 && (next >= ch.Slot()-1 || !t.IsText() && t.Awaits(next-1)) {
				all = append(all, wire.Incomplete{Track: t.Index, Slot: next - 1})
			}
		}
	}
	return all
}
