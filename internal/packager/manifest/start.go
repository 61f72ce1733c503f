package manifest

import (
	"maps"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// holdBackTargets is how far from a live playlist's end, in target durations, players start unless told.
const holdBackTargets = 3

// startSlot returns the slot at which a viewer who joins now should start, if the one that players
// pick by themselves will not do. hls.js never starts in a gap. The media playlist that the viewer
// gets may be a slot newer than this listing, so the slot after the chosen one must play too.
func (l *Listing) startSlot() (n timeline.Slot, steer bool) {
	ch := l.Channel
	if l.Form != Live || len(l.Rows) == 0 || l.Ended || ch.SlateIn(l.Rows[0]) && ch.SlateIn(l.Rows[len(l.Rows)-1]) {
		return 0, false
	}
	target := time.Duration(l.target()) * time.Second
	usual := ch.SlotAt(ch.Start(l.to()).Add(-holdBackTargets * target))
	if !l.lost(usual-1) && !l.lost(usual) && !l.lost(usual+1) {
		// At a gap Shaka tries each backup in turn, which takes a slot more of buffer. Near the
		// window's old end, though, the window would overtake the viewer. A viewer of parts has chosen delay over that.
		return usual - 1, l.Parts == nil && len(l.Backups) > 0 && ch.Segment.Times(usual-1-l.from()) >= target
	}
	for distance := range l.to() - min(l.from(), usual) {
		for _, n := range []timeline.Slot{usual - distance, usual + distance} {
			if l.from() <= n && n < l.to() && !l.lost(n) && !l.lost(n+1) {
				return n, true
			}
		}
	}
	return 0, false
}

// openingSlot returns where a viewer of the other forms starts: the first slot that plays. While
// there is none, the playlist says nothing, so that the tag is appended and never changes.
func (l *Listing) openingSlot() (n timeline.Slot, steer bool) {
	for _, row := range l.Rows {
		if playable(l.Channel, row) {
			return row.From, l.Form == Event || l.Form == Recording && row.From > l.from()
		}
	}
	return 0, false
}

// lost reports whether slot n is listed without sound or without pictures.
func (l *Listing) lost(n timeline.Slot) bool {
	i := slices.IndexFunc(l.Rows, func(row outcome.Row) bool { return row.From <= n && n < row.To })
	return i >= 0 && !playable(l.Channel, l.Rows[i])
}

// playable reports whether a row has a segment, or the slate, for each kind of track that it has.
func playable(ch *config.Channel, row outcome.Row) bool {
	hasMedia := map[config.Kind]bool{}
	for i, choice := range row.Tracks {
		if kind := ch.Tracks[i].Kind; !choice.IsAbsent() && kind != config.Text {
			hasMedia[kind] = hasMedia[kind] || !choice.IsGap()
		}
	}
	return ch.SlateIn(row) || !slices.Contains(slices.Collect(maps.Values(hasMedia)), false)
}

// startBack writes where to start in a live window, counted back from its end.
func (t *text) startBack(l *Listing) {
	if n, steer := l.startSlot(); steer {
		offset := l.Channel.Segment.Times(l.to()-n) - inset(l.Channel)
		t.raw("#EXT-X-START:TIME-OFFSET=-").decimal(offset.Milliseconds(), 1000, 1000).raw("\n")
	}
}

// startAt writes that playing starts after the given number of slots.
func (t *text) startAt(ch *config.Channel, slots int64) {
	offset := time.Millisecond // some parsers take 0 for no offset at all
	if slots > 0 {
		offset = ch.Segment.Times(slots) + inset(ch)
	}
	t.raw("#EXT-X-START:TIME-OFFSET=").decimal(offset.Milliseconds(), 1000, 1000).raw("\n")
}

// inset is how far into a slot a start points, since tracks' boundaries differ by up to a frame.
func inset(ch *config.Channel) time.Duration { return ch.Duration() / 10 }
