package sim

import (
	"fmt"
	"testing"
	"time"

	"lockstep/test/openbug"
)

// For more, give TestSeeds a -first of PartSeeds or over.
func TestSeedsWithParts(t *testing.T) {
	for n := range uint64(60) {
		t.Run(fmt.Sprint(PartSeeds+n), func(t *testing.T) {
			t.Parallel()
			if r := Run(PartSeeds+n, nil); r.Violation != nil || r.Marks["parts"] == 0 {
				t.Errorf("violation: %v; reached %v", r.Violation, r.Marks)
			}
		})
	}
}

// A store that starts has a short copy of the part that is being made, and its peer hears so only parts later.
// Each used to leave that part's ballot to the other, which took over 4 s in half of these runs.
func TestAShortPartAtAMeetingHoldsUpNoShortWindow(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := play(seed, nil, func(w *world) {
				buildChannels(w, 1, 10, 1)
				w.net[1][2].delay, w.net[2][1].delay = 110*ms, 110*ms
				each(w.processesAt(0), (*process).kill)
				w.during(30*time.Second+time.Duration(seed)*53*ms, each(w.processesAt(1), (*process).kill))
				if took, _ := w.until(w.servesLive); took > 4*time.Second {
					t.Errorf("live came back after %v", took)
				}
			})
			if r.Violation != nil {
				t.Error(r.Violation)
			}
		})
	}
}

func TestAShortWindowOfPartsIsAgreedInTime(t *testing.T) {
	playSeeds(t, unmarked, 1001700107055, 1002100013551)
}

// A player holds three parts, so a part that is listed within two of its end comes in time.
func TestAPartThatEverySiteLostIsListedBeforePlayersRunDry(t *testing.T) {
	for _, dead := range []int{0, 1} {
		t.Run(fmt.Sprint(dead, " sites down"), func(t *testing.T) {
			t.Parallel()
			stall := openbug.Expect(t, "lost-part-stalls-players", "players ran dry")
			r := play(1, traceOf(1), func(w *world) {
				buildChannels(w, 6, 4, 1)
				if dead > 0 {
					killSite(w, 1)
					w.observe()
					w.runFor(15 * time.Second)
				}
				for range 8 { // at different moments of a part
					w.after(200*ms, each(w.sites[:], func(s *site) func() { return add(&s.input.dropped[0], 1) }))
					w.observe()
					lag := w.lagsIn(4070 * ms).worst()
					if lag > time.Second {
						stall.Errorf("players ran dry: a part was listed %v after its end", lag)
					}
					if lag > w.segment()*3/2+offerMargin {
						t.Errorf("a part was listed %v after its end, which is well past its deadline", lag)
					}
					if w.trailing() > time.Second {
						t.Errorf("past the part's deadline, playlists still trail by %v", w.trailing())
					}
				}
			})
			if r.Violation != nil || r.Marks["gap judged"] == 0 {
				t.Errorf("%d gaps; violation: %v", r.Marks["gap judged"], r.Violation)
			}
		})
	}
}
