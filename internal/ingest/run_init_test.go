package ingest

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/cmaf"
)

func TestASecondEncodersInitSegmentIsNeverTakenForTheFirsts(t *testing.T) {
	running := Sender{"host", "agent", "1"}
	refused, accepted := videoInit(30000, 320), bytes.ReplaceAll(goodInit, []byte{0x42, 0xc0, 0x1e}, []byte{0x4d, 0x40, 0x1f})
	for _, second := range []Sender{{"standby", "agent", "2"}, {"host", "trial", "2"}} {
		for _, init := range [][]byte{refused, accepted} {
			for _, restarts := range []bool{false, true} {
				r := newRig(t, true)
				r.from = running
				r.put(video, goodInit, frames(960, 1019))
				r.from = second
				_, _ = r.upload(video, 100, init)
				r.from = running
				if r.put(video, frames(1019, 1079), frames(1079, 1139)); restarts {
					r.restart()
				}
				r.expectRefusal(video, frames(1199, 1259), "another encoder has sent a different one")
				r.put(video, goodInit, frames(1199, 1259))
				if r.expect("complete 16, complete 17, complete 18, complete 20"); slices.ContainsFunc(r.saved, func(c saved) bool { return !bytes.Equal(c.init, r.saved[0].init) }) {
					t.Errorf("a slot is read under the init segment of %v", second)
				}
			}
		}
	}
}

// Both stores have heard the run under its first init segment, and then they cannot tell each other anything.
func TestAStoreThatHasMissedARunsSlotsRefusesItUntilItSendsItsInitSegment(t *testing.T) {
	next := audioInit(0x11, 0x90, 0)
	want, _ := cmaf.Canonical(next, 48000, 0)
	for _, run := range []string{"A", ""} {
		for _, fault := range []string{"restart", "cut"} {
			one, other := newSite(t)
			one.run, other.run = run, run
			one.put(audio, stereo, one.soundPart(16))
			other.put(audio, next, other.soundPart(17))
			if one.siblingIsCutOff = fault == "cut"; fault == "restart" {
				one.restart()
			}
			one.expectRefusal(audio, one.soundPart(18), "send it here")
			one.put(audio, next, one.soundPart(18), one.soundPart(19))
			one.handOverSome(len(one.handovers))
			other.handOverSome(len(other.handovers))
			if one.put(audio, one.soundPart(20)); len(one.saved) != 4 || !bytes.Equal(one.saved[1].init, want) || !bytes.Equal(one.saved[3].init, want) {
				t.Errorf("run %q, after a %s: the slots are not read under its last init segment", run, fault)
			}
		}
	}
}

func TestABreakInARunCostsNothingWhileItsStoresAgree(t *testing.T) {
	for _, run := range []string{"A", ""} {
		owner, old := newSite(t)
		owner.run, owner.movesAt, old.own[audio] = run, 0, nil
		owner.put(audio, stereo, owner.soundPart(16), owner.soundPart(18))
		owner.restart()
		owner.put(audio, owner.soundPart(20))
		owner.siblingIsCutOff = true
		owner.put(audio, owner.soundPart(21))
		owner.expect("complete 16, complete 18, complete 20, complete 21")
	}
}

func TestARunThatSendsItsInitSegmentOnceOutlastsAReleasedStore(t *testing.T) {
	for _, run := range []string{"A", ""} {
		old, owner := newSite(t)
		owner.run, owner.siblingIsCutOff = run, true
		owner.put(audio, stereo, owner.soundPart(16))
		owner.expectRefusal(audio, owner.soundPart(18), "does not answer")
		old.standsBy = true
		owner.put(audio, owner.soundPart(18))
		owner.restart()
		owner.put(audio, owner.soundPart(20))
		owner.expect("complete 16, complete 18, complete 20")
	}
}

func TestARunTurnsFromADeadReleasedStoreOnlyIfThatHasToldOfOneInitSegment(t *testing.T) {
	for _, changes := range []bool{false, true} {
		old, owner := newSite(t)
		old.run, owner.run, old.standsBy, old.siblingInReach, owner.siblingIsCutOff = "A", "A", true, true, true
		old.put(audio, stereo)
		if changes { // words may overtake each other, so neither is known to be the last
			old.put(audio, audioInit(0x11, 0x90, 0), stereo)
			owner.expectRefusal(audio, owner.soundPart(16), "has none from run")
			continue
		}
		owner.restart()
		owner.put(audio, owner.soundPart(16))
		owner.expect("complete 16")
	}
}

func TestAReleasedStoreConfirmsNoInitSegmentOfWhichThePresentOneIsNotTold(t *testing.T) {
	old, _ := newSite(t)
	old.run, old.standsBy = "A", true
	if _, err := old.upload(audio, 100, stereo); err == nil {
		t.Error("it is confirmed")
	}
}

func TestAnInitSegmentThatGoesToAStoreWithNoSlotsIsNotForgotten(t *testing.T) {
	third, owner := newSite(t)
	third.run, third.hasNoSlots, third.siblingInReach, owner.sibling = "A", true, true, nil
	owner.as("A", audio).put(audio, owner.soundPart(16))
	third.put(audio, audioInit(0x11, 0x90, 0))
	owner.restart()
	owner.expectRefusal(audio, owner.soundPart(17), "another store")
}

func TestAnInitSegmentThatCannotGoOnAirIsNotAnnouncedWhileAnotherEncoderRuns(t *testing.T) {
	mono := audioInit(0x11, 0x88)
	r := newRig(t, true)
	r.put(audio, join(stereo, fragment(sound(1500, 1594))))
	r.rivals.OnAir, r.from.Connection = stereo, "another"
	for _, c := range []struct {
		after     time.Duration
		announces bool
	}{{time.Second, false}, {3 * time.Second, true}} {
		r.announced = nil
		r.pass(c.after)
		if _, err := r.upload(audio, 100, mono); err == nil || len(r.announced) > 0 != c.announces {
			t.Errorf("%v later: %v, and %d are announced", c.after, err, len(r.announced))
		}
	}
}

// The second init segment comes within a slot of a stream, whose encoder would not reconnect.
func TestAStreamGoesOnWhateverInitSegmentAnotherEncoderSends(t *testing.T) {
	for _, runs := range [][2]string{{"", ""}, {"A", "B"}, {"A", ""}, {"", "B"}} {
		for _, other := range [][]byte{videoInit(30000, 320), bytes.ReplaceAll(goodInit, []byte{0x42, 0xc0, 0x1e}, []byte{0x42, 0xc0, 0x28})} {
			r := newRig(t, true)
			r.run = runs[0]
			stream := r.begin(video)
			err := stream.Write(join(goodInit, frames(960, 1050)))
			r.run = runs[1]
			_, _ = r.upload(video, 100, other)
			err = errors.Join(err, stream.Write(frames(1050, 1139)), stream.Close())
			if answer, ready := stream.Answer(); err != nil || !ready || answer.Err != nil || answer.Note != "" {
				t.Fatalf("runs %q: %v, and the answer is %+v", runs, err, answer)
			}
			if r.expectShown(video, 960, 1139, 0); !bytes.Equal(r.saved[2].init, r.saved[0].init) {
				t.Errorf("runs %q: the stream's last slot has another init segment", runs)
			}
		}
	}
}
