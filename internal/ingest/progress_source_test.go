package ingest

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
)

func (r *rig) putSlot(track int, n timeline.Slot) {
	g, samples := r.ch.Tracks[track].Grid, pictures
	if track == audio {
		samples = sound
	}
	r.put(track, fragment(samples(g.FirstFrame(n), g.FirstFrame(n+1))))
}

func (r *rig) owes(track int, n timeline.Slot) bool {
	return slices.ContainsFunc(r.stated.Pending[track], func(s store.Slots) bool { return s.From <= n && n < s.To })
}

func (r *rig) expectNow(behind time.Duration) {
	r.Helper()
	if off := r.now - behind - r.stated.Now; off.Abs() > 100*time.Millisecond {
		r.Errorf("at %v the stated time is %v off", r.now, off)
	}
}

func TestATrailingTrackIsPendingUntilItStops(t *testing.T) {
	r := newRig(t, true)
	for n := timeline.Slot(16); n < 30; n++ { // pictures come 7 s after sound
		r.putSlot(audio, n)
		r.pass(time.Second)
		r.putSlot(video, n-3)
		r.pass(time.Second)
		if r.expectNow(0); !r.owes(video, n-2) || n > 18 && r.owes(video, n-3) {
			t.Fatalf("after slot %d: %v", n-3, r.stated.Pending)
		}
	}
	if r.pass(4500 * time.Millisecond); r.owes(video, 27) || r.owes(audio, 30) {
		t.Errorf("dead encoders owe %v", r.stated.Pending)
	}
}

func TestResendsArePendingAndDoNotMoveTheClock(t *testing.T) {
	r := newRig(t, true)
	for n := timeline.Slot(16); n < 24; n++ {
		r.putSlot(video, n)
		r.pass(time.Second)
		r.putSlot(video, 29-n) // newest first
		r.pass(time.Second)
		if r.expectNow(0); !r.owes(video, 5) {
			t.Fatalf("after slot %d: %v", n, r.stated.Pending)
		}
	}
}

func TestAJumpIsBelievedOnceItIsBorneOut(t *testing.T) {
	for _, jump := range []timeline.Slot{-5, 5} {
		r := newRig(t, true)
		for n := timeline.Slot(16); n < 26; n++ {
			shift := map[bool]timeline.Slot{true: jump}[n == 18 || n >= 21]
			r.putSlot(video, n+shift)
			r.pass(time.Second)
			r.putSlot(video, n-1+shift) // a retry
			if r.pass(time.Second); n < 22 {
				r.expectNow(0)
			}
		}
		r.expectNow(time.Duration(-jump) * 2 * time.Second)
	}
}

// Old segments that come at the pace of real time, with nothing newer, are what a source sends that has jumped back.
func TestOldSegmentsSetTheClockBackOnlyAtThePaceOfRealTime(t *testing.T) {
	const age = 40 * time.Second
	for every, behind := range map[time.Duration]time.Duration{2 * time.Second: age, 500 * time.Millisecond: 0} {
		r := newRig(t, true)
		send := func(count int, from timeline.Slot, every time.Duration) {
			for n := range timeline.Slot(count) {
				r.putSlot(video, from+n)
				r.pass(every)
			}
		}
		justEnded := func() timeline.Slot { return r.ch.Segment.Into(r.now) - 1 }
		send(3, justEnded(), 2*time.Second)
		r.pass(10 * time.Second)
		send(8, justEnded()-r.ch.Segment.Into(age), every)
		r.pass(10 * time.Second)
		r.expectNow(behind)
		send(1, justEnded(), 2*time.Second)
		r.expectNow(0)
	}
}

func TestAStoreThatWasPausedGivesNothingUp(t *testing.T) {
	r := newRig(t, true)
	for n := timeline.Slot(16); n < 20; n++ {
		r.putSlot(video, n)
		r.pass(2 * time.Second)
	}
	r.now += 20 * time.Second
	if r.pass(time.Second); !r.owes(video, 20) {
		t.Error(r.stated.Pending)
	}
}

func TestTheAdapterIsQuietWhileTheEncoderSpeaks(t *testing.T) {
	r := newRig(t, false)
	r.progressSource.Yield(r.ch, r.Now())
	r.putSlot(video, 16)
	if r.pass(time.Second); r.stated.Pending != nil {
		t.Error(r.stated)
	}
}

