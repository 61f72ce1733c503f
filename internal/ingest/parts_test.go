package ingest

import (
	"errors"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
)

var monoInit = audioInit(0x11, 0x88)

// newPartsRig has two parts to a segment. Parts 32 and 34 start one.
func newPartsRig(t *testing.T) *rig {
	r := newRig(t, true)
	ch, err := r.ch.InParts(timeline.NewRatio(1, 1))
	if err != nil {
		t.Fatal(err)
	}
	r.ch = ch
	return r
}

func (r *rig) soundPart(n timeline.Slot) []byte {
	g := &r.ch.Tracks[audio].Grid
	return fragment(sound(g.FirstFrame(n), g.FirstFrame(n+1)))
}

func TestANewFormatWaitsForASegmentsStart(t *testing.T) {
	for name, fellows := range map[string][][]byte{
		"the first part is known": {monoInit}, "it is yet to come": nil, "either may be chosen": {stereo, monoInit},
	} {
		t.Run(name, func(t *testing.T) {
			r := newPartsRig(t)
			r.rivals, r.fellows = store.RivalInits{OnAir: monoInit, Sites: [][]byte{monoInit, stereo}}, fellows
			r.put(audio, join(stereo, r.soundPart(33)))
			r.fellows = nil
			r.put(audio, join(r.soundPart(34), r.soundPart(35)))
			r.expect("short 33, complete 34, complete 35")
		})
	}
}

func TestAnOutvotedEncoderFinishesItsSegment(t *testing.T) {
	r := newPartsRig(t)
	r.rivals.OnAir = stereo
	r.put(audio, join(stereo, r.soundPart(32)))
	r.rivals.Sites = [][]byte{monoInit, monoInit}
	r.put(audio, join(stereo, r.soundPart(33)))
	for n := timeline.Slot(34); n < 36; n++ {
		if _, err := r.upload(audio, 100, join(stereo, r.soundPart(n))); !errors.Is(err, ErrInit) {
			t.Errorf("part %d: %v", n, err)
		}
	}
	r.expect("complete 32, complete 33")
}

func TestAPartFollowsTheDecidedPartsOfItsSegment(t *testing.T) {
	r := newPartsRig(t)
	r.put(audio, join(stereo, r.soundPart(32)))
	r.fellows, r.decided = [][]byte{monoInit}, true
	r.put(audio, r.soundPart(33), join(monoInit, r.soundPart(33)))
	r.expect("complete 32, short 33, complete 33")
}

func TestATrailingEncoderFinishesItsSegmentWithTheNextOnAir(t *testing.T) {
	for _, again := range [][]byte{nil, stereo} {
		r := newPartsRig(t)
		r.rivals.OnAir = stereo
		r.put(audio, join(stereo, r.soundPart(32)))
		r.rivals = store.RivalInits{OnAir: monoInit, Sites: [][]byte{monoInit, monoInit}}
		for n, want := range []error{nil, ErrInit, ErrInit} {
			if _, err := r.upload(audio, 100, join(again, r.soundPart(33+timeline.Slot(n)))); !errors.Is(err, want) {
				t.Errorf("part %d after %d bytes of init segment: %v", 33+n, len(again), err)
			}
		}
		r.expect("complete 32, complete 33")
	}
}

func TestATrailingEncoderFinishesItsSegmentAtAStoreThatHasRestarted(t *testing.T) {
	for _, run := range []string{"", "A"} {
		r := newPartsRig(t)
		r.run, r.rivals.OnAir = run, stereo
		r.put(audio, join(stereo, r.soundPart(32)))
		r.restart()
		r.rivals = store.RivalInits{OnAir: monoInit, Sites: [][]byte{monoInit, monoInit}}
		for n, want := range []error{nil, ErrInit} {
			r.fellows = [][][]byte{{stereo}, nil}[n]
			if _, err := r.upload(audio, 100, join(stereo, r.soundPart(33+timeline.Slot(n)))); !errors.Is(err, want) {
				t.Errorf("run %q, part %d: %v", run, 33+n, err)
			}
		}
		r.expect("complete 32, complete 33")
	}
}

func TestAFormatThatIsNewAfterARestartIsRefusedEachTime(t *testing.T) {
	r := newPartsRig(t)
	r.rivals.OnAir = stereo
	r.put(audio, join(stereo, r.soundPart(32)))
	r.restart()
	for range 2 {
		if _, err := r.upload(audio, 100, monoInit); !errors.Is(err, ErrInit) {
			t.Errorf("the answer is %v", err)
		}
	}
}

func TestAFormatThatASiteWasNotSendingIsRefusedAtOnce(t *testing.T) {
	r := newPartsRig(t)
	r.rivals.OnAir = stereo
	r.put(audio, join(stereo, r.soundPart(32)))
	if _, err := r.upload(audio, 100, monoInit); !errors.Is(err, ErrInit) {
		t.Errorf("the answer is %v", err)
	}
}
