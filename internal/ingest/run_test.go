package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
)

// as has the next requests come from a run, which has sent the track's usual init segment.
func (r *rig) as(run string, track int) *rig {
	if r.run = run; r.runInits[trackRun{track, run}] == nil {
		r.put(track, [...][]byte{goodInit, stereo}[track])
	}
	return r
}

// signed marks each sample with its run.
func signed(run string, samples []cmaf.Sample) []cmaf.Sample {
	return changed(samples, func(_ int, s *cmaf.Sample) { s.Data = fmt.Appendf(nil, "%s:%s", run, s.Data) })
}

// makers returns the runs whose frames a copy has, as in "A0 B20" for one that changes at its frame 20.
func (r *rig) makers(c saved) string {
	in, _ := cmaf.ParseInit(c.init)
	samples, _ := cmaf.Samples(c.segment, in)
	var changes []string
	var last string
	for i, s := range samples {
		run, _, _ := strings.Cut(string(s.Data), ":")
		if run != last {
			changes, last = append(changes, fmt.Sprint(run, i)), run
			if !s.Sync {
				r.Errorf("slot %d turns to run %s at frame %d, which is no sync sample", c.Slot, run, i)
			}
		}
	}
	return strings.Join(changes, " ")
}

func withKeyframes(samples []cmaf.Sample, at ...int) []cmaf.Sample {
	return changed(samples, func(i int, s *cmaf.Sample) { s.Sync = s.Sync || slices.Contains(at, i) })
}

func TestARunsNameIsBoundedPlainText(t *testing.T) {
	longest := strings.Repeat("x", MaxRunName)
	for want, values := range map[string][]string{"": {""}, "a b+/=": {"", "a b+/="}, longest: {longest, longest}} {
		if got, err := RunName(values...); got != want || err != nil {
			t.Errorf("%q name the run %q: %v", values, got, err)
		}
	}
	for _, values := range [][]string{{longest + "x"}, {"a\r\nb"}, {"\xff"}, {"é"}, {"a", "b"}} {
		if _, err := RunName(values...); !errors.Is(err, ErrRun) || CauseOf(err).Status != 400 {
			t.Errorf("%q: %v", values, err)
		}
	}
}

func TestARunIsReadUnderItsOwnInitSegment(t *testing.T) {
	r := newRig(t, true)
	r.as("A", video).put(video, frames(960, 990))
	for _, other := range []string{"B", ""} {
		r.run = other
		r.put(video, videoInit(90000, 640))
		if _, err := r.upload(video, 100, videoInit(30000, 1280)); !errors.Is(err, ErrInit) {
			t.Fatal(err)
		}
	}
	r.run = "C"
	if _, err := r.upload(video, 100, frames(990, 1019)); !errors.Is(err, ErrInit) || !strings.Contains(err.Error(), `run "C"`) {
		t.Errorf("a run that has sent none gets %v", err)
	}
	r.restart()
	r.as("A", video).put(video, frames(990, 1079))
	r.expectShown(video, 960, 1079, 0)
}

func TestEachRunHasItsOwnLateness(t *testing.T) {
	r := newRig(t, true)
	late := moved(reordered(960, 1079), 3003, 0)
	r.as("A", video).put(video, fragment(late[:110]))
	r.as("B", video).put(video, frames(1019, 1030))
	r.as("A", video).put(video, fragment(late[110:]))
	r.expectShown(video, 960, 1079, 3003)
}

func TestEachRunHasItsOwnFiller(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		r := newRig(t, true)
		r.as("A", video).put(video, join(styp, frames(960, 1019)), join(slat, frames(1019, 1079)))
		r.as("B", video).put(video, join(styp, frames(1019, 1079)))
		if restarts {
			r.restart()
		}
		r.as("A", video).put(video, frames(1079, 1139))
		r.as("B", video).put(video, frames(1079, 1139))
		r.expect("complete 16, short 17, complete 17, short 18, complete 18")
	}
}

func TestATrackKeepsFewRunsAndTheOneThatIsSending(t *testing.T) {
	r := newRig(t, true)
	r.as("A", video).put(video, join(styp, frames(960, 1019)), join(slat, frames(1019, 1079)))
	for i := range 100 {
		r.as(strconv.Itoa(i), video)
	}
	r.as("A", video).put(video, frames(1079, 1139))
	if r.expect("complete 16, short 17, short 18"); len(r.tracks[video].runs) != store.MaxRuns {
		t.Errorf("it keeps %d runs", len(r.tracks[video].runs))
	}
}

