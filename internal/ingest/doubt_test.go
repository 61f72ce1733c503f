package ingest

import (
	"errors"
	"testing"
	"time"
)

func TestMediaWithoutAnInitSegmentWaitsForAStartingStore(t *testing.T) {
	r := newRig(t, true)
	r.sureAt = r.now + 2*time.Second
	r.put(video, frames(960, 1019))
	if r.expect("complete 16"); r.now < r.sureAt || r.unclosed != 0 {
		t.Errorf("it was delivered %v early, with %d drafts open", r.sureAt-r.now, r.unclosed)
	}
}

func TestAStreamThatResumesWithoutItsInitSegmentLosesNothing(t *testing.T) {
	r := newRig(t, true)
	r.sureAt = r.now + 2*time.Second
	u := r.begin(video)
	defer u.Abort()
	for _, slot := range [][]byte{frames(960, 1019), frames(1019, 1079)} {
		r.expect("")
		if err := u.Write(slot); err != nil {
			t.Fatal(err)
		}
	}
	r.pass(3 * time.Second)
	r.expect("complete 16, complete 17")
}

func TestMediaUnderAnOldDisksInitSegmentIsNeverDelivered(t *testing.T) {
	for name, then := range map[string][]byte{"the store forgot": nil, "the encoder sent another": videoInit(60000, 640)} {
		r := newRig(t, true)
		r.sureAt = r.now + time.Second
		u := r.begin(video)
		if err := u.Write(frames(960, 1019)); err != nil {
			t.Fatal(err)
		}
		r.own[video] = then
		r.pass(2 * time.Second)
		if err := u.Write(frames(1019, 1079)); !errors.Is(err, ErrInit) {
			t.Errorf("%s, and the stream goes on: %v", name, err)
		}
		u.Abort()
		if r.expect("dropped 16: init"); r.unclosed != 0 {
			t.Errorf("%s, and a draft stays open", name)
		}
	}
}
