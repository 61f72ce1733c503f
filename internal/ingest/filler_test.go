package ingest

import (
	"slices"
	"testing"
	"time"

	"lockstep/test/openbug"
)

// overtake sends a request, and one that should have been first so much later.
func (r *rig) overtake(early, late []byte, by time.Duration) {
	due := r.now + by
	r.meanwhile = func() {
		if r.now >= due {
			r.meanwhile = nil
			r.put(video, late)
		}
	}
	if r.put(video, early); r.meanwhile != nil {
		r.now = due
		r.meanwhile()
	}
}

func TestAChunkThatOvertakesItsStypWaitsForIt(t *testing.T) {
	r := newRig(t, true)
	r.sendLetters("Pp")
	r.overtake(frames(1139, 1199), join(slat, frames(1079, 1139)), 300*time.Millisecond)
	r.overtake(frames(1229, 1259), join(styp, frames(1199, 1229)), 300*time.Millisecond)
	r.expect("complete 16, complete 17, short 18, short 19, complete 20")
}

func TestChunksWaitOnlyOnceForAStypThatIsLost(t *testing.T) {
	r := newRig(t, true)
	began := r.now
	r.put(video, join(styp, frames(960, 980)), frames(1000, 1019), frames(980, 1000), frames(1019, 1079))
	if r.now != began {
		t.Errorf("chunks waited %v, though no styp was missing", r.now-began)
	}
	r.put(video, frames(1139, 1199), frames(1199, 1259), frames(1259, 1319))
	if r.expect("complete 16, complete 17, complete 19, complete 20, complete 21"); r.now-began != time.Second {
		t.Errorf("they waited %v", r.now-began)
	}
}

func TestFillerIsKnownWhateverComesBefore(t *testing.T) {
	for _, send := range []func(r *rig){
		func(r *rig) {
			r.sendLetters("PpP")
			r.overtake(frames(1199, 1259), join(slat, frames(1139, 1199)), 2*time.Second)
		},
		func(r *rig) {
			r.sendLetters("PpP!")
			r.overtake(frames(1199, 1259), join(slat, frames(1139, 1199)), RecheckEvery)
		},
		func(r *rig) { r.sendLetters("P!pP|Ff") },
	} {
		r := newRig(t, true)
		if send(r); slices.Contains(r.events, "complete 20") {
			openbug.Expect(t, "filler-without-its-styp", "is published").Errorf("filler is published: %v", r.events)
		}
	}
}
