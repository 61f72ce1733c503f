package store

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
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

func TestATracksPublishedFormatOutlastsTheLiveWindowAndARestart(t *testing.T) {
	r := newSlateTrio(t)
	published := func(n timeline.Slot) []byte { return r.hosts[0].PublishedInit(Ref{Channel: r.ch, Slot: n}) }
	if published(100) != nil {
		t.Error("it has one before any media")
	}
	r.feedIn(2, 100, 102)
	r.run(time.Minute)
	r.restartAllAfter(0)
	r.run(time.Second)
	if !bytes.Equal(published(140), r.initIn(2)) {
		t.Error("it is not that of its media")
	}
}

// Ingest judges a part by what its site has heard, so each of these copies has passed there.
func TestASegmentHasOneFormatWhicheverSitesBringItsParts(t *testing.T) {
	for name, test := range map[string]struct {
		cutOff bool
		parts  [4]string // each site's format, or a dot for no copy
		want   string
	}{
		"the first part's only site is cut off": {true, [4]string{"2..", ".11", ".11", ".11"}, "2..."},
		"two sites change in mid-segment":       {false, [4]string{"111", "221", "221", "221"}, "1111"},
		"the first part is lost":                {false, [4]string{"...", "22.", "..1", "221"}, ".2.2"},
	} {
		r := newSlateTrio(t, noSlate, func(ch *config.Channel) { ch.Parts = 4 })
		r.feedIn(1, 100, 104)
		for i, formats := range test.parts {
			n := 104 + timeline.Slot(i)
			r.deliver(n)
			cut := test.cutOff && i < 2
			r.cut = map[[2]string]bool{{"a", "b"}: cut, {"a", "c"}: cut, {"b", "a"}: cut, {"c", "a"}: cut}
			for site, format := range formats {
				h, ref := r.hosts[site], Ref{Channel: r.ch, Slot: n}
				if format == '.' {
					h.Short(ref, r.now)
					continue
				}
				init, v := r.initIn(slate.Format(format-'0')), outcome.Of([]byte{byte(n), byte(format)})
				v.Init = outcome.DigestOf(init)
				r.check(h.Complete(ref, Copy{Value: v, At: Location{First: 1, File: 2, Offset: uint32(n)}}, init, r.now))
			}
		}
		r.feedIn(2, 108, 120)
		for _, h := range r.hosts {
			got := ""
			for n := timeline.Slot(104); n < 112; n++ {
				if e := h.channels[r.ch.ID()].tracks[0].Ledger().At(n); e != nil {
					got += map[outcome.Digest]string{{}: ".", outcome.DigestOf(r.initIn(1)): "1", outcome.DigestOf(r.initIn(2)): "2"}[e.Val.Init]
				}
			}
			if got != test.want+"2222" {
				t.Errorf("if %s, %s has the formats %s, want %s2222", name, h.name, got, test.want)
			}
		}
	}
}
