package ingest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
)

func TestAReconnectAtAnyByteLosesNothing(t *testing.T) {
	samples := reordered(960, 1019)
	first, second := fragment(samples[:20]), fragment(samples[20:40])
	for at := range len(second) {
		r := newNamedRig(t)
		broken := r.begin(video) // the store has not noticed that it is broken
		if err := broken.Write(join(goodInit, first, second[:at])); err != nil {
			t.Fatal(err)
		}
		r.put(video, join(goodInit, fragments(samples[20:], 9)))
		broken.Abort()
		r.expect("complete 16")
		if r.expectShown(video, 960, 1019, 0); r.unclosed != 0 {
			t.Fatal("a draft stays open")
		}
	}
}

func TestRequestsJoinInAnyOrderWithRepeatsAndBreaks(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		track, samples, from, to := video, reordered(960, 1139), int64(960), int64(1139)
		if rapid.Bool().Draw(rt, "sound") {
			track, samples, from, to = audio, sound(1497, 1785), 1500, 1782
		}
		requests := slices.Collect(slices.Chunk(samples, rapid.IntRange(10, 100).Draw(rt, "frames")))
		r := newNamedRig(t)
		for _, some := range rapid.Permutation(requests).Draw(rt, "order") {
			body := fragments(some, rapid.IntRange(1, 100).Draw(rt, "chunk"))
			if rapid.Bool().Draw(rt, "breaks") {
				_, _ = r.upload(track, 50, body[:rapid.IntRange(0, len(body)).Draw(rt, "at")])
			}
			r.put(track, body)
		}
		r.expectShown(track, from, to, 0)
		if r.pass(20 * time.Second); r.unclosed != 0 || len(r.tracks[track].parked) != 0 {
			t.Fatal("something is kept for ever")
		}
	})
}

func TestTwoEncodersFramesAreNeverMixed(t *testing.T) {
	ours := pictures(960, 1019)
	theirs := changed(ours, func(_ int, s *cmaf.Sample) { s.Data = append([]byte("F"), s.Data[1:]...) })
	r := newRig(t, true)
	r.put(video, fragment(ours[:30]))
	if _, err := r.upload(video, 100, fragment(theirs[29:])); !errors.Is(err, ErrUnjoined) {
		t.Errorf("the answer to other bytes is %v", err)
	}
	r.expect("")
	r.put(video, fragment(ours[29:]))
	r.expectShown(video, 960, 1019, 0)

	r = newRig(t, true)
	r.put(video, fragment(theirs[:30]), fragment(ours))
	r.expectShown(video, 960, 1019, 0)
}

func TestASlotWhoseRestNeverComesIsShort(t *testing.T) {
	r := newRig(t, true)
	if note, err := r.upload(video, 100, frames(960, 990)); err != nil || note != "slot 16: short so far, 30 of 59 frames" {
		t.Fatal(note, err)
	}
	r.expect("")
	r.pass(10 * time.Second)
	r.expect("short 16")
}

func TestASkippedFrameIsToldBeforeItsSlotIsOver(t *testing.T) {
	r := newRig(t, true)
	r.put(video, frames(960, 1019))
	r.put(video, join(frames(1019, 1030), frames(1031, 1040), frames(1040, 1050)))
	if !slices.Equal(r.incomplete, []timeline.Slot{17}) {
		t.Fatal(r.incomplete)
	}
}

func TestFillerIncompletesEverySlotThatItReachesInto(t *testing.T) {
	r := newRig(t, true)
	r.put(audio, fragment(sound(1500, 1597)), join(slat, fragments(sound(1597, 1691), 1)), join(styp, fragment(sound(1691, 1900))))
	if r.shown(); len(r.saved) != 2 || r.saved[0].Slot != 16 || r.saved[1].Slot != 19 {
		t.Error(r.events)
	}
}
