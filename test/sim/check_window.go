package sim

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/protocol/cue"
)

// checkShortWindow returns where the window of an edge must start, given where a whole one would. It may start
// later only as the outcomes say, and then must leave out nothing that any region has listed or ever will.
func (p *packagerNode) checkShortWindow(ch *channel, whole, edge timeline.Slot) timeline.Slot {
	first := whole
	for n := whole; n <= edge; n++ {
		if !ch.fate(ch.Lead(), n).value.Marks.Has(outcome.Resumes) {
			continue
		}
		p.mark("short window")
		first = ch.SegmentStart(n+1) - ch.Slots(3)
		for ch.Segment.Times(ch.SegmentStart(n+1)-first) < time.Duration(3*ch.TargetDuration())*time.Second {
			first -= ch.Slots(1)
		}
		first = max(first, whole)
	}
	if first > whole {
		ch.leftOut.Set(whole, first, struct{}{})
	}
	ch.shown.Set(first, edge+1, struct{}{})
	for _, out := range ch.leftOut.Within(whole, edge+1) {
		if len(ch.shown.Within(out.From, out.To)) > 0 {
			p.failf("entry dropped early", "a live window of %s has listed some of [%d, %d), which a short one leaves out", ch.Name, out.From, out.To)
		}
	}
	ch.shown.Delete(0, whole-ch.Slots(longestTrail))
	return first
}

// checkLeadIn demands that a window has the cues which were decided for the segment before it, if its first tags follow from them.
func (p *packagerNode) checkLeadIn(ch *channel, v *packager.View) {
	if l := (manifest.Listing{Channel: v.Channel, Rows: v.Rows, Inits: v.Inits}); len(v.Rows) == 0 || !l.NeedsBefore() {
		return
	}
	var want outcome.Cues
	from := v.Rows[0].From
	for n := from - ch.Slots(1); n < from; n++ {
		want = cue.Merge(want, ch.fate(ch.Lead(), n).value.Cues)
	}
	running := func(cues outcome.Cues) []cue.Break {
		return slices.DeleteFunc(cue.Unpack(cues), func(b cue.Break) bool { return !b.Touches(ch.Segment.Times(from), ch.Segment.Times(from)) })
	}
	if v.Before == nil || !slices.Equal(running(*v.Before), running(want)) {
		p.failf("wrong lead-in", "%s lists %s from %d, without the breaks %+v of the segment before", p.name, ch.Name, from, cue.Unpack(want))
	}
}

// longestTrail is how many segments before a window the record of what was listed is kept for.
const longestTrail = 100

// checkSkipped allows a slot to be skipped only if promise 5 was not owed for it. A source that has just jumped back
// had been further, and sites that have yet to notice go on from there until they know the time again.
func (w *world) checkSkipped(ch *channel, n timeline.Slot, d outcome.Decree) {
	mayBeAhead := !w.source.steady.lasted(w.now, grace) && w.sourceTime() < w.source.highest
	if d.Marks.Has(outcome.Skipped) && n > ch.ailing && !mayBeAhead {
		w.failf("needless skip", "%s slot %d is skipped, and two sites have been healthy since slot %d", ch.Name, n, ch.ailing)
	}
}
