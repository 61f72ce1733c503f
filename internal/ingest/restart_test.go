package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
)

func TestNoConfirmedFramesOfASlotThatIsPassedOnAreLostInARestart(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		requests := slices.Collect(slices.Chunk(sound(1497, 1785), rapid.IntRange(10, 100).Draw(rt, "frames")))
		r := newRig(t, true)
		r.movesAt = 17
		for _, some := range rapid.Permutation(requests).Draw(rt, "order") {
			if r.put(audio, fragment(some)); rapid.Bool().Draw(rt, "restarts") {
				r.restart()
			}
		}
		r.expectShown(audio, 1500, 1782, 0)
		for _, s := range r.saved {
			if s.passed != (s.Slot >= r.movesAt) {
				t.Fatalf("slot %d is passed on: %v", s.Slot, s.passed)
			}
		}
	})
}

func TestNoConfirmedSubtitlesAreLostInARestart(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		var requests [][]byte
		for step, at := 100*rapid.Int64Range(1, 30).Draw(rt, "length"), int64(30000); at < 36000; at += step {
			requests = append(requests, textFragment(said(at, min(at+step, 36000), fmt.Sprint(at))))
		}
		requests = rapid.Permutation(requests).Draw(rt, "order")
		movesAt := rapid.SampledFrom([]timeline.Slot{0, 16}).Draw(rt, "move")
		var copies [2]map[timeline.Slot][]byte
		for i := range copies {
			r, _ := textRig(t, config.WebVTT)
			r.movesAt, copies[i] = movesAt, map[timeline.Slot][]byte{}
			for _, request := range requests {
				if r.put(text, request); i == 1 && rapid.Bool().Draw(rt, "restarts") {
					r.restart()
				}
			}
			for _, s := range slices.Backward(r.saved) { // a store keeps the first
				copies[i][s.Slot] = s.segment
			}
		}
		for n := timeline.Slot(15); n < 18; n++ {
			if copies[0][n] == nil || !bytes.Equal(copies[0][n], copies[1][n]) {
				rt.Fatalf("slot %d is %q; want %q", n, copies[1][n], copies[0][n])
			}
		}
	})
}

func TestConfirmedSubtitlesOutlastManyOtherSlots(t *testing.T) {
	r, _ := textRig(t, config.WebVTT)
	r.put(text, textFragment(said(1000, 30000, "Later")), textFragment(said(0, 1000, "First")))
	if last := r.saved[len(r.saved)-1]; last.Slot != 0 {
		t.Errorf("the store heard %v", r.events)
	}
}

func TestSubtitlesThatAreNotSyncedAreNotConfirmed(t *testing.T) {
	r, _ := textRig(t, config.WebVTT)
	r.full = true
	if _, err := r.upload(text, 100, textFragment(said(32000, 33000, "One"))); err == nil || !mayPass(err) {
		t.Errorf("the answer is %v", err)
	}
}

func TestSubtitlesThatCannotYetBePassedOnMayBeSentAgain(t *testing.T) {
	r, _ := textRig(t, config.WebVTT)
	r.movesAt, r.sureAt = 16, r.now+time.Second
	if _, err := r.upload(text, 100, textFragment(said(32000, 34000, "One"))); err == nil || !mayPass(err) {
		t.Errorf("the answer is %v", err)
	}
}

// sendLetters sends a slot for each letter, as in TestFillerEndsWhereItsOwnEncoderWouldEndIt. The store restarts at each !.
func (r *rig) sendLetters(sent string) {
	g, n := &r.ch.Tracks[video].Grid, timeline.Slot(16)
	for _, c := range sent {
		switch c {
		case '!':
			r.restart()
		case '|':
			r.put(video, goodInit)
		default:
			r.put(video, join(map[rune][]byte{'P': styp, 'F': slat}[c], fragments(pictures(g.FirstFrame(n), g.FirstFrame(n+1)), 15)))
			n++
		}
	}
}

