package ingest

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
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

func TestFillerEndsWhereAStypWasDueWhileTheStoreWasDown(t *testing.T) {
	for _, c := range []struct {
		before string
		missed int64
		then   []string // for each slot that follows
	}{
		{"PpFf!", 1, []string{"complete 21", "complete 22"}},
		{"PpF!", 2, []string{"complete 21", "complete 22"}},
		{"PpFf!", 0, []string{"short 20", "short 21"}},
		{"PppF!", 1, []string{"short 21", "short 22"}},
		{"PpFf!f", 1, []string{"short 22", "short 23"}},
	} {
		r := newRig(t, true)
		r.sendLetters(c.before)
		g, n := &r.ch.Tracks[video].Grid, 16+timeline.Slot(len(c.before)-1)+c.missed
		r.events = nil
		r.put(video, frames(g.FirstFrame(n), g.FirstFrame(n+1)), frames(g.FirstFrame(n+1), g.FirstFrame(n+2)))
		if !slices.Equal(r.events, c.then) {
			t.Errorf("%s, and %d missed: %v; want %v", c.before, c.missed, r.events, c.then)
		}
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
		func(r *rig) {
			r.sendLetters("PFf!")
			r.put(video, frames(1199, 1259)) // the store missed the filler in slot 19
		},
	} {
		r := newRig(t, true)
		if send(r); slices.Contains(r.events, "complete 20") {
			openbug.Expect(t, "filler-without-its-styp", "is published").Errorf("filler is published: %v", r.events)
		}
	}
}

func TestProgrammeAfterFillerIsKnownWithoutItsStyp(t *testing.T) {
	r := newRig(t, true)
	r.sendLetters("PpFf")
	if r.put(video, frames(1259, 1319)); !slices.Contains(r.events, "complete 21") {
		openbug.Expect(t, "filler-without-its-styp", "is dropped").Errorf("programme is dropped: %v", r.events)
	}
}
