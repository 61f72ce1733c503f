package ingest

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
	"lockstep/test/openbug"
)

func TestATrackThatTrailsFromItsStartIsWaitedFor(t *testing.T) {
	const first, trailsBy = 16, 7
	r, lost := newRig(t, true), 0
	for n := timeline.Slot(first); n < first+3*trailsBy; n++ {
		r.putSlot(audio, n)
		if n >= first+trailsBy {
			r.putSlot(video, n-trailsBy)
		}
		if r.pass(2 * time.Second); n > first && !r.owes(video, n-1) { // its deadline has passed
			lost++
		}
	}
	if lost > trailsBy {
		t.Errorf("%d slots are given up, so some after its first picture", lost)
	} else if lost > 0 {
		openbug.Expect(t, "trailing-track-starts-with-gaps", "are given up").Errorf("its first %d slots are given up", lost)
	}
}

// Under the shipped script, ffmpeg ends 3.8 s after its feed has stopped, and only then sends the frames that it holds.
func TestAnEncoderThatFlushesAsItHangsUpHoldsNoGapBack(t *testing.T) {
	const endsAfter, promised = 3800 * time.Millisecond, 6 * time.Second
	for _, held := range []int64{0, 3} {
		r := newRig(t, true)
		r.progressSource.Connected()
		r.onTime()
		g, u, slotEnds := r.ch.Tracks[video].Grid, r.begin(video), r.now+2*time.Second
		send := func(from, to int64) {
			for k := from; k < to; k++ {
				if err := u.Write(frames(k, k+1)); err != nil {
					t.Fatal(err)
				}
			}
		}
		stopsAt := (g.FirstFrame(20) + g.FirstFrame(21)) / 2
		r.pass(time.Second)
		send(g.FirstFrame(20), stopsAt-held)
		r.pass(endsAfter)
		send(stopsAt-held, stopsAt)
		if err := u.Close(); err != nil {
			t.Fatal(err)
		}
		u.Abort()
		r.progressSource.Disconnected(r.ch, true, r.Now().Mono)
		for r.pass(store.StateEvery); r.owes(video, 20) && r.now < slotEnds+time.Minute; {
			r.pass(store.StateEvery)
		}
		switch late := r.now - slotEnds; {
		case late < promised:
		case held > 0 && late <= endsAfter+patience(r.ch)+2*store.StateEvery:
			openbug.Expect(t, "scripts-first-gap-is-late", "is pending").Errorf("the slot is pending for %v after its end", late)
		default:
			t.Errorf("with %d frames held, the slot is pending for %v after its end", held, late)
		}
	}
}
