package report

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/gaprule"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/slots/slotstest"
	"lockstep/internal/store/supply"
)

const first = slotstest.First

func newChannel(t *testing.T) (*slotstest.Rig, *Channel) {
	r := slotstest.New(t)
	encoders := supply.New(r.Channel, new(supply.Shared))
	encoders.Follow(r.Track)
	return r, New(encoders)
}

func TestSlotsSayWhatWasDeliveredAndWhatBecameOfIt(t *testing.T) {
	r, ch := newChannel(t)
	r.Decide(first, slotstest.Copy("media", 1), 0b101)
	r.Track.NoteShort(first + 1)
	r.Track.Enter(first+1, first+2, outcome.Choice{}, false)
	var got []string
	for _, slot := range ch.Slots(0, first+3) {
		got = append(got, fmt.Sprint(slot.Tracks[0].Own, " ", slot.Tracks[0].State, slot.Tracks[0].Holders))
	}
	if !slices.Equal(got, []string{"complete media[a c]", "short gap[]", "absent open[]"}) {
		t.Errorf("the slots are %q", got)
	}
}

func TestTimingsCountFromTheSlotsEndAndGoWithTheRetention(t *testing.T) {
	r, ch := newChannel(t)
	r.RunTo(first + 1)
	r.Run(time.Second)
	ch.NoteDecided(first, first+1)
	if got := ch.Timing(first).Decided; got != time.Second {
		t.Errorf("it was decided after %v", got)
	}
	r.Run(r.Cluster.Retention)
	ch.NoteCopied(r.Slot())
	if len(ch.timings) != 1 {
		t.Errorf("it keeps %d timings", len(ch.timings))
	}
}

func TestAChannelIsUnfedOnlyAfterMoreThanADropOut(t *testing.T) {
	r, ch := newChannel(t)
	ch.supply.Of(r.Track).NoteDelivered(first)
	for _, missed := range []timeline.Slot{UnfedSegments - 1, UnfedSegments} {
		r.RunTo(first + 1 + missed)
		if unfed := ch.Status().Unfed; unfed != (missed == UnfedSegments) {
			t.Errorf("with %d slots missed, unfed is %v", missed, unfed)
		}
	}
}

func TestTheGapThatStartsAnIncidentKeepsItsCauseHoweverManyFollow(t *testing.T) {
	r, ch := newChannel(t)
	const incidents, apart = 32, 1000
	for i := range timeline.Slot(incidents) {
		start := first + i*apart
		ch.NoteGap(r.Track, start, start+1, slots.OwnShort, gaprule.DropOut)
		for n := start + 1; n < start+apart-10; n += 1 + n%2 {
			ch.NoteGap(r.Track, n, n+1, slots.OwnAbsent, gaprule.HasNoCopy)
		}
	}
	if got := ch.FreedGaps(first); got != nil {
		t.Errorf("a slot that the ledger has is reported as freed: %v", got)
	}
	r.LowWatermark.Below = first + incidents*apart
	for i := range timeline.Slot(incidents) {
		got := ch.FreedGaps(first + i*apart)
		if !slices.Equal(got, []FreedGap{{Own: "short", Why: gaprule.DropOut.String()}}) || ch.FreedGaps(first+i*apart-1) != nil {
			t.Errorf("incident %d starts with %v", i, got)
		}
	}
	if len(ch.gaps[0]) > maxGapRuns {
		t.Errorf("it keeps %d runs", len(ch.gaps[0]))
	}
}