// Each script is requests such as "A0-20", for those frames of a slot from run A. Pictures have keyframes at 0, 20 and 40.
func TestTwoRunsJoinOnlyAtASyncSample(t *testing.T) {
	for _, c := range []struct {
		track        int
		script, want string
	}{
		{video, "A0-20 B20-59", "A0 B20"},
		{video, "B30-59 B20-30 A0-20", "A0 B20"},
		{video, "A0-20 B10-59", "A0 B20"},
		{video, "A0-20 B20-40 C40-59", "A0 B20 C40"},
		{video, "A0-20 B20-30 C20-59", "A0 C20"},
		{video, "A0-20 B20-50 A20-59", "A0"},
		{video, "A0-30 B30-59", ""},
		{video, "A0-20 B20-30 C30-59", ""},
		{video, "A0-20 B21-59", ""},
		{audio, "A0-33 B33-94", "A0 B33"},
		{audio, "A0-40 B25-60 B60-94", "A0 B40"},
		{audio, "A0-40 B41-94", ""},
	} {
		steps := strings.Fields(c.script)
		for restartAt := range steps {
			r, all := newRig(t, true), [...][]cmaf.Sample{withKeyframes(pictures(960, 1019), 20, 40), sound(1500, 1594)}[c.track]
			for i, step := range steps {
				if i == restartAt {
					r.restart()
				}
				var from, to int
				_, _ = fmt.Sscanf(step[1:], "%d-%d", &from, &to)
				r.from.Connection = strconv.Itoa(i)
				r.as(step[:1], c.track).put(c.track, fragment(signed(step[:1], all[from:to])))
			}
			r.pass(10 * time.Second)
			var got string
			for _, s := range r.saved {
				got += r.makers(s)
			}
			if r.shown(); got != c.want || len(r.flaws) > 0 || r.unclosed != 0 {
				t.Errorf("%s, with the store started before step %d: %q with flaws %v and %d open drafts; want %q", c.script, restartAt, got, r.flaws, r.unclosed, c.want)
			}
		}
	}
}

func TestTwoRunsDoNotJoinUnderUnequalInitSegments(t *testing.T) {
	r := newRig(t, true)
	r.as("A", audio).put(audio, fragment(sound(1500, 1540)))
	r.run = "B"
	r.put(audio, audioInit(0x11, 0x90, 0), fragment(sound(1540, 1594)))
	r.expect("")
}

func TestTwoRunsDoNotJoinWhereAPictureIsPresentedBeforeItsKeyframe(t *testing.T) {
	r := newRig(t, true)
	open := withKeyframes(pictures(960, 1019), 20)
	open[20].Offset, open[21].Offset = 1001, -1001
	r.as("A", video).put(video, fragment(open[:20]))
	r.as("B", video).put(video, fragment(open[20:]))
	r.expect("")
	r.as("A", video).put(video, fragment(open[20:]))
	r.expect("complete 16")
}

// The first request is answered, and the store fails before the copy that the second has finished is saved.
func TestARequestsFramesAreOnDiskThoughAnotherFinishesTheirSlot(t *testing.T) {
	r := newRig(t, true).as("A", video)
	first, second := r.begin(video), r.begin(video)
	if err := errors.Join(first.Write(frames(960, 990)), second.take(frames(990, 1019)), first.Close()); err != nil {
		t.Fatal(err)
	}
	r.restart()
	r.put(video, frames(990, 1019))
	r.expectShown(video, 960, 1019, 0)
}

// newSite returns a site's two stores. The second takes the slots from 16 on.
func newSite(t *testing.T) (old, owner *rig) {
	old, owner = newRig(t, true), newRig(t, true)
	old.movesAt, old.sibling, owner.sibling = 16, owner, old
	return old, owner
}

// handOverSome lets the oldest handovers arrive.
func (r *rig) handOverSome(count int) {
	for _, arrive := range r.handovers[:count] {
		arrive()
	}
	r.handovers = r.handovers[count:]
}

