package ingest

import (
	"testing"

	"lockstep/test/openbug"
)

func TestACutAtTheFirstBoundaryCostsNoSlotOfSingleFrames(t *testing.T) {
	samples := moved(pictures(960, 1199), 0, 2002)
	samples[57].Sync = true
	var body []byte
	for i := range samples {
		body = append(body, fragment(samples[i:i+1])...)
	}
	r := newRig(t, true)
	r.put(video, body)
	shown, lost := r.shown(), 0
	for k := int64(960); k < 1199; k++ {
		if at, saved := shown[string(content(k))]; !saved && (k < 1017 || k == 1077 || k == 1078) {
			lost++
		} else if at != r.ch.Tracks[video].Grid.DecodeTime(k)+2002 {
			t.Fatalf("frame %d is presented at %d (%t)", k, at, saved)
		}
	}
	if lost > 0 {
		openbug.Expect(t, "first-scene-cut-costs-a-slot", "are lost").Errorf("%d frames are lost", lost)
	}
}