func TestARestartChangesNothingInWhatIsFiller(t *testing.T) {
	for _, sent := range []string{
		"PpFfPpFfFfPp", "PPFfffffPppp", "PpFf|pppFpp", "Ppp|P|Fff|Fff|Ppp", "PpP|pFfFfPp", "PpFfPpP|pFfPp", "PpPpF|fPp", "ppFppFpp", "ppFp|PFffP", "PPFfffPF|ppp",
	} {
		calm := newRig(t, true)
		calm.sendLetters(sent)
		for at := 3; at < len(sent); at++ { // TestFillerIsKnownWhateverComesBefore has one in the first segment
			r := newRig(t, true)
			if r.sendLetters(sent[:at] + "!" + sent[at:]); !slices.Equal(r.events, calm.events) {
				t.Errorf("%s!%s: %v; want %v", sent[:at], sent[at:], r.events, calm.events)
			}
		}
	}
}

func TestFillerInAStreamOutlastsARestart(t *testing.T) {
	r := newRig(t, true)
	if err := r.begin(video).Write(join(goodInit, styp, frames(960, 1079), slat, frames(1079, 1139))); err != nil {
		t.Fatal(err)
	}
	r.restart()
	r.put(video, join(goodInit, frames(1139, 1199), styp, frames(1199, 1259)))
	r.expect("short 18, complete 16, complete 17, short 19, complete 20")
}

func TestFillerThatIsNotOnRecordIsNotConfirmed(t *testing.T) {
	r := newRig(t, true)
	r.full = true
	for range 2 {
		if _, err := r.upload(video, 100, join(slat, frames(970, 990))); err == nil || !mayPass(err) {
			t.Errorf("the answer is %v", err)
		}
	}
}

func TestProgrammeCostsNoPartialUploads(t *testing.T) {
	r, track := newRig(t, true), func(r *rig) int { return len(r.partialUploads[store.Ref{Channel: r.ch, Slot: WholeTrack}]) }
	r.sendLetters("PPPPPPFPP")
	before := track(r)
	for n := timeline.Slot(25); n < 100; n++ {
		g := &r.ch.Tracks[video].Grid
		r.put(video, join(goodInit, styp, frames(g.FirstFrame(n), g.FirstFrame(n+1))))
	}
	if more := track(r) - before; more > 2 { // the filler gets an end, and is forgotten
		t.Errorf("%d more were saved", more)
	}
}

func FuzzPartialUploadsOfSubtitlesAndTracks(f *testing.F) {
	f.Add([]byte{textPartialUpload, 1, 2, 2, 0})
	f.Add([]byte{typingPartialUpload, 1, 1, 2, 2, 1, 2, 4, 2, 2, 0, 4})
	f.Fuzz(func(t *testing.T, b []byte) {
		r, _ := textRig(t, config.WebVTT)
		r.restart()
		for _, slot := range []timeline.Slot{WholeTrack, 0} {
			r.partialUploads[store.Ref{Channel: r.ch, Track: text, Slot: slot}] = [][]byte{seal(b)}
		}
		_, _ = r.upload(text, 100, textFragment(said(0, 2000, "One")))
	})
}

// splitSlot sends the start of slot 16 to a site's old store and the rest to its new one, and returns the copies of both.
func splitSlot(t *testing.T, runs [2]string, rest []byte) []saved {
	old, owner := newSite(t)
	old.as(runs[0], video).put(video, frames(960, 990))
	_, err := owner.as(runs[1], video).upload(video, 100, rest)
	if refused := errors.Is(err, ErrUnjoined); refused != (runs[1] == "") || err != nil && !refused {
		t.Errorf("the rest from run %q is answered %v", runs[1], err)
	}
	old.handOverSome(len(old.handovers))
	old.pass(4 * time.Second)
	owner.pass(4 * time.Second)
	return append(old.saved, owner.saved...)
}

func TestAnEncoderMayTurnToItsNewStoreWithinASlot(t *testing.T) {
	if len(splitSlot(t, [2]string{"A", "A"}, frames(990, 1019))) == 0 {
		t.Error("the slot is lost")
	}
}

func TestTwoStoresNeverJoinTwoEncodersHalves(t *testing.T) {
	theirs := bytes.ReplaceAll(frames(990, 1019), []byte("frame "), []byte("FRAME "))
	for _, runs := range [][2]string{{"", ""}, {"A", "B"}, {"A", ""}, {"", "B"}} {
		for _, c := range splitSlot(t, runs, theirs) {
			t.Errorf("slot %d has the frames of runs %q", c.Slot, runs)
		}
	}
}
