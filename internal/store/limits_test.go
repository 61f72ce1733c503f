package store

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// With segments of 2 s, a gap may be put off until 4.75 s after its slot and still be listed in time.
func TestAGoodCopyThatCouldBeListedInTimeBeatsTwoBlackOnes(t *testing.T) {
	const late = 3800 * time.Millisecond
	r := afterOneSlot(t)
	deliver := func(n timeline.Slot, after time.Duration, e outcome.Evidence, hosts ...*host) outcome.Digest {
		for ; r.now.Wall.Before(r.ch.Start(n + 1).Add(after)); r.run(StateEvery) {
			for _, h := range r.hosts {
				h.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
			}
		}
		ref, v := Ref{Channel: r.ch, Slot: n}, outcome.Of([]byte{byte(n), byte(e.Fingerprint)})
		for _, h := range hosts {
			keep, err := h.Begin(ref, r.now)
			if r.check(err); keep {
				h.NoteEvidence(ref, e, r.now)
				r.check(h.Complete(ref, Copy{Value: v, At: Location{First: 1, File: 3, Offset: uint32(n)}}, initSegment, r.now))
			}
		}
		return v.Digest
	}
	programme := outcome.Evidence{Measured: true, Fingerprint: 1, Size: 1000}
	for n := timeline.Slot(101); n < 106; n++ {
		deliver(n, 0, programme, r.hosts...)
	}
	black := deliver(106, 0, outcome.Evidence{Measured: true, Fingerprint: 2, Size: 9, Black: 2000}, r.hosts[:2]...)
	good := deliver(106, late, programme, r.hosts[2])
	r.run(time.Second)
	if state := r.stateOf(106); state != "media" {
		t.Fatalf("the slot is %s", state)
	}
	switch r.hosts[0].Slots(r.ch, 106, 107)[0].Tracks[0].Digest {
	case good:
	case black:
		t.Error("the black copy is published")
	default:
		t.Error("neither copy is published")
	}
}

// The rig has one clock, so the fed site is put behind it.
func TestTwoUnfedSitesWhoseHostsAreAheadMakeNoGapsForTheThird(t *testing.T) {
	const ahead = 10 * time.Second
	r := newTrio(t)
	a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
	r.run(time.Minute)
	r.feedLive(time.Minute, map[*host]feeding{a: {off: -ahead}, b: {idle: true}, c: {idle: true}})
	n := r.ch.SlotAt(r.now.Wall.Add(-ahead))
	a.expectMedia(n-20, n-1)
}

func TestACancelThatComesAfterItsBreakIsDecidedIsReported(t *testing.T) {
	r := newTrio(t)
	var said strings.Builder
	a, c := r.hosts[0], r.hosts[2]
	for _, h := range r.hosts {
		var err error
		h.Store, err = Open(Options{Cluster: r.cluster, Name: h.name, Env: h, Saved: h.saved, Boot: 1000, Log: slog.New(slog.NewTextHandler(&said, nil))}, r.now)
		r.check(err)
	}
	r.supply(100, 103, 1, r.hosts...)
	a.signal(scte35.Out, -4*time.Second)
	if slots := r.slotsWithBreaks(103, 108); len(slots) == 0 {
		t.Fatal("no slot has the break")
	}
	said.Reset()
	c.signal(scte35.Cancel, -2*time.Second)
	if slots := r.slotsWithBreaks(108, 111); len(slots) != 2 {
		t.Errorf("the break is now in slots %v", slots)
	}
	if !strings.Contains(said.String(), "cancel") {
		t.Error("no store says that the cancel came too late")
	}
}
