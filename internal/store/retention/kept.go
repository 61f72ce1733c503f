package retention

import (
	"cmp"
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// A low watermark ends the voting below it, and may be another node's word. Outcomes and copies go as it passes them if the
// reports prove their spans archived. The other spans are kept, and told to the packagers, who record them from here.

// noteMark adds a point that an archive has reported, and reports whether it is new. The channel's record must then be saved.
func (ch *Recordings) noteMark(mark outcome.Bookmark, lowWatermark timeline.Slot) bool {
	at, known := ch.searchMarks(mark.Below)
	if known || mark.Below <= lowWatermark {
		return false
	}
	ch.marks = slices.Insert(ch.marks, at, mark)
	return true
}

func (ch *Recordings) searchMarks(n timeline.Slot) (int, bool) {
	return slices.BinarySearchFunc(ch.marks, n, func(b outcome.Bookmark, n timeline.Slot) int { return cmp.Compare(b.Below, n) })
}

// LastMark returns the highest reported point that is above the low watermark and at or below limit.
func (ch *Recordings) LastMark(limit timeline.Slot) (outcome.Bookmark, bool) {
	at, exact := ch.searchMarks(limit)
	if !exact {
		at--
	}
	if at < 0 {
		return outcome.Bookmark{}, false
	}
	return ch.marks[at], true
}

// raise moves the low watermark between two slots. stored is the spans there of which the store has outcomes or copies; it may leave out
// those that are proved. Raise returns the slots whose outcomes and copies go.
func (ch *Recordings) raise(from, to timeline.Slot, stored Slots) (expired Slots) {
	ch.marks = slices.DeleteFunc(ch.marks, func(m outcome.Bookmark) bool { return m.Below <= to })
	ch.kept = ch.kept.Union(stored.Intersect(span.Range(from, to)).Minus(ch.Proof().Twice))
	if len(ch.kept) > 0 {
		ch.save() // its record counts from the low watermark
	}
	return below(to).Minus(ch.kept)
}

// expire returns the kept slots that have been proved since. Their outcomes and copies go.
func (ch *Recordings) expire() Slots {
	expired := ch.kept.Intersect(ch.Proof().Twice)
	if len(expired) > 0 {
		ch.kept = ch.kept.Minus(expired)
		ch.save()
	}
	return expired
}

// keep adds spans below the low watermark of which a copy has turned up.
func (ch *Recordings) keep(spans Slots, lowWatermark timeline.Slot) {
	spans = spans.Intersect(below(lowWatermark))
	if !spans.Within(ch.kept) {
		ch.kept = ch.kept.Union(spans)
		ch.save()
	}
}

// Kept returns the slots below the low watermark that still have their outcomes and copies.
func (ch *Recordings) Kept() Slots { return ch.kept }

// announce returns the message of a low watermark. If too many ranges are kept, it joins the oldest.
func (ch *Recordings) announce(lowWatermark outcome.Bookmark) *wire.LowWatermark {
	kept := ch.kept
	if excess := len(kept) - 2*wire.MaxRanges; excess > 0 {
		kept = slices.Concat(kept[:1], kept[excess+1:])
	}
	return &wire.LowWatermark{Bookmark: lowWatermark, Kept: kept}
}
