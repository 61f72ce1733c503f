package ingest

import (
	"bytes"
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
)

// A segment of parts is listed under one init segment, so its parts must not differ in a way that players cannot cross, nor in their delay.
// Such a change therefore goes on air at a segment's start. Until then the new format's parts are short, and the old one's
// encoder finishes its segment even if it has been outvoted.

// lastPart is a track's newest complete part. The store does not know of it until it is saved.
type lastPart struct {
	slot     timeline.Slot
	encoding *encoding
	init     []byte // as it is published, with its delay
}

// fellows returns the init segments of the other parts of a part's segment: the decided ones, or else all that may yet be chosen.
func (t *Track) fellows(s Store, ref store.Ref) [][]byte {
	inits, decided := s.SegmentInits(ref)
	if last, ch := t.part, ref.Channel; !decided && last.encoding != nil && last.slot != ref.Slot && ch.SegmentOf(last.slot) == ch.SegmentOf(ref.Slot) {
		inits = append(inits, last.init)
	}
	return inits
}

func (e *encoding) fits(inits ...[]byte) bool {
	return !slices.ContainsFunc(inits, func(other []byte) bool { return e.barrier(other) != "" })
}

// wasSending reports whether the track's newest part was in an encoding's format. An encoder that trails may
// have a segment to finish in it when the next is already on air in another.
func (t *Track) wasSending(e *encoding) bool {
	return t.part.encoding != nil && e.fits(t.part.encoding.canonical)
}

// sentBeforeRestart stands in for wasSending at a run's first init segment in this process, which knows no last part.
func (r *run) sentBeforeRestart(s Store, ref store.Ref, segment []byte) bool {
	stored, _ := storedInit(s, ref, r.name)
	return ref.Channel.External && bytes.Equal(stored, segment)
}

// finishesSegment reports whether a part goes on with a segment that has begun in its format.
func (t *Track) finishesSegment(s Store, ref store.Ref, e *encoding) bool {
	if ref.Slot == ref.Channel.SegmentStart(ref.Slot) {
		return false
	}
	fellows := t.fellows(s, ref)
	return len(fellows) > 0 && e.fits(fellows...)
}

// admitPart reports whether a complete copy may stand in its segment, and notes it if so.
func (t *Track) admitPart(a *assembly, c Copy) bool {
	ch, fits := a.ref.Channel, true
	if !ch.External || !ch.HasParts() || a.passed {
		return true
	}
	_ = a.incarnation.Do(func(s Store, _ timeline.Instant) error {
		fellows := t.fellows(s, a.ref)
		if len(fellows) == 0 && a.ref.Slot != ch.SegmentStart(a.ref.Slot) { // a slower site may yet begin it
			fellows = append(fellows, s.RivalInits(ch, a.ref.Track).OnAir)
		}
		fits = a.encoding.fits(fellows...) && haveDelay(fellows, c.Init)
		return nil
	})
	if fits {
		t.part = lastPart{a.ref.Slot, a.encoding, c.Init}
	}
	return fits
}