// Three runs cut a slot each in its own way, and their requests come in any order, to either store, through restarts of both.
func TestASlotIsWholeIfOneRunSentAllOfItAndIsNeverMixed(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		type request struct {
			run  string
			body []byte
		}
		var requests []request
		for _, run := range []string{"A", "B", "C"} {
			all := signed(run, withKeyframes(pictures(960, 1019), 20, 40))
			for some := range slices.Chunk(all, rapid.SampledFrom([]int{10, 20, 25, 50}).Draw(rt, "frames")) {
				if run == "A" || rapid.Bool().Draw(rt, "sent") {
					requests = append(requests, request{run, fragment(some)})
				}
			}
		}
		old, owner := newSite(t)
		for i, q := range rapid.Permutation(requests).Draw(rt, "order") {
			to := []*rig{old, owner}[rapid.IntRange(0, 1).Draw(rt, "store")]
			to.from.Connection = strconv.Itoa(i)
			if to.as(q.run, video).put(video, q.body); rapid.IntRange(0, 3).Draw(rt, "restart") == 0 {
				to.restart()
			}
			old.handOverSome(rapid.IntRange(0, len(old.handovers)).Draw(rt, "handovers"))
			owner.handOverSome(rapid.IntRange(0, len(owner.handovers)).Draw(rt, "handovers back"))
		}
		old.handOverSome(len(old.handovers))
		copies := slices.Concat(old.saved, owner.saved)
		for _, c := range copies {
			old.makers(c)
		}
		if old.shown(); len(copies) == 0 || len(owner.flaws) > 0 {
			rt.Fatalf("%d copies, with flaws %v", len(copies), owner.flaws)
		}
		owner.shown()
	})
}

func TestARunTakesItsInitSegmentAndLatenessToItsNewStore(t *testing.T) {
	late := moved(reordered(960, 1079), 3003, 0)
	for _, turn := range []int{30, 57, 59} {
		old, owner := newSite(t)
		old.as("A", video).put(video, fragment(late[:turn]))
		old.handOverSome(len(old.handovers))
		owner.run = "A"
		owner.put(video, fragment(late[turn:]))
		owner.saved = append(old.saved, owner.saved...)
		owner.expectShown(video, 960, 1079, 3003)
	}
}

func TestARunsFillerGoesOnAtItsNewStore(t *testing.T) {
	old, owner := newSite(t)
	old.movesAt = 18
	old.as("A", video).put(video, join(styp, frames(960, 1019)))
	old.handOverSome(len(old.handovers))
	old.put(video, join(slat, frames(1019, 1079)))
	owner.run, owner.meanwhile = "A", func() { old.handOverSome(len(old.handovers)) }
	owner.put(video, frames(1079, 1139), join(styp, frames(1139, 1199)))
	owner.expect("short 18, complete 19")
}

// A segment has the slots 17 and 18. The run sends the first, with its styp, to the new store, and the second to the old one.
func TestARunsFillerIsKnownAtTheStoreThatItTurnsBackTo(t *testing.T) {
	for _, isFiller := range []bool{true, false} {
		before, opening := slat, styp
		if isFiller {
			before, opening = styp, slat
		}
		old, owner := newSite(t)
		old.as("A", video).put(video, join(styp, frames(900, 960)), join(before, frames(960, 1019)))
		old.handOverSome(len(old.handovers))
		owner.as("A", video).put(video, join(opening, frames(1019, 1079)))
		old.meanwhile = func() { owner.handOverSome(len(owner.handovers)) }
		old.put(video, frames(1079, 1139))
		if kept := slices.ContainsFunc(old.saved, func(c saved) bool { return c.Slot == 18 }); kept == isFiller {
			t.Errorf("slot 18 is filler: %v; it is passed on: %v", isFiller, kept)
		}
	}
}

// Each slot goes to either store, long before the move or after it. A segment has two, and the second of three segments is filler.
func TestARunMayChooseEitherStoreForEachSlot(t *testing.T) {
	for _, movesAt := range []int64{16, 1000} {
		for choices := range 1 << 6 {
			old, owner := newSite(t)
			old.movesAt = movesAt
			arrive := func() { old.handOverSome(len(old.handovers)); owner.handOverSome(len(owner.handovers)) }
			old.run, owner.run, old.meanwhile, owner.meanwhile = "A", "A", arrive, arrive
			old.put(video, join(goodInit, styp, frames(900, 960)))
			arrive()
			var kept []int64
			for i, opening := range [][]byte{styp, nil, slat, nil, styp, nil} {
				to, n := []*rig{old, owner}[choices>>i&1], int64(16+i)
				g, before := &to.ch.Tracks[video].Grid, len(to.saved)
				note, err := to.upload(video, 100, join(opening, frames(g.FirstFrame(n), g.FirstFrame(n+1))))
				if err != nil || strings.Contains(note, "ranks last") {
					t.Fatalf("with the stores %06b, slot %d is answered %q, %v", choices, n, note, err)
				}
				if len(to.saved) > before {
					kept = append(kept, n)
				}
			}
			if waited := old.now + owner.now - 68*time.Second; !slices.Equal(kept, []int64{16, 17, 20, 21}) || waited > 3*RecheckEvery {
				t.Fatalf("with the stores %06b and a move at %d, the slots %v are kept, after waits of %v", choices, movesAt, kept, waited)
			}
		}
	}
}

