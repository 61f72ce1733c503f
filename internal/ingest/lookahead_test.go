package ingest

import (
	"slices"
	"testing"

	"lockstep/internal/media/cmaf"
)

// putFrames sends a request in which each frame is a fragment, a few bytes at a time.
func (r *rig) putFrames(t *testing.T, samples []cmaf.Sample) {
	u := r.begin(video)
	defer u.Abort()
	for i := range samples {
		for piece := range slices.Chunk(fragment(samples[i:i+1]), 7) {
			if err := u.Write(piece); err != nil {
				t.Fatal(err)
			}
		}
	}
	if err := u.Close(); err != nil {
		t.Fatal(err)
	}
}

// lostAtAFirstCut returns the frames that a late encoder loses if its scene is cut at the end of its first slot.
func lostAtAFirstCut(t *testing.T, framesPerRequest int) (lost []int64) {
	samples := moved(pictures(960, 1199), 0, 2002)
	samples[57].Sync = true
	r := newNamedRig(t)
	for some := range slices.Chunk(samples, framesPerRequest) {
		r.putFrames(t, some)
	}
	shown := r.shown()
	for k := int64(960); k < 1199; k++ {
		if at, saved := shown[string(content(k))]; !saved {
			lost = append(lost, k)
		} else if at != r.ch.Tracks[video].Grid.DecodeTime(k)+2002 {
			t.Fatalf("frame %d is presented at %d", k, at)
		}
	}
	return lost
}

func TestACutAtTheFirstBoundaryCostsNoSlotOfSingleFrames(t *testing.T) {
	const firstSegment, all = 59, 1000
	for _, frames := range []int{firstSegment, all} {
		if lost := lostAtAFirstCut(t, frames); lost != nil {
			t.Errorf("with %d in a request, frames %v are lost", frames, lost)
		}
	}
}

func TestACutAtTheFirstBoundaryCostsOnlyTheFirstSlotIfItEndsItsRequest(t *testing.T) {
	if lost := lostAtAFirstCut(t, 58); slices.ContainsFunc(lost, func(k int64) bool { return k >= 1017 && k != 1077 && k != 1078 }) {
		t.Errorf("frames %v are lost", lost)
	}
}

func TestAnEncoderOfSingleFramesThatOnlyStartedLateLosesNoWholeSlot(t *testing.T) {
	samples := moved(pictures(962, 1199), -2002, 2002)
	samples[0].Sync = true
	r := newRig(t, true)
	r.putFrames(t, samples)
	shown := r.shown()
	for k := int64(1019); k < 1199; k++ {
		if at := shown[string(content(k))]; at != r.ch.Tracks[video].Grid.DecodeTime(k) {
			t.Fatalf("frame %d is presented at %d", k, at)
		}
	}
}
