package sim

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/policy"
	"lockstep/test/openbug"
)

// Each run here looks, for a while, like one in which some media will never come. It does come, within the time
// that the promises allow. So a rule that gives such slots up sooner, to spare viewers a stall, fails these tests.

// unpublished counts the tracks' slots in [from, to) that are gaps or undecided.
func (ch *channel) unpublished(from, to timeline.Slot) (count int) {
	for track := range ch.Tracks {
		for n := from; n < to; n++ {
			f := ch.fate(track, n)
			if !f.chosen || f.value.IsGap() {
				count++
			}
		}
	}
	return count
}

// One site is down, the second's encoder is silent, and the third's restarts. The channel waits, and the slots that
// fell due meanwhile had no encoder on time, so media wins, however long after the third the second comes back.
func TestALoneSilentEncoderFillsInTheSlotsForWhichNoneWasOnTime(t *testing.T) {
	silences := map[string]func(*world) func(){
		"cut off": func(w *world) func() { return cut(&w.net[1][1]) },
		"paused":  func(w *world) func() { return w.sites[1].encoder.pause() },
	}
	for name, silence := range silences {
		for _, later := range []time.Duration{3 * time.Second, 4600 * ms, 30 * time.Second} {
			t.Run(fmt.Sprint(name, " for ", later, " longer"), func(t *testing.T) {
				t.Parallel()
				r := play(1, nil, func(w *world) {
					buildWaiting(w, 0, config.Habits{}, longWait)
					ch := w.channels[0]
					each(w.processesAt(0), (*process).kill)
					w.during(15*time.Second, nothing)
					from, speak := w.liveSlot(ch), silence(w)
					w.during(14*time.Second, w.sites[2].encoder.kill())
					to := w.liveSlot(ch) - ch.Slots(3)
					w.after(later, speak)
					live, _ := w.until(w.servesLive)
					w.runFor(later + 10*time.Second)
					t.Logf("live was back %v after the third encoder", live)
					if count := ch.unpublished(from, to); count > 0 {
						t.Errorf("%d of %d segments were not published", count, int(to-from)*len(ch.Tracks))
					}
				})
				if r.Violation != nil {
					t.Error(r.Violation)
				}
			})
		}
	}
}

// losePictures takes the next 200 ms of pictures from those sites' inputs.
func (w *world) losePictures(sites []*site) {
	w.after(200*ms, each(sites, func(s *site) func() { return add(&s.input.dropped[0], 1) }))
}

// holdUpFrames has the next 200 ms of those sites' inputs come 900 ms late, behind newer frames.
func (w *world) holdUpFrames(sites []*site) {
	w.after(200*ms, each(sites, func(s *site) func() { return add(&s.input.late, 900*ms) }))
}

func TestAPartThatASiteHasByTheDeadlineIsNoGapThoughLaterOnesCameFirst(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"its frames are late everywhere": func(w *world) { w.holdUpFrames(w.sites[:]) },
		"its frames are late at the only site that gets them": func(w *world) {
			w.losePictures(w.sites[:2])
			w.holdUpFrames(w.sites[2:])
		},
		"its only site comes back from a long partition": func(w *world) {
			heal := w.harm(2, true, true, 1, cut)
			w.during(14*time.Second, nothing)
			w.losePictures(w.sites[:2])
			w.after(1200*ms, heal)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const moments = 8 // of a segment, and of a part
			runsWithGaps := 0
			for moment := range time.Duration(moments) {
				r := play(1, nil, func(w *world) {
					buildChannels(w, 1, 4, 1)
					ch := w.channels[0]
					w.runFor(moment * 270 * ms)
					from := w.liveSlot(ch)
					fault(w)
					w.during(12*time.Second, nothing)
					runsWithGaps += min(ch.unpublished(from, w.liveSlot(ch)-ch.Slots(3)), 1)
				})
				if r.Violation != nil {
					t.Error(r.Violation)
				}
			}
			if runsWithGaps > 0 {
				t.Errorf("%d of %d runs had a gap", runsWithGaps, moments)
			}
		})
	}
}

// One site is down, the second's encoder hangs for good, and the third's restarts. If the channel waits, the slots for which
// none was on time hold live up only until they have left the window.
func TestAHungEncoderHoldsLiveUpForNoLongerThanAWindow(t *testing.T) {
	for _, away := range []time.Duration{7 * time.Second, 14 * time.Second, 40 * time.Second} {
		t.Run(away.String(), func(t *testing.T) {
			t.Parallel()
			r := play(1, nil, func(w *world) {
				buildWaiting(w, 0, config.Habits{}, longWait)
				each(w.processesAt(0), (*process).kill)
				w.during(15*time.Second, nothing)
				w.sites[1].encoder.pause()
				w.during(away, w.sites[2].encoder.kill())
				w.runFor(time.Duration(w.cluster.Window-2) * w.segment())
				bug := openbug.Expect(t, "hung-encoder-stalls-a-window", "after a window")
				if lag := w.worstLagIn(policy.Comeback); lag > w.segment() { // at first the third may yet send what it kept
					bug.Errorf("after a window, live trails by %v", lag)
				}
				if lag := w.worstLagIn(time.Minute); lag > w.segment() {
					t.Errorf("live still trails by %v", lag)
				}
			})
			if r.Violation != nil {
				t.Error(r.Violation)
			}
		})
	}
}
