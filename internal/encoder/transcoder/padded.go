package transcoder

import (
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/encoder/uploader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
)

// A held segment is padded when the next push has waited too long for its anchor. But the voters were told that its rest is free, and a decision
// that puts the push there may be on its way. So while stores are away, the padded slots are kept back until the anchor shows whose they are.
// If they are the next push's, a replay makes them anew from both. See journal/bugs/push-replaced-before-its-anchor.md.

// padding is such a segment.
type padding struct {
	offered  anchor.Join // as it was stated while the runs were held
	from, to timeline.Slot
	runs     []*Run
}

// notePadding is called before held runs are padded for want of an anchor.
func (f *feed) notePadding() {
	if j := &f.join; f.isObserved() && !f.clock.timed && f.follower.Waits(f.which, f.now.Mono) {
		f.padding = padding{j.Join, j.from, j.last + 1, slices.Clone(j.held)}
	}
}

func (p *padding) has(n timeline.Slot) bool { return p.from <= n && n < p.to }

// settlePadding takes the present time base's first anchor, before any push is placed.
func (f *feed) settlePadding(newest anchor.Anchor) {
	p, takenFrom := f.padding, newest.From
	f.padding = padding{}
	for pushes := range len(f.join.Replaced) {
		for _, a := range f.follower.AnchorsBefore(f.which, pushes+1) {
			takenFrom = min(takenFrom, a.From)
		}
	}
	if !p.has(takenFrom) {
		return
	}
	f.join.Free, f.recorder.stretch.spilled = p.offered.Free, true
	for _, r := range p.runs {
		r.endBefore(takenFrom)
		for _, c := range r.cutters {
			owed := &r.input.stretch.owed[c.index]
			*owed = owed.Union(span.Range(takenFrom, p.to))
		}
	}
	for i, m := range f.unaired.keptBack {
		if m.feed == f && takenFrom <= m.slot && m.slot < p.to {
			f.unaired.keptBack[i].segment = cutShort(m.segment)
		}
	}
}

// cutShort returns a complete segment without its last chunk, which no store has had.
func cutShort(s uploader.Segment) uploader.Segment {
	short := uploader.Segment{State: uploader.Short}
	if chunks, _ := s.Body.(uploader.Chunks); len(chunks) > 2 { // the first is the init segment
		short.Body, short.Size = chunks[:len(chunks)-1], max(s.Size-len(chunks[len(chunks)-1]), 0)
	}
	return short
}

// tendPadding lets the slots go if the stores are back, and have given no anchor.
func (f *feed) tendPadding() {
	if f.padding.to != 0 && (!f.isObserved() || !f.follower.Waits(f.which, f.now.Mono) && len(f.follower.Anchors(f.which)) == 0) {
		f.padding = padding{}
	}
}
