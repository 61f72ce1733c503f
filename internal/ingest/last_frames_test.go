package ingest

import (
	"testing"
	"time"

	"lockstep/internal/store"
)

// Under the shipped script, ffmpeg ends so long after its feed has stopped, and only then sends the frames that it holds.
const scriptEndsAfter = 3800 * time.Millisecond

// runScript has an ffmpeg send the frames [from, to) of a feed that has just stopped, some of them only as it ends.
func (r *rig) runScript(t *testing.T, from, to, held int64) {
	u := r.begin(video)
	for k := from; k <= to; k++ {
		if k == to-held {
			r.pass(scriptEndsAfter)
		}
		if k == to {
			break
		}
		if err := u.Write(frames(k, k+1)); err != nil {
			t.Fatal(err)
		}
	}
	r.pass(store.StateEvery)
	if err := u.Close(); err != nil {
		t.Fatal(err)
	}
	u.Abort()
}

func TestAnEncoderThatFlushesAsItEndsHoldsNoGapBack(t *testing.T) {
	const promised = 6 * time.Second
	for _, held := range []int64{0, 3} {
		r := newRig(t, true)
		r.onTime()
		first, slotEnds := r.ch.Tracks[video].Grid.FirstFrame(20), r.now+2*time.Second
		r.pass(time.Second)
		r.runScript(t, first, first+30, held)
		for r.pass(store.StateEvery); r.owes(video, 20) && r.now < slotEnds+time.Minute; {
			r.pass(store.StateEvery)
		}
		if late := r.now - slotEnds; late >= promised {
			t.Errorf("with %d frames held, the slot is pending for %v after its end", held, late)
		}
	}
}

func TestTwoFlushesDoNotPutTheSourcesTimeBack(t *testing.T) {
	r := newRig(t, true)
	r.onTime()
	g := r.ch.Tracks[video].Grid
	r.pass(time.Second)
	r.runScript(t, g.FirstFrame(20), g.FirstFrame(20)+30, 3)
	before := r.progressSource.clock.Offset
	r.pass(6 * time.Second)
	r.runScript(t, g.FirstFrame(25), g.FirstFrame(25)+30, 30)
	if r.pass(time.Second); (r.progressSource.clock.Offset - before).Abs() > time.Second {
		t.Errorf("the source's time has moved by %v", r.progressSource.clock.Offset-before)
	}
}
