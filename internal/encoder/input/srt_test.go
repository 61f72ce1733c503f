package input

import (
	"context"
	"lockstep/internal/plan/config"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	srt "github.com/datarhei/gosrt"
)

func TestASecondCallerTakesOverOnlyFromOneThatIsSilent(t *testing.T) {
	type offer struct {
		caller int
		bytes  string // "x" is passed over, and "!" turned away
		ms     time.Duration
	}
	var goesOn []offer
	for ms := time.Duration(1000); ms <= 5800; ms += 100 {
		goesOn = append(goesOn, offer{1, "", ms})
	}
	for name, offers := range map[string][]offer{
		"a restart":                              {{1, "a", 0}, {1, "b", 400}, {2, "x", 800}, {2, "c", 900}, {2, "d", 1000}},
		"a rival, and then a stall":              {{1, "a", 0}, {2, "x", 100}, {1, "b", 400}, {2, "!", 1000}, {1, "c", 1200}, {1, "d", 1300}},
		"a rival within a stall":                 slices.Concat([]offer{{1, "a", 0}, {2, "b", 600}, {1, "c", 800}, {2, "x", 900}}, goesOn, []offer{{2, "!", 5900}, {1, "d", 6000}}),
		"a replaced sender that wakes, and ends": {{1, "a", 0}, {2, "b", 600}, {1, "c", 1800}, {2, "x", 1900}, {1, "", 2200}, {2, "x", 2300}, {2, "d", 2700}},
		"a replaced sender that wakes twice":     {{1, "a", 0}, {2, "b", 600}, {1, "c", 800}, {1, "", 9000}, {2, "d", 9500}},
	} {
		var taken string
		f, start := newArbiter(func(p []byte) { taken += string(p) }), time.Unix(1000, 0)
		for _, o := range offers {
			if stays := f.offer(o.caller, []byte(o.bytes), start.Add(o.ms*time.Millisecond)); stays == (o.bytes == "!") {
				t.Errorf("in %s, at %d ms caller %d stays: %v", name, o.ms, o.caller, stays)
			}
		}
		if taken != "abcd" {
			t.Errorf("in %s, it took %q", name, taken)
		}
	}
}

// The rival calls in the first stall, and both then send every 100 ms.
func TestARivalStaysUntilTheOlderCallerHasSpokenForFiveSecondsInAll(t *testing.T) {
	for stallEvery, want := range map[int]int{60_000: 5800, 4000: 6700, 2000: 9400} {
		f, start, left := newArbiter(func([]byte) {}), time.Unix(1000, 0), 0
		for ms := 0; ms < 30_000 && left == 0; ms += 100 {
			now := start.Add(time.Duration(ms) * time.Millisecond)
			if (ms == 0 || ms%stallEvery >= 800) && !f.offer(1, nil, now) {
				t.Fatalf("the older caller is turned away at %d ms", ms)
			}
			if ms >= 600 && !f.offer(2, nil, now) {
				left = ms
			}
		}
		if left != want {
			t.Errorf("with a stall every %d ms, the rival is turned away at %d ms, want %d", stallEvery, left, want)
		}
	}
}

func TestACallThatTimesOutEndsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, start := newSocket(t.Context(), config.FeedAddress{}), time.Now()
		s.failed = func(error) {}
		_, err := s.dial(func(ctx context.Context) (srt.Conn, error) {
			takes, err := 3*time.Second, os.ErrDeadlineExceeded
			if time.Since(start) == 5*callEvery { // the only one that the sender takes
				takes, err = 720*time.Millisecond, nil
			}
			select {
			case <-time.After(takes):
				return &lossySRT{}, err
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
		if err != nil {
			t.Error(err)
		}
	})
}
