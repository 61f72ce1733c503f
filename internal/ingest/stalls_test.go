package ingest

import (
	"errors"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
)

// onTime sends both tracks of the slots below 20, each as it ends.
func (r *rig) onTime() {
	for n := timeline.Slot(16); n < 20; n++ {
		r.pass(2 * time.Second)
		r.putSlot(audio, n)
		r.putSlot(video, n)
	}
}

func TestATrackIsNotOverdueWhileItWaitsForItsAnswer(t *testing.T) {
	r := newRig(t, true)
	r.onTime()
	r.pass(2 * time.Second)
	g, u := r.ch.Tracks[video].Grid, r.begin(video)
	if u.Write(fragment(pictures(g.FirstFrame(20), g.FirstFrame(21)))) != nil || u.Close() != nil {
		t.Fatal("the upload is refused")
	}
	if r.pass(9 * time.Second); !r.owes(video, 21) || !r.owes(audio, 21) { // one thread may send both
		t.Errorf("while it waits, %v is pending", r.stated.Pending)
	}
	u.Abort()
	if r.pass(time.Second); !r.owes(video, 21) {
		t.Errorf("just after its answer, %v is pending", r.stated.Pending)
	}
	if r.pass(3 * time.Second); r.owes(video, 21) {
		t.Errorf("a track that sends no more owes %v", r.stated.Pending)
	}
}

func TestATrackThatIsTurnedAwayIsNotOverdue(t *testing.T) {
	r := newRig(t, true)
	r.onTime()
	for range 10 {
		r.progressSource.TurnedAway(r.ch, video, r.Now().Mono)
		if r.pass(time.Second); !r.owes(video, 20) {
			t.Fatal(r.stated.Pending)
		}
	}
}

func TestEveryTrackHasTimeToResumeAfterAStall(t *testing.T) {
	r := newRig(t, true)
	r.ch.WaitForEncoder = 3 * time.Minute
	r.onTime()
	r.pass(100 * time.Second)
	r.putSlot(audio, 20)
	if r.pass(2 * time.Second); r.stated.Stalled || !r.owes(audio, 21) || !r.owes(video, 20) {
		t.Errorf("the adapter states %+v", r.stated)
	}
}

func TestATrackThatComesBackLaterThanAnotherHasTheWholeWait(t *testing.T) {
	r := newRig(t, true)
	r.ch.WaitForEncoder = time.Minute
	r.onTime()
	r.pass(24 * time.Second)
	next := timeline.Slot(20)
	sendSound := func(until timeline.Slot) {
		for ; next < until; next++ {
			if r.putSlot(audio, next); next >= 31 {
				r.pass(2 * time.Second)
			}
		}
	}
	if sendSound(40); !r.owes(video, 20) {
		t.Errorf("40 s after its slot, %v is pending", r.stated.Pending)
	}
	if sendSound(56); r.owes(video, 20) || !r.owes(video, 30) {
		t.Errorf("72 s after it, %v is pending", r.stated.Pending)
	}
	if sendSound(64); r.owes(video, 60) {
		t.Errorf("a track that never returns owes %v", r.stated.Pending)
	}
}

func TestACopyThatBreaksOffIsNotShortWhileItsEncoderIsAwaited(t *testing.T) {
	r := newRig(t, true)
	r.ch.WaitForEncoder = time.Minute
	g := r.ch.Tracks[video].Grid
	r.put(video, frames(g.FirstFrame(16), g.FirstFrame(16)+20))
	r.pass(20 * time.Second)
	r.putSlot(video, 16)
	r.expect("complete 16")
}

func TestAnAwaitedEncoderMayRestAfterAShortCopyInItsBacklog(t *testing.T) {
	r := newRig(t, true)
	r.ch.WaitForEncoder = 3 * time.Minute
	r.now += 40 * time.Second
	g := r.ch.Tracks[video].Grid
	first := g.FirstFrame(17)
	r.put(video, join(frames(first, first+10), frames(first+20, g.FirstFrame(18))))
	for rest := range 30 {
		if r.pass(time.Second); !r.owes(video, 30) {
			t.Fatalf("after %d s, %v is pending", rest+1, r.stated.Pending)
		}
	}
}

func TestASilentEncoderOwesItsSlotsOnlyIfTheChannelWaits(t *testing.T) {
	for _, wait := range []time.Duration{0, 3 * time.Minute} {
		r := newRig(t, true)
		r.ch.WaitForEncoder = wait
		r.onTime()
		if r.pass(40 * time.Second); r.stated.Stalled != (wait > 0) || r.owes(video, 20) != (wait > 0) {
			t.Errorf("with a wait of %v, the adapter states %+v", wait, r.stated)
		}
	}
}

func TestAStreamThatStallsWithinASlotLosesNoneOfIt(t *testing.T) {
	for name, r := range map[string]*rig{"named": newNamedRig(t), "unnamed": newRig(t, true)} {
		u := r.begin(video)
		began := u.Write(join(goodInit, fragments(pictures(960, 990), 5)))
		r.pass(30 * time.Second)
		if err := errors.Join(began, u.Write(fragments(pictures(990, 1019), 5)), u.Close()); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		u.Answer()
		u.Abort()
		r.expectShown(video, 960, 1019, 0)
	}
}
