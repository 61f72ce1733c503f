package slots

import (
	"slices"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/presentation"
)

// A segment of parts plays under one init segment, and outside encoders may change their format at any part.
// So the first part that is decided with media sets the segment's format. Until a site knows that format, it offers no later part.
//
// Invariant: no site is the first to offer a part that players could not cross to from a decided part of its segment.

func (t *Track) mayMixFormats() bool {
	return t.Channel.Cfg.External && t.Channel.Cfg.HasParts() && !t.IsText()
}

// FirstPart returns the media that has set the format of n's segment, or a gap if n is free to set it.
func (t *Track) FirstPart(n timeline.Slot) (first outcome.Value, known bool) {
	known = true
	for earlier := max(t.Channel.Cfg.SegmentStart(n), t.Channel.Cfg.First); earlier < n; earlier++ {
		if e := t.Decided(earlier); e != nil && !e.Val.IsGap() {
			return e.Val.Value, true
		}
		known = known && !t.Awaits(earlier)
	}
	return first, known
}

// AwaitsFormat reports whether the site has a copy in a range, and cannot tell yet whether that fits its segment.
func (t *Track) AwaitsFormat(sp *Span) bool {
	r := &sp.Val
	if !t.mayMixFormats() || !r.HasCopy() || r.Mine().Offered() {
		return false
	}
	first, known := t.FirstPart(sp.From)
	if known && (first.IsGap() || t.Init(first.Init) != nil) {
		return false
	}
	return slices.ContainsFunc(r.copies[:], func(c Copy) bool { return !c.IsGap() && !r.isVouchedFor(c.Init) })
}

// isVouchedFor reports whether some site has offered or voted for a copy with that init segment.
func (r *Range) isVouchedFor(init outcome.Digest) bool {
	return slices.ContainsFunc(r.Records[:], func(record paxos.Record) bool {
		votedFor := record.Voted && !record.Vote.IsGap() && record.Vote.Init == init
		return votedFor || record.Offered() && record.Offer.Init == init
	})
}

// misfits reports whether a copy in a range is of another format than its segment.
func (t *Track) misfits(sp *Span, v outcome.Value) bool {
	if v.IsGap() || !t.mayMixFormats() {
		return false
	}
	first, _ := t.FirstPart(sp.From)
	if first.IsGap() || first.Init == v.Init || sp.Val.isVouchedFor(v.Init) {
		return false
	}
	set, setErr := cmaf.ParseInit(t.Init(first.Init))
	own, ownErr := cmaf.ParseInit(t.Init(v.Init))
	return setErr == nil && ownErr == nil && (presentation.Barrier(&own, &set) != "" || own.Delay != set.Delay)
}

// WakeLaterParts makes due those of n's segment that wait for its format.
func (t *Track) WakeLaterParts(n timeline.Slot) {
	if !t.mayMixFormats() {
		return
	}
	ch := t.Channel
	later := t.open.Within(n+1, ch.Cfg.SegmentStart(n)+ch.Cfg.Slots(1))
	for i := range later {
		if r := &later[i].Val; r.FormatDue {
			ch.makeDue(r)
		}
	}
}
