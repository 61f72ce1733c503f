package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
)

// The splice is at frame 13 of slot 105.
func TestACopyWithAKeyframeAtTheSpliceIsChosen(t *testing.T) {
	for spliced := range outcome.Sites {
		r := newTrio(t)
		r.encode(100, 104, true)
		r.hosts[0].signal(scte35.Out, -2*time.Second)
		r.encode(104, 105, true)
		ref := Ref{Channel: r.ch, Track: 0, Slot: 105}
		r.feed(r.ch.Start(106).Add(-StateEvery).Sub(r.now.Wall))
		r.deliver(105)
		for site, h := range r.hosts {
			v := outcome.Of(fmt.Append(nil, site))
			if v.Keyframes = outcome.KeyframesAt(25); site == spliced {
				v.Keyframes = outcome.KeyframesAt(13)
			}
			_, err := h.Begin(ref, r.now)
			r.check(err)
			r.check(h.Complete(ref, Copy{Value: v, At: Location{First: 1, File: 2, Offset: 105}}, initSegment, r.now))
			r.run(2 * TickEvery)
		}
		r.run(time.Second)
		if got := r.hosts[0].Slots(r.ch, 105, 106)[0].Tracks[0]; got.Keyframes != outcome.KeyframesAt(13) {
			t.Errorf("site %d has the keyframe, but %+v is chosen", spliced, got)
		}
	}
}

func TestOutcomesAnnounceABreakOnlyOnceTheGateIsOpenAndCanStillLoseIt(t *testing.T) {
	for version, want := range map[outcome.Version][]timeline.Slot{outcome.Corrected: nil, outcome.Recorded: {101, 102}} {
		r := newTrio(t)
		r.cluster.Gate = config.GateAt(version)
		for _, h := range r.hosts {
			h.saved = Saved{Batches: [][]byte{new(Store).appendSelf(nil)}}
			h.mustOpen()
		}
		r.slotsWithBreaks(100, 101)
		r.hosts[0].signal(scte35.Out, -8*time.Second)
		r.slotsWithBreaks(101, 103)
		r.hosts[2].signal(scte35.Cancel, -3*time.Second)
		listed := r.slotsWithBreaks(103, 108)
		var announced []timeline.Slot
		for _, e := range r.hosts[1].channels[r.ch.ID()].lead().Ledger() {
			if len(cue.Announced(e.Val.Cues)) > 0 {
				announced = append(announced, e.From)
			}
		}
		if listed != nil || !slices.Equal(announced, want) {
			t.Errorf("at version %d, it is announced in %v and listed in %v", version, announced, listed)
		}
	}
}