func TestTheFillerOfAStreamThatBreaksOffIsKnownAtTheOtherStore(t *testing.T) {
	old, owner := newSite(t)
	old.run, owner.run = "A", "A"
	stream := owner.begin(video)
	if err := stream.Write(join(goodInit, styp, frames(960, 1019), slat, frames(1019, 1079))); err != nil {
		t.Fatal(err)
	}
	stream.Abort()
	owner.handOverSome(len(owner.handovers))
	note, err := old.upload(video, 100, join(goodInit, frames(1079, 1139)))
	if err != nil || len(old.saved) > 0 {
		t.Errorf("%d copies are passed on, and the answer is %q, %v", len(old.saved), note, err)
	}
}

func TestAHandoverThatHasWaitedDoesNotBringBackAnOldInitSegment(t *testing.T) {
	old, owner := newSite(t)
	old.as("A", video).put(video, frames(960, 990))
	owner.as("A", video).put(video, frames(990, 1019), videoInit(90000, 640))
	owner.restart()
	old.handovers[len(old.handovers)-1]()
	if owner.expect("complete 16"); bytes.Equal(owner.runInits[trackRun{video, "A"}], goodInit) {
		t.Error("the run has its first init segment again")
	}
}

func TestAStoreWithNoneOfAChannelsSlotsKnowsItsRuns(t *testing.T) {
	for _, opening := range [][]byte{styp, slat} {
		third, owner := newSite(t)
		third.run, third.hasNoSlots, owner.sibling = "A", true, nil
		owner.as("A", video).put(video, join(styp, frames(900, 1019)), join(opening, frames(1019, 1079)))
		note, err := third.upload(video, 100, frames(1079, 1139))
		if isFiller := bytes.Equal(opening, slat); err != nil || isFiller != (len(third.saved) == 0) || strings.Contains(note, "ranks last") {
			t.Errorf("slot 18 is filler: %v; %d copies are passed on, and the answer is %q, %v", isFiller, len(third.saved), note, err)
		}
	}
}

func TestARunsSubtitlesJoinAcrossStores(t *testing.T) {
	old, track := textRig(t, config.WebVTT)
	owner, _ := textRig(t, config.WebVTT)
	old.movesAt, old.sibling, owner.sibling, old.run, owner.run = 16, owner, old, "A", "A"
	old.put(text, cmaf.TextInit(track.Codec(), 1000), textFragment(said(32000, 33000, "One")))
	old.handOverSome(len(old.handovers))
	owner.put(text, textFragment(said(33000, 34000, "Two")))
	if len(owner.saved) != 1 || !bytes.Contains(owner.saved[0].segment, []byte("One")) || !bytes.Contains(owner.saved[0].segment, []byte("Two")) {
		t.Errorf("the new store heard %v", owner.events)
	}
}

func FuzzHandover(f *testing.F) {
	old, _ := newSite(nil)
	old.run = "A"
	u := old.begin(video)
	_ = errors.Join(u.Write(join(goodInit, styp, frames(960, 990))), u.Close())
	unsealed := func(b []byte) []byte { return b[:len(b)-4] }
	f.Add(unsealed(u.handoverOf(16, nil)), unsealed(u.partialUploads[0].bytes))
	f.Fuzz(func(t *testing.T, body, partialUpload []byte) {
		r := newRig(t, true)
		_ = r.adopt(video, "A", seal(body))
		_ = r.adopt(video, "A", u.handoverOf(16, seal(partialUpload)))
		r.run = "A"
		if _, _ = r.upload(video, 100, frames(990, 1019)); len(r.saved) > 2 {
			t.Errorf("%d copies", len(r.saved))
		}
	})
}

func TestTheAnswerSaysThatACopyRanksLast(t *testing.T) {
	r := newRig(t, true)
	r.put(video, join(styp, frames(960, 1019)))
	if note, err := r.upload(video, 100, frames(1139, 1199)); err != nil || !strings.Contains(note, "slot 19: ranks last") {
		t.Errorf("the answer is %q, %v", note, err)
	}
}
