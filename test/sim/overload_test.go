package sim

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

// onBusyStores plays a story on the reference channels, with stores whose steady work takes that share of their processors.
func onBusyStores(t *testing.T, share float64, story func(*world)) {
	t.Parallel()
	r := play(0, nil, func(w *world) {
		buildChannels(w, referenceChannels, 0, 1)
		w.weight = 20
		w.fillProcessors(share)
		w.catchUp = time.Hour // lag is judged here
		w.runFor(10 * time.Second)
		story(w)
	})
	if r.Violation != nil {
		t.Error(r.Violation)
	}
}

func (w *world) worstLagIn(d time.Duration) time.Duration {
	end := w.now + d
	_, lag := w.until(func() bool { return w.now >= end })
	return lag
}

func loseASite(t testing.TB) func(*world) {
	return func(w *world) {
		each(w.processesAt(0), (*process).kill)
		if lag := w.worstLagIn(40 * time.Second); lag > 3*w.segment() {
			t.Errorf("with two sites left, live trailed by %v", lag)
		}
	}
}

func TestStoresThatAreHalfBusyStayOnTimeThroughTheLossOfASite(t *testing.T) {
	onBusyStores(t, 0.5, loseASite(t))
}

// The promise must not rest on how Go's scheduler shares out a processor.
func TestHalfBusyStoresStayOnTimeEvenIfVotesWaitBehindUploads(t *testing.T) {
	onBusyStores(t, 0.5, func(w *world) {
		w.oneLane = true
		loseASite(t)(w)
	})
}

func TestStoresWithLittleToSpareStayOnTimeThroughTheLossOfASite(t *testing.T) {
	onBusyStores(t, 0.8, loseASite(t))
}

func TestStoresWithLittleToSpareComeBackFromAPause(t *testing.T) {
	inTime := openbug.Expect(t, "busy-stores-come-back-late", "live came back after")
	onBusyStores(t, 0.7, func(w *world) {
		w.during(25*time.Second, faultNamed("pause every store").begin(w, 0))
		if took, _ := w.until(func() bool { return w.trailing() < 3*w.segment() }); took > time.Minute {
			t.Errorf("live is still late after %v", took)
		} else if took > grace {
			inTime.Errorf("live came back after %v", took)
		}
	})
}

func TestStoresPastTheirLimitKeepDecidingAndTheHigherPriorityOnTime(t *testing.T) {
	t.Parallel()
	const overloadedFor = 24 * time.Second
	favourAThird := func(_ *world, c *config.Cluster) {
		for _, ch := range c.Channels[2*referenceChannels/3:] {
			ch.Priority = 1
		}
	}
	r := play(0, nil, func(w *world) {
		buildChannels(w, referenceChannels, 0, 1, favourAThird)
		w.weight = 20
		w.fillProcessors(1.3)
		w.catchUp = time.Hour // lag is judged here
		decided := func() int64 { return w.stores[0].core.Status(w.stores[0].instant()).Counters.Media }
		before, worst := decided(), map[*channel]time.Duration{}
		for end := w.now + overloadedFor; w.now < end; w.runFor(20 * ms) {
			for _, ch := range w.channels {
				worst[ch] = max(worst[ch], w.lagOf(ch))
			}
		}
		for _, ch := range w.channels {
			t.Logf("%s of priority %d trailed by %v", ch.Name, ch.Priority, worst[ch])
			if ch.Priority > 0 && worst[ch] > 3*w.segment() {
				t.Fail()
			}
		}
		atTheLimit := float64(referenceChannels*len(w.channels[0].Tracks)) * overloadedFor.Seconds() / w.segment().Seconds() / 1.3
		share := float64(decided()-before) / atTheLimit
		w.weight /= 2
		took, _ := w.until(func() bool { return w.trailing() < 3*w.segment() })
		t.Logf("they decided %.2f times as much as at their limit, and were on time %v after the load fell", share, took)
		if share < 0.9 || took > 10*time.Second {
			t.Fail()
		}
	})
	if r.Violation != nil {
		t.Error(r.Violation)
	}
}

// The backlog has what live leaves of one link. It may take a quarter longer than that allows, and the time that live has to come back.
func TestStartOverComesBackInTimeAfterALongPause(t *testing.T) {
	const liveShare = 0.5 // of the published bitrate, in the backlog's direction
	for _, pause := range []time.Duration{30 * time.Second, time.Minute} {
		t.Run(pause.String(), func(t *testing.T) {
			t.Parallel()
			onReference(t, 0, func(t *testing.T, w *world) {
				each(w.processesAt(0), (*process).kill)
				w.during(pause, each(w.processesAt(1), (*process).kill))
				took, _ := w.until(func() bool { return w.servesLive() && w.filledIn() })
				crossing := time.Duration(float64(pause) / (referenceSpare - liveShare))
				t.Logf("start= came back after %v, and the backlog needs %v to cross", took, crossing)
				if took > crossing*5/4+grace {
					t.Fail()
				}
			})
		})
	}
}

// It sets the focus, and so must not run in parallel.
func TestSyntheticEncodersThatStallTogetherLoseNoSlot(t *testing.T) {
	defer func(was string) { focus = was }(focus)
	focus = "encoders stall while they owe"
	for _, seed := range []uint64{9400001034, 9400001806} {
		v := Run(seed, nil).Violation
		if v != nil {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
}

// Stores suspect a punctual peer sooner than others, and an overload may begin at any moment of a slot.
func TestOverloadIsNotTakenForDeath(t *testing.T) {
	for name, calmFor := range map[string]time.Duration{"from the start": 0, "in mid-slot": 11 * time.Second, "as a slot ends": 12 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := play(0, nil, func(w *world) {
				buildChannels(w, referenceChannels, 0, 1)
				w.weight = 20
				w.fillProcessors(1.3)
				overloaded := w.weight
				w.weight, w.catchUp = overloaded/10, time.Hour // lag is not judged
				if calmFor == 0 {
					w.during(time.Second, faultNamed("kill every store").begin(w, 0))
				}
				w.runFor(calmFor)
				w.weight = overloaded
				w.runFor(20 * time.Second)
				w.weight /= 4
				w.until(func() bool { return w.trailing() < 3*w.segment() })
				for _, s := range w.stores {
					counted := s.core.Status(s.instant()).Counters
					if t.Logf("%s: %+v", s.name, counted); counted.Gaps > 0 {
						t.Errorf("%s decided %d gaps", s.name, counted.Gaps)
					}
				}
			})
			if r.Violation != nil {
				t.Error(r.Violation)
			}
		})
	}
}

// The slowest store reads its peers' "no copy" while a stale progress report has set its time back. It sets the focus, and so must not run in parallel.
func TestAStoreThatWasStarvedDoesNotPutOffTheOnlyCopy(t *testing.T) {
	defer func(was string) { focus = was }(focus)
	focus = "every store is slow, and the slowest has the only copies"
	for _, seed := range []uint64{500750001250, 500750001321, 500750001331, 500750001350, 500750001597, 500750001896} {
		if v := Run(seed, nil).Violation; v != nil {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
}