// Its link was dead, and an upload gets through before its next progress report.
func TestTheAdapterDoesNotSpeakForAnEncoderThatWasCutOff(t *testing.T) {
	for _, cut := range []time.Duration{58 * time.Second, 62 * time.Second, time.Hour} {
		r := newRig(t, false)
		r.progressSource.Yield(r.ch, r.Now())
		r.now += cut
		for back := r.now; r.now < back+firstProgressReport+2*time.Second; {
			sentAt := r.now
			r.putSlot(video, r.ch.Segment.Into(r.now)-1)
			// With no progress report for that long, they are another encoder's.
			if r.pass(2 * time.Second); (r.stated.Pending != nil) != (sentAt >= back+firstProgressReport) {
				t.Fatalf("%v after a cut of %v it states %v", sentAt-back, cut, r.stated)
			}
		}
	}
}

func TestAShortCopyThatComesLatePutsNoDeadlineOff(t *testing.T) {
	r := newRig(t, false)
	r.putSlot(video, 16)
	r.pass(4 * time.Second)
	r.put(video, frames(1019, 1078))
	if r.pass(3500 * time.Millisecond); r.owes(video, 18) {
		t.Error(r.stated.Pending)
	}
	r.expectNow(0)
}

func TestALateShortCopyPutsNoDeadlineOffForATrackThatIsNeverHeard(t *testing.T) {
	r := newRig(t, false)
	r.pass(6 * time.Second)
	r.put(video, frames(1079, 1100))
	if r.pass(2500 * time.Millisecond); !r.owes(audio, 18) {
		t.Error("sound is given up within a deadline:", r.stated.Pending)
	}
	if r.pass(time.Second); r.owes(audio, 18) {
		t.Error(r.stated.Pending)
	}
}

// Until it is heard it cannot be told from a dead track, so its first slots are gaps. They are kept as late copies.
func TestATrackThatTrailsFromTheStartLeavesLateCopies(t *testing.T) {
	r := newRig(t, true)
	for n := timeline.Slot(16); n < 22; n++ { // the pictures of slot 16 come after these
		r.putSlot(audio, n)
		r.pass(2 * time.Second)
	}
	if r.owes(video, 16) {
		t.Error("a track that may be dead holds the channel up")
	}
	r.lateBelow = 20
	r.putSlot(video, 16)
	if len(r.saved) != 7 {
		t.Errorf("%d copies are saved; want six of sound and one of pictures", len(r.saved))
	}
}

func TestLateCopiesHoldUpNoOtherSlot(t *testing.T) {
	for _, isGap := range []bool{false, true} {
		r := newRig(t, true)
		for n := timeline.Slot(16); n < 30; n++ {
			r.putSlot(video, n)
			r.pass(2 * time.Second)
		}
		if isGap {
			r.lateBelow = 20
		}
		r.putSlot(video, 18)
		r.pass(store.StateEvery)
		if r.owes(video, 25) == isGap {
			t.Errorf("slot 18 is a gap: %t; after its resend, %v is pending", isGap, r.stated.Pending)
		}
	}
}

func TestATrackThatAChangeStartsHasAsLongToTrailAsOneThatOpensTheChannel(t *testing.T) {
	r := newRig(t, true)
	r.ch.Tracks[video].From = 20
	for n := timeline.Slot(16); n < 22; n++ {
		r.putSlot(audio, n)
		r.pass(2 * time.Second)
	}
	if !r.owes(video, 20) {
		t.Error("two segments behind, its first slot is not waited for")
	}
	r.putSlot(audio, 22)
	if r.pass(2 * time.Second); r.owes(video, 20) {
		t.Error("three segments behind, it still is")
	}
}

func TestShortCopiesInABacklogDoNotGiveUpTheRestOfIt(t *testing.T) {
	for _, restarted := range []bool{true, false} {
		r := newRig(t, true)
		r.putSlot(video, 16)
		r.pass(time.Second)
		if r.now += 40 * time.Second; restarted {
			r.restart()
		}
		g := r.ch.Tracks[video].Grid
		for n := timeline.Slot(17); n < 27; n++ {
			first := g.FirstFrame(n)
			r.put(video, join(frames(first, first+10), frames(first+20, g.FirstFrame(n+1))))
			if r.pass(600 * time.Millisecond); !r.owes(video, 30) || n > 22 && r.owes(video, r.ch.Segment.Into(r.now)-3) {
				t.Fatalf("restarted: %t; after slot %d: %v", restarted, n, r.stated.Pending)
			}
		}
		if r.pass(firstResend); r.owes(video, 30) {
			t.Errorf("restarted: %t; an encoder that has stopped owes %v", restarted, r.stated.Pending)
		}
	}
}

func TestARestartedStoreDoesNotForgetThatTheSourceIsBehind(t *testing.T) {
	const behind = 1400 * time.Millisecond
	r := newRig(t, true)
	r.savedOffset, r.now = -behind, r.now+behind
	r.putSlot(video, 16)
	r.pass(store.StateEvery)
	r.expectNow(behind)
}
