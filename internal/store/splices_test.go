package store

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/media/scte35"
	"lockstep/internal/outcome"
)

// The splice is at frame 13 of slot 105.
func TestACopyWithAKeyframeAtTheSpliceIsChosen(t *testing.T) {
	for spliced := range outcome.Sites {
		r := newTrio(t)
		for _, h := range r.hosts {
			h.gate.OpenTo(outcome.Recorded)
		}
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
