package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
)

// crawl lets time pass in which a's bytes come at that rate, and no fetch ends.
func (r *trio) crawl(d time.Duration, rate int64) {
	const report = 10 * TickEvery
	for range d / report {
		for _, h := range r.hosts[1:] {
			h.stalled = true
			h.Arrived("a", rate*int64(report)/int64(time.Second), r.now)
		}
		r.run(report)
	}
}

func (r *trio) finishFetches() {
	for _, h := range r.hosts[1:] {
		h.stalled = false
		for _, f := range h.fetched {
			h.finishFetch(f)
		}
	}
	r.run(time.Second / 2)
}

func TestAnOnlyCopyThatIsCrossingHasAllTheTimeThatTheEdgeAllows(t *testing.T) {
	const fast, trickle = 2 * policy.MinRate, policy.MinRate / 8
	for name, c := range map[string]struct {
		rate  int64
		takes time.Duration
		want  string
	}{
		"slow":     {fast, 4800 * time.Millisecond, "media"},
		"too slow": {fast, 5400 * time.Millisecond, "gap"},
		"trickle":  {trickle, 3400 * time.Millisecond, "gap"},
	} {
		r := newTrio(t)
		r.supply(100, 105, 1, r.hosts...)
		r.crawl(r.ch.Duration(), 0)
		r.deliver(105, "x", "", "")
		r.crawl(c.takes, c.rate)
		if c.want == "media" {
			r.finishFetches()
		}
		if got := r.stateOf(105); got != c.want {
			t.Errorf("%s: the slot is %s; want %s", name, got, c.want)
		}
	}
}

func TestWhatOneSiteKeptThroughAnOutageIsNotGivenUpWhileItCrosses(t *testing.T) {
	r := afterOneSlot(t)
	all := r.hosts
	r.hosts = all[:1]
	r.supply(101, 111, 1, all[0])
	r.hosts = all
	for _, h := range all[1:] {
		h.mustOpen()
	}
	r.crawl(5*outcome.PauseSlots*r.ch.Duration(), 2*policy.MinRate)
	r.finishFetches()
	r.run(5 * time.Second)
	all[0].expectMedia(101, 111)
}

func TestASlowSiteThatComesBackHoldsNoHealthyPairUp(t *testing.T) {
	r := newTrio(t)
	r.supply(100, 105, 1, r.hosts...)
	all, a := r.hosts, r.hosts[0]
	r.hosts = all[1:]
	r.crawl(r.ch.Duration(), 0)
	r.run(r.ch.Duration())
	r.hosts = all
	a.mustOpen()
	a.complete(r.ch, 105, 1)
	for _, h := range all[1:] {
		h.stalled = true
	}
	r.crawl(r.ch.Start(106).Add(outcome.PauseSlots*r.ch.Duration()).Sub(r.now.Wall), 2*policy.MinRate)
	if got := r.stateOf(105); got != "gap" {
		t.Errorf("three segments after its end, the slot is %s", got)
	}
}

// A store that is short of processors is slow to start, and its encoder slow to reach it again.
func TestAnOnlyCopyThatComesWithinThreeSegmentsFromARestartedStoreIsPublished(t *testing.T) {
	r := newTrio(t)
	r.supply(100, 105, 1, r.hosts...)
	all, a := r.hosts, r.hosts[0]
	r.deliver(105)
	r.run(time.Second / 2)
	r.hosts = all[1:]
	r.run(4 * time.Second)
	r.hosts = all
	a.mustOpen()
	a.complete(r.ch, 105, 1)
	if r.run(time.Second); r.stateOf(105) != "media" {
		t.Errorf("the slot is %s", r.stateOf(105))
	}
}

// Publishing need not be back until 5 s after the stores meet.
func TestAnOnlyCopyThatIsResentSoonAfterAnOutageOfAllStoresIsPublished(t *testing.T) {
	r := afterOneSlot(t)
	a := r.hosts[0]
	r.restartAllAfter(9 * time.Second)
	resend := func(d time.Duration) {
		for end := r.now.Mono + d; r.now.Mono < end; r.run(StateEvery) {
			now := r.now.Wall.Sub(r.ch.Epoch)
			a.State(r.ch, ProgressReport{Now: now, Pending: [][]Slots{{{From: 101, To: 110}}}}, r.now)
			for _, h := range r.hosts[1:] {
				h.State(r.ch, ProgressReport{Now: now}, r.now)
			}
		}
	}
	resend(3200 * time.Millisecond)
	a.complete(r.ch, 103, 1)
	resend(1600 * time.Millisecond)
	if r.stateOf(103) != "media" {
		t.Errorf("the slot that came is %s", r.stateOf(103))
	}
	if got := r.stateOf(104); got != "gap" {
		t.Errorf("the slot that never came is %s", got)
	}
}

func TestEncodersThatAreSlowToReachTheirRestartedStoresLoseNothing(t *testing.T) {
	r := afterOneSlot(t)
	r.restartAllAfter(9 * time.Second)
	r.run(3200 * time.Millisecond)
	for _, h := range r.hosts {
		h.complete(r.ch, 103, 1)
	}
	r.run(time.Second)
	if came, never := r.stateOf(103), r.stateOf(102); came != "media" || never != "gap" {
		t.Errorf("the slot that came is %s, and the one that never came is %s", came, never)
	}
}

func TestASiteThatComesBackAtTheLastMomentHoldsNoGapUp(t *testing.T) {
	for away := 3 * time.Second; away < 5500*time.Millisecond; away += 10 * TickEvery {
		r := newTrio(t)
		r.supply(100, 105, 1, r.hosts...)
		all, a := r.hosts, r.hosts[0]
		r.deliver(105)
		r.run(time.Second / 2)
		r.hosts = all[1:]
		r.run(away - time.Second/2)
		r.hosts, all[1].stalled, all[2].stalled = all, true, true
		a.mustOpen()
		a.complete(r.ch, 105, 1)
		r.run(5500*time.Millisecond - away)
		if got := all[1].Slots(r.ch, 105, 106)[0].Tracks[0].State; got != "gap" {
			t.Errorf("its site is back after %v with bytes that never cross, and after 5.5 s the slot is %s", away, got)
		}
	}
}

func TestAnEncoderThatIsSlowToReachItsRestartedStoreIsNotPassedOver(t *testing.T) {
	r := afterOneSlot(t)
	r.restartAllAfter(9 * time.Second)
	for end := r.now.Mono + 3*time.Second; r.now.Mono < end; r.run(StateEvery) {
		for _, h := range r.hosts[1:] {
			h.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
		}
	}
	for n := timeline.Slot(101); n < 106; n++ {
		r.hosts[0].complete(r.ch, n, 1)
	}
	r.run(time.Second)
	r.hosts[1].expectMedia(101, 106)
}
