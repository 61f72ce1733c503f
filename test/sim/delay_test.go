package sim

import (
	"flag"
	"fmt"
	"io"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/store/policy"
)

var delaySeeds = flag.Uint64("delay-seeds", 72, "how many seeds TestDelayAloneMakesNoGap runs")

// delays hold up every site's copies at once, and lose none.
var delays = []struct {
	name  string
	wait  time.Duration // that the channel must choose
	begin func(*world) (end func())
}{
	{"encoders are paused", longWait, func(w *world) func() {
		return each(w.sites[:], func(s *site) func() { return w.endingUnevenly(s.encoder.pause()) })
	}},
	{"encoders are cut off", longWait, func(w *world) func() {
		return each(w.sites[:], func(s *site) func() { return w.endingUnevenly(cut(&w.net[s.index][s.index])) })
	}},
	{"stores are paused", 0, func(w *world) func() { return each(w.stores, (*storeNode).pause) }},
	{"syncs are slow", 0, func(w *world) func() {
		slower := w.dice.between(time.Second, 9*time.Second)
		return each(w.stores, func(s *storeNode) func() {
			return together(add(&s.disk.slowVotes, slower), add(&s.disk.slowMedia, slower))
		})
	}},
}

func (w *world) endingUnevenly(end func()) func() {
	return func() { w.after(w.dice.between(0, time.Second), end) }
}

// One, two or three sites are fed, by encoders that keep what they could not send. Some make no progress reports.
// A delay that is the stores' own makes no gap even by default.
func TestDelayAloneMakesNoGap(t *testing.T) {
	for seed := *first; seed < *first+*delaySeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if slowAlone := playDelay(t, seed, 1); slowAlone {
				playDelay(t, seed, 2)
			}
		})
	}
}

// Every clock slews, one site is fed, and all stores are paused.
func TestClocksThatDriftThroughAPauseMakeNoGap(t *testing.T) {
	for _, seed := range []uint64{64, 341, 456, 560} {
		playDelay(t, seed, 1)
	}
}

// playDelay feeds at least so many sites. It reports whether the only fed site ended up as the only slow one.
func playDelay(t *testing.T, seed uint64, leastFed int) (slowAlone bool) {
	r := play(seed, traceIf(t, seed == *replay), func(w *world) {
		habits := config.Habits{NoProgressReports: w.dice.chance(0.7), Whole: w.dice.chance(0.5)}
		fed, parts := max(leastFed, 1+w.dice.IntN(3)), pick[int64](w.dice, 0, 0, 2)
		delay, length := delays[w.dice.IntN(len(delays))], w.dice.skewed(3*time.Second, 100*time.Second)
		defer t.Logf("%s for %v; %d sites are fed; %d parts; %+v", delay.name, length, fed, parts, habits)
		buildWaiting(w, parts, habits, delay.wait)
		each(w.sites[fed:], func(s *site) func() { return s.encoder.kill() })
		w.during(w.dice.between(15*time.Second, 17*time.Second), nothing)
		ch := w.channels[0]
		from := w.liveSlot(ch) - ch.Slots(2)
		w.during(length, delay.begin(w))
		over, to := w.liveSlot(ch)+ch.Slots(5), w.liveSlot(ch)+ch.Slots(8) // the last slow sync may take 9 s more
		w.during(40*time.Second, nothing)

		// If the other two had no slow sync for that long, they were a healthy pair, and promise 5 demands the gap.
		slowAlone = fed == 1 && w.storeAt(0).slowUntil > max(w.storeAt(1).slowUntil, w.storeAt(2).slowUntil)+policy.Comeback
		if count := ch.unpublished(from, over); count > 0 && !slowAlone {
			t.Errorf("%d of %d slots were not published", count, int(over-from)*len(ch.Tracks))
		}
		if count := ch.unpublished(over, to); count > 0 {
			t.Errorf("%d slots were lost after the delay was over", count)
		}
	})
	if r.Violation != nil {
		t.Error(r.Violation)
	}
	return slowAlone
}

// Waiting for silent encoders must cost no more than the time in which none is on time.
func TestAwaitedEncodersHoldLiveUpOnlyWhileNoneIsOnTime(t *testing.T) {
	loseInput := func(s *site) func() { return together(add(&s.input.dropped[0], 1), add(&s.input.dropped[1], 1)) }
	for name, fault := range map[string]func(*world){
		"the source comes back": func(w *world) {
			w.during(40*time.Second, each(w.sites[:], loseInput))
			w.during(grace+w.segment(), nothing)
		},
		"one hangs, and the others have a drop-out": func(w *world) {
			w.sites[2].encoder.pause()
			w.losePictures(w.sites[:2])
			w.observe()
		},
	} {
		for _, whole := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "; whole segments: ", whole), func(t *testing.T) {
				t.Parallel()
				r := play(1, nil, func(w *world) {
					buildWaiting(w, 0, config.Habits{NoProgressReports: true, Whole: whole}, longWait)
					fault(w)
					if lag := w.worstLagIn(20 * time.Second); lag > 3*w.segment() {
						t.Errorf("live trails by %v", lag)
					}
				})
				if r.Violation != nil {
					t.Error(r.Violation)
				}
			})
		}
	}
}

func TestASilentSourceBehindOutsideEncodersIsListedAsGapsOnTimeOrAfterTheWait(t *testing.T) {
	for _, wait := range []time.Duration{0, time.Minute} {
		r := play(1, nil, func(w *world) {
			buildWaiting(w, 0, config.Habits{NoProgressReports: true, Whole: true}, wait)
			w.catchUp = time.Hour // lag is judged here
			each(w.sites[:], dropInput)
			w.observe()
			if lag := w.worstLagIn(wait + 100*time.Second); lag < wait || lag > wait+3*w.segment() {
				t.Errorf("with a wait of %v, live trails by %v", wait, lag)
			}
		})
		if r.Violation != nil {
			t.Error(r.Violation)
		}
	}
}

// buildWaiting builds one channel, with that wait_for_encoder.
func buildWaiting(w *world, parts int64, habits config.Habits, wait time.Duration) {
	buildChannels(w, 1, parts, 1, func(_ *world, c *config.Cluster) {
		c.Channels[0].WaitForEncoder = wait
		for i := range c.Sites {
			c.Sites[i].Encoders[0].Habits = habits
		}
	})
}

func traceIf(t *testing.T, wanted bool) io.Writer {
	if !wanted {
		return nil
	}
	return t.Output()
}
