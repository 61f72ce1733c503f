package gateway

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

const frame = time.Second / 30

// steadied sends pictures with two B-frames between the others, across the timestamps' wrap. It returns when each is then shown, since the first.
func steadied(t *testing.T, times []time.Duration) []time.Duration {
	t.Helper()
	const start = timeline.PTSWrap - 5*timeline.PTSRate
	stamp := func(i int) timeline.PTS {
		return (start + timeline.PTSOf(times[max(i, 0)]+time.Duration(min(i, 0))*frame)) % timeline.PTSWrap
	}
	order := []int{0}
	for i := 3; i < len(times); i += 3 {
		order = append(order, i, i-2, i-1)
	}
	shown, given := make([]time.Duration, len(order)), 0
	s := steadier{rate: timeline.NewRatio(30, 1), give: func(u mpegts.Unit) {
		if len(u.Data) != given || mpegts.Between(u.DTS, u.PTS) < 0 {
			t.Fatalf("picture %d comes as number %d, decoded at %d and shown at %d", len(u.Data), given, u.DTS, u.PTS)
		}
		shown[order[given]] = mpegts.Between(stamp(0), u.PTS)
		given++
	}}
	for decoded, i := range order {
		s.take(mpegts.Unit{Timed: true, PTS: stamp(i), DTS: stamp(decoded - 1), Data: make([]byte, decoded)})
		if decoded-given > 3 {
			t.Fatalf("it holds %d pictures", decoded-given)
		}
	}
	s.flush()
	for i, at := range shown {
		if i > 0 && at <= shown[i-1] || (at-times[i]+times[0]).Abs() >= frame || (at-at.Round(frame)).Abs() > time.Millisecond {
			t.Fatalf("picture %d of %v is shown at %v, after one at %v", i, times[i]-times[0], at, shown[max(i-1, 0)])
		}
	}
	return shown
}

func sentEvery(step, jitter time.Duration, random *rand.Rand) (times []time.Duration) {
	for i := range time.Duration(3001) {
		times = append(times, time.Second+i*step+time.Duration(random.Int64N(int64(2*jitter+1)))-jitter)
	}
	return times
}

// unevenSteps counts the pictures that do not take the frame after the one before.
func unevenSteps(shown []time.Duration) (count int) {
	for i := range shown[1:] {
		if (shown[i+1] - shown[i]).Round(frame) != frame {
			count++
		}
	}
	return count
}

func TestJitterRepeatsNoPicture(t *testing.T) {
	for seed := range uint64(20) {
		if uneven := unevenSteps(steadied(t, sentEvery(frame, 11*time.Millisecond, rand.New(rand.NewPCG(seed, 1))))); uneven > 0 {
			t.Errorf("with seed %d, %d steps are uneven", seed, uneven)
		}
	}
}

func TestADriftingSenderSlipsOnlyAsOftenAsItMust(t *testing.T) {
	for _, step := range []time.Duration{frame * 1001 / 1000, frame * 999 / 1000} {
		if uneven := unevenSteps(steadied(t, sentEvery(step, 11*time.Millisecond, rand.New(rand.NewPCG(1, 2))))); uneven != 3 {
			t.Errorf("with a picture every %v, %d steps are uneven, want 3", step, uneven)
		}
	}
}

func TestPicturesAtAnyRateKeepTheirOrderAndTheirTimes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 3))
	for _, rate := range []time.Duration{5, 24, 25, 50, 60, 120} {
		times := sentEvery(time.Second/rate, time.Millisecond, random)
		steadied(t, slices.DeleteFunc(times, func(time.Duration) bool { return random.IntN(50) == 0 }))
	}
}
