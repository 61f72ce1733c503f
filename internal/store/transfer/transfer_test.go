package transfer

import (
	"slices"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/store/comparison"
	"lockstep/internal/store/formats"
	"lockstep/internal/store/lease"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/retention"
	"lockstep/internal/store/routes"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/slots/slotstest"
	"lockstep/internal/store/supply"
)

const first = slotstest.First

// host records what it is asked for.
type host struct {
	fetches []Fetch
	streams []Stream
}

func (h *host) Fetch(f Fetch)   { h.fetches = append(h.fetches, f) }
func (h *host) Stream(s Stream) { h.streams = append(h.streams, s) }

func newTrack(t *testing.T) (*slotstest.Rig, *Track, *host) {
	r, h := slotstest.New(t), new(host)
	disk, encoders := retention.NewDisk(r.Book), supply.New(r.Channel, new(supply.Shared))
	encoders.Follow(r.Track)
	sites := routes.New(encoders, comparison.New(encoders, new(anchor.Voter)), lease.New(encoders.Channel))
	ch := New(NewScheduler(r.Book, disk, h), disk.Add(r.Channel), sites)
	return r, ch.Follow(formats.New(r.Channel, nil, nil, nil).Follow(r.Track)), h
}

func TestARepairAlsoTriesTheStoreThatTheClusterFileNames(t *testing.T) {
	r, track, _ := newTrack(t)
	r.Decide(first, slotstest.Copy("media", 1), 0b111)
	r.MembershipAt(first).Peers[1] = r.Peers.Add("one that b took over from")
	for failures := range 2 {
		if (repair{t: track, slot: first, failures: failures}).supplier(&track.Ledger().At(first).Val) == r.B {
			return
		}
	}
	t.Error("it never asks b")
}

func TestASegmentIsRepairedOnlyOnceAHolderIsPresumedDown(t *testing.T) {
	r, track, h := newTrack(t)
	r.Decide(first, slotstest.Copy("media", 1), 0b110)
	r.Heard = r.Heard[1:]
	for want := range 2 {
		r.Run(policy.PresumedDown * 2 / 3)
		track.ch.WatchHolders()
		track.ch.scheduler.TickRepairs()
		if len(h.fetches) != want || track.ch.Unrepaired() != want {
			t.Fatalf("it fetches %+v, and not %d", h.fetches, want)
		}
	}
	if f := h.fetches[0]; f.From != "c" || !f.Background || f.Optional {
		t.Errorf("the fetch is %+v", f)
	}
}

func TestALiveSlotGoesAtOnceAndTheBacklogOldestFirst(t *testing.T) {
	r, track, h := newTrack(t)
	r.RunTo(first + 30)
	step := func(_ *slots.Track, sp *slots.Span) {
		track.Fetch(sp, policy.Fetch{Value: slotstest.Copy("media", 1).Value, From: 1}, &policy.Scene{Old: sp.From < r.LiveFrom()})
	}
	for _, n := range []timeline.Slot{first + 2, first + 1, first + 2, first + 29} {
		step(nil, track.RangeOf(n))
	}
	track.ch.scheduler.CallTurns(step)
	var order []timeline.Slot
	for _, f := range h.fetches {
		order = append(order, f.Slot)
	}
	if !slices.Equal(order, []timeline.Slot{first + 29, first + 1, first + 2}) {
		t.Errorf("it fetches %v", order)
	}
}

func TestAStreamEndsWhenTheRouteTurnsToAnotherSender(t *testing.T) {
	_, track, h := newTrack(t)
	for _, from := range []outcome.SiteSet{0b010, 0b010, 0b100} {
		track.Stream(first, from, false)
	}
	ref := track.Ref(first)
	if !slices.Equal(h.streams, []Stream{{Ref: ref, From: "b"}, {Ref: ref, From: "b", Cancel: true}, {Ref: ref, From: "c"}}) {
		t.Errorf("the streams are %+v", h.streams)
	}
}
