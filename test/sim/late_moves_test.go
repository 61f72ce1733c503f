package sim

import (
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/control/mend"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

var lateMoveSeeds = flag.Uint64("late-move-seeds", 16, "how many seeds move channels off a starved store while a site is away, from -first on")

// moveOffAStarvedStore plays a move that has no notice. In every other seed no gap is allowed, though at times only the starved
// store's site has the input. In the rest, other faults strike as the move is committed.
func moveOffAStarvedStore(w *world, amongFaults bool) (moves int) {
	m := w.startMending()
	w.unlucky = w.anySite()
	away, third := (w.unlucky+1)%outcome.Sites, (w.unlucky+2)%outcome.Sites
	if w.dice.chance(0.5) {
		away, third = third, away
	}
	s := m.storeAt(w.unlucky)
	m.runFor(mend.FailedAfter / 2)
	worked := s.worked
	m.runFor(mend.FailedAfter / 2)
	timesToFill := int(mend.FailedAfter / 2 / (s.worked - worked))
	rejoin := m.harm(int(away), true, true, 1, cut)
	m.during(m.dice.between(4*time.Second, 6*time.Second), nothing)
	if !amongFaults {
		defer m.demandMedia()()
		defer m.dropOuts(third)()
	}
	feed := s.starve(timesToFill * (2 + m.dice.IntN(3)) / 2)
	for end := m.now + 8*time.Second; len(m.made) == 0 && m.now < end; {
		m.runFor(100 * ms)
	}
	if !amongFaults {
		m.during(m.dice.between(0, 6*time.Second), feed)
		m.during(10*time.Second, rejoin)
		return len(m.made)
	}
	m.runFor(m.dice.between(0, 1500*ms))
	if m.dice.chance(0.5) {
		m.after(m.dice.between(0, time.Second), rejoin)
	} else {
		m.faults = append(m.faults, &activeFault{fault{name: "a site is away"}, away, rejoin})
	}
	m.faults = append(m.faults, &activeFault{fault{name: "a store is starved"}, w.unlucky, feed})
	w.unlucky = pick(m.dice, w.unlucky, third)
	m.round([]fault{faultNamed(pick(m.dice, mendingTroubles...)), faultNamed(pick(m.dice, mendingTroubles...))})
	return len(m.made)
}

func TestAMoveOffAStarvedStoreKeepsEveryPromise(t *testing.T) {
	twoChannels := func(_ *world, c *config.Cluster) { c.Channels = c.Channels[:min(len(c.Channels), 2)] }
	var moved atomic.Uint64
	t.Run("seeds", func(t *testing.T) {
		for seed := *first; seed < *first+*lateMoveSeeds; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				r := play(seed, traceOf(seed), func(w *world) {
					w.perform(scene{"a starved store is left while a site is away", []setting{dutiful, spareGroups, twoChannels}, func(w *world) {
						moved.Add(uint64(min(1, moveOffAStarvedStore(w, seed%2 == 1))))
					}}, w.drawCluster())
				})
				if r.Violation != nil {
					t.Error(r.Violation)
				}
			})
		}
	})
	if t.Logf("channels moved in %d runs", moved.Load()); moved.Load() < *lateMoveSeeds/3 {
		t.Errorf("that is too few of %d", *lateMoveSeeds)
	}
}

// All that the other two sites send to one site waits in a queue. Its store then hears of every slot late, though those two decide them on time.
func TestAStoreBehindAQueueMovesNoChannelOffItsPeers(t *testing.T) {
	for _, queue := range []time.Duration{1300 * ms, 3 * time.Second} {
		t.Run(queue.String(), func(t *testing.T) {
			t.Parallel()
			r := play(0, nil, func(w *world) {
				buildChannels(w, 4, 0, 1, func(_ *world, c *config.Cluster) {
					for site := range outcome.Site(2) {
						name := fmt.Sprint("spare", site)
						c.Sites[site].Stores = append(c.Sites[site].Stores, config.Store{Name: name, Address: name + ":1", Site: site})
					}
				})
				m := w.startMending()
				w.runFor(2 * mend.FailedAfter)
				w.net[0][2].delay += queue
				w.net[1][2].delay += queue
				if w.runFor(15 * time.Second); len(m.made) > 0 {
					t.Errorf("there are %d moves, and the first is %+v", len(m.made), m.made[0])
				}
			})
			if r.Violation != nil {
				t.Error(r.Violation)
			}
		})
	}
}
