package store

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/slots"
)

// valueOf returns the Value of a copy that was made with the rig's init segment.
func valueOf(segment string) outcome.Value {
	v := outcome.Of([]byte(segment))
	v.Init = outcome.DigestOf(initSegment)
	return v
}

func TestTheOnlyCopyIsSavedWithItsOwnInitSegment(t *testing.T) {
	r := afterOneSlot(t)
	a, other := r.hosts[0], []byte("another moov")
	ref := Ref{Channel: r.ch, Track: 0, Slot: 101}
	r.deliver(101)
	r.check(a.Complete(ref, Copy{Value: outcome.Of([]byte("x")), At: Location{First: 1, File: 2, Offset: 101}}, other, r.now))
	r.run(2 * time.Second)
	holders := 0
	for _, h := range r.hosts {
		h.mustOpen()
		if c, held := h.Lookup(ref, outcome.Digest{}); held && bytes.Equal(h.Init(r.ch, 0, c.Init), other) {
			holders++
		}
	}
	if state := a.Slots(r.ch, 101, 102)[0].Tracks[0].State; holders < 2 || state != "media" {
		t.Errorf("the slot is %s, and %d sites hold it with its init segment", state, holders)
	}
}

func TestInitSegmentsThatNoSlotNamesAreDropped(t *testing.T) {
	r := afterOneSlot(t)
	a := r.hosts[0]
	for i := range 1000 {
		r.check(a.PutInit(r.ch, 0, fmt.Append(nil, i), r.now))
	}
	if known := len(slices.Collect(a.channels[r.ch.ID()].tracks[0].AllInits)); known > 4*slots.SpareInits || a.Init(r.ch, 0, valueOf("").Init) == nil {
		t.Errorf("%d are kept; want a few, and slot 100's among them", known)
	}
}

func TestARememberedInitSegmentIsGivenAtOnceAndIsSureLater(t *testing.T) {
	r := afterOneSlot(t)
	a := r.hosts[0]
	a.mustOpen()
	if segment, sure := a.OwnInit(r.ch, 0); !bytes.Equal(segment, initSegment) || sure {
		t.Errorf("at the start it has %q; sure: %v", segment, sure)
	}
	r.run(2 * time.Second)
	if segment, sure := a.OwnInit(r.ch, 0); !bytes.Equal(segment, initSegment) || !sure {
		t.Errorf("after its witnesses it has %q; sure: %v", segment, sure)
	}
}

func TestASegmentsInitsAreThoseOfItsDecidedPartsOrElseOfItsCopies(t *testing.T) {
	r := newSlateTrio(t)
	r.ch.Slate, r.ch.Parts = false, 4
	r.restartAllAfter(0)
	expect := func(n timeline.Slot, count int, decided bool) {
		t.Helper()
		if inits, got := r.hosts[0].SegmentInits(Ref{Channel: r.ch, Track: 0, Slot: n}); len(inits) != count || got != decided {
			t.Errorf("part %d: %d init segments, decided %v; want %d, %v", n, len(inits), got, count, decided)
		}
	}
	r.feedIn(1, 100, 102)
	r.run(time.Second)
	r.hosts = r.hosts[:1]
	r.feedIn(2, 102, 105)
	expect(103, 1, true)
	expect(104, 0, false)
	expect(105, 1, false)
	r.feedIn(1, 105, 106)
	expect(106, 2, false)
}
