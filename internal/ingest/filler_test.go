package ingest

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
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
	r := newNamedRig(t)
	r.sendLetters("Pp")
	r.overtake(frames(1139, 1199), join(slat, frames(1079, 1139)), 300*time.Millisecond)
	r.overtake(frames(1229, 1259), join(styp, frames(1199, 1229)), 300*time.Millisecond)
	r.expect("complete 16, complete 17, short 18, short 19, complete 20")
}

func TestChunksWaitOnlyOnceForAStypThatIsLost(t *testing.T) {
	r := newNamedRig(t)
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

// Slot 20 is filler in each case. Where its styp is missed, nothing can tell, and the copy ranks last.
func TestFillerIsKnownWhateverComesBefore(t *testing.T) {
	for name, c := range map[string]struct {
		send   func(r *rig)
		missed bool
	}{
		"its styp is very late": {missed: true, send: func(r *rig) {
			r.sendLetters("PpP")
			r.overtake(frames(1199, 1259), join(slat, frames(1139, 1199)), 2*time.Second)
		}},
		"its styp is overtaken after a restart": {send: func(r *rig) {
			r.sendLetters("PpP!")
			r.overtake(frames(1199, 1259), join(slat, frames(1139, 1199)), RecheckEvery)
		}},
		"the init segment has come again": {send: func(r *rig) { r.sendLetters("P!pP|Ff") }},
		"the store missed slot 19": {missed: true, send: func(r *rig) {
			r.sendLetters("PFf!")
			r.put(video, frames(1199, 1259))
		}},
	} {
		for _, run := range []string{"A", ""} {
			r := newRig(t, true).as(run, video)
			c.send(r)
			mayRankLast := c.missed || run == ""
			if slices.Contains(r.events, "complete 20") && (!mayRankLast || r.flaws[20] != outcome.MissingStyp) {
				t.Errorf("%s, from run %q: %v, with flaws %v", name, run, r.events, r.flaws)
			}
		}
	}
}

func TestOnlyFramesWhoseStypIsMissingRankLast(t *testing.T) {
	for sent, want := range map[string][]timeline.Slot{
		"PpFfPpPp": nil, "pppp": nil, "pp!pp": nil, "PP!PP": nil, "Pp!pPp": {18}, "P!ppppppppppp": {17, 18, 19, 20, 21, 22, 23, 24},
	} {
		r := newRig(t, true).as("A", video)
		r.sendLetters(sent)
		if got := slices.Sorted(maps.Keys(r.flaws)); !slices.Equal(got, want) {
			t.Errorf("%s: the slots %v rank last; want %v", sent, got, want)
		}
	}
}

// Slot 20 is lost. Had it been more filler, slot 21 would have been sent just the same, so this site offers no copy.
func TestFillerLastsIfTheStypThatEndsItNeverComes(t *testing.T) {
	r := newRig(t, true).as("A", video)
	r.sendLetters("PpFf")
	note, err := r.upload(video, 100, frames(1259, 1319))
	if r.expect("complete 16, complete 17, short 18, short 19, short 21"); err != nil || !strings.Contains(note, "filler") {
		t.Errorf("the answer is %q, %v", note, err)
	}
}

func TestProgrammeAfterFillerWaitsForItsStyp(t *testing.T) {
	r := newRig(t, true).as("A", video)
	r.sendLetters("PpFf")
	r.overtake(frames(1259, 1319), join(styp, frames(1199, 1259)), 300*time.Millisecond)
	r.expect("complete 16, complete 17, short 18, short 19, complete 20, complete 21")
}
