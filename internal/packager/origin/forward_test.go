package origin_test

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
)

const ms = time.Millisecond

func TestNothingThatDependsOnTheEdgeComesFromAStaleView(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, 0)
		r.pass(ms)
		start := "?start=" + r.timeOf(r.edge-50)
		var calls []*call
		for _, target := range []string{
			playlist, reload(r.edge), reload(r.edge + 3), master, mpd, playlist + start, mpd + start,
			playlist + start + "&end=" + r.timeOf(r.edge+3), r.segmentPath(r.edge + 3),
		} {
			calls = append(calls, r.get(target).held())
		}
		if r.asks.Load() == 0 {
			r.Fatal("the stores were not asked")
		}
		r.publish(1, -time.Second) // newer, but another region may still be ahead
		for _, c := range calls {
			c.held()
		}
		r.publish(2, 0)
		r.pass(30 * ms)
		for _, c := range calls {
			c.is(200)
		}
		calls[0].endsAt(r.edge)
		calls[1].endsAt(r.edge)
		equal(t, "requests held", r.origin.Stats.Held.Load(), 0)
	})
}

func TestALeaseNeedsNoQuestion(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, time.Second)
		r.pass(time.Second)
		r.send(playlist).endsAt(r.edge)
		r.pass(1)
		r.send(playlist).held()
	})
}

func TestOnlyAReloadThatWaitsForItsSlotIsNoPoll(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, -1)
		r.send(reload(r.edge + 1)).held()
		equal(t, "questions", r.asks.Load(), 1)
		equal(t, "polls", r.polls.Load(), 0)
		r.send(reload(r.edge)).held()
		r.send(playlist).held()
		equal(t, "polls", r.polls.Load(), 2)
	})
}

func TestACutOffRegionFailsAfterTwoSegments(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, -1)
		c := r.send(playlist)
		r.pass(3990 * ms)
		c.held()
		if r.asks.Load() < 4 {
			r.Errorf("a lost question must be asked again, but there were %d", r.asks.Load())
		}
		r.pass(20 * ms)
		equal(t, "Cache-Control", c.is(503).CacheControl, "no-store, max-age=0")
		r.get(r.segmentPath(r.edge)).is(200) // what is decided needs no confirming

		c = r.send(playlist)
		r.pass(510 * ms)
		c.is(503) // later viewers are sent on quickly

		r.publish(0, -time.Second) // a sign of life restores its patience
		c = r.send(playlist)
		r.pass(3 * time.Second)
		r.publish(4, 0)
		c.endsAt(r.edge)
	})
}

// An edge that trails gets no leases, and its questions come up to a second apart.
func TestAReloadThatOutwaitsALateSlotCastsNoDoubtOnARegionThatIsAnswered(t *testing.T) {
	for answered, want := range map[bool]int{true: 200, false: 503} {
		simulate(t, func(r *rig) {
			r.publish(0, time.Second)
			waiting := r.send(reload(r.edge + 1)).held()
			if r.pass(5900 * ms); answered {
				r.publish(0, -100*ms)
			}
			r.pass(110 * ms)
			waiting.is(503)
			next := r.send(playlist)
			r.pass(900 * ms)
			r.publish(0, 100*ms)
			r.pass(30 * ms)
			next.is(want)
		})
	}
}

func TestBlockingReload(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, time.Hour)
		edge := r.edge
		r.send(reload(edge - 5)).endsAt(edge)
		r.send(reload(edge + 3)).is(400)
		next, afterNext := r.send(reload(edge+1)).held(), r.send(reload(edge+2)+"&_HLS_part=0").held()
		r.pass(2 * time.Second)
		r.publish(1, time.Hour)
		next.endsAt(edge + 1)
		afterNext.held()
		r.pass(4010 * ms)
		afterNext.is(503) // after three target durations
	})
}

func TestManyHeldReloadsCostOneRendering(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, time.Second)
		calls := make([]*call, 1000)
		for i := range calls {
			calls[i] = r.send(reload(r.edge + 1))
		}
		r.publish(1, 0)
		for _, c := range calls {
			c.endsAt(r.edge)
		}
		equal(t, "renderings", r.origin.Stats.Rendered.Load(), 1)
	})
}

func TestAnAnswerThatACacheSharesIsFreshUntilItsPeriodEnds(t *testing.T) {
	shared := func(r *web.Request) { r.SharedFor = time.Second }
	simulate(t, func(r *rig) {
		r.publish(0, time.Second)
		r.send(playlist, shared).endsAt(r.edge)
		r.pass(ms)
		c := r.send(playlist, shared).held()
		asked := r.asks.Load()
		r.pass(1010 * ms)
		if c.held(); r.asks.Load() == asked {
			r.Fatal("without leases, only a question at the period's end can cover it")
		}
		r.publish(1, 0)
		c.endsAt(r.edge)
		equal(t, "Cache-Control", c.is(200).CacheControl, "no-cache, max-age=0, must-revalidate, stale-if-error=0")
	})
}

func TestCachesMayKeepOnlyWhatCannotSendAViewerBack(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, 2*time.Second)
		for target, want := range map[string]string{
			playlist: "no-cache, max-age=0, must-revalidate, stale-if-error=0", mpd: "no-cache, max-age=0, must-revalidate, stale-if-error=0", playlist + "?start=" + r.timeOf(r.edge): "no-cache, max-age=0, must-revalidate, stale-if-error=0",
			reload(r.edge): "public, max-age=1, must-revalidate, stale-if-error=0",
			master:         "public, max-age=1, must-revalidate, stale-if-error=0",
		} {
			equal(t, target, r.get(target).is(200).CacheControl, want)
		}
		r.pass(800 * ms)
		equal(t, "near the lease's end", r.get(reload(r.edge)).is(200).CacheControl, "no-cache, max-age=0, must-revalidate, stale-if-error=0")
	})
}

// Regions learn of slots late and at random, and confirm their freshness late too. Viewers hop.
func TestAViewerWhoHopsRegionsOnlyMovesForward(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ch := newChannel()
		regions := []*rig{newRig(t, ch), newRig(t, ch), newRig(t, ch)}
		first, began := regions[0].edge, time.Now()
		decidedAt := func(at time.Time) timeline.Slot { return first + int64(at.Sub(began)/(2*time.Second)) }
		const length = 2 * time.Minute
		var running sync.WaitGroup
		for i, r := range regions {
			running.Go(func() {
				random := rand.New(rand.NewPCG(1, uint64(i)))
				for time.Since(began) < length+10*time.Second {
					asked := time.Now()
					time.Sleep(time.Duration(random.IntN(1500)) * ms)
					r.edge = max(r.edge, decidedAt(asked.Add(time.Duration(random.Int64N(int64(time.Since(asked)+1))))))
					r.origin.Publish(r.view(-time.Since(asked)))
					r.origin.Sweep()
				}
			})
		}
		for i := range 20 {
			running.Go(func() {
				random := rand.New(rand.NewPCG(2, uint64(i)))
				var seen timeline.Slot
				for time.Since(began) < length {
					c := regions[random.IntN(len(regions))].send(playlist)
					for time.Sleep(ms); c.response.Load() == nil; {
						time.Sleep(10 * ms)
					}
					_, to := c.listed()
					if to < seen {
						t.Errorf("a viewer went from slot %d back to %d", seen, to)
					}
					seen = to
				}
				if seen < first+55 {
					t.Errorf("a viewer saw only %d slots", seen-first)
				}
			})
		}
		running.Wait()
	})
}

func TestAnEndedChannelBlocksNothing(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, time.Hour)
		waiting := r.send(reload(r.edge + 1)).held()
		ended := *r.ch
		ended.End = r.edge + 1
		r.origin.Reconfigure(&config.Cluster{Channels: []*config.Channel{&ended}})
		synctest.Wait()
		waiting.held() // a file only proposes an end
		r.ch = &ended
		r.publish(0, time.Hour)
		waiting.has("#EXT-X-ENDLIST")
		r.send(reload(r.edge + 9)).has("#EXT-X-ENDLIST")
		r.pass(time.Minute)
		r.get("/healthz").is(200)
	})
}

func TestARemovedChannelLetsItsViewersGo(t *testing.T) {
	simulate(t, func(r *rig) {
		waiting := r.send(playlist).held()
		r.origin.Reconfigure(&config.Cluster{})
		waiting.is(404)
		r.send(playlist).is(404)
		equal(t, "requests held", r.origin.Stats.Held.Load(), 0)
	})
}

func TestAHaltedChannelServesNothing(t *testing.T) {
	simulate(t, func(r *rig) {
		view := r.view(time.Hour)
		view.Halted = true
		r.origin.Publish(view)
		for _, target := range []string{playlist, r.segmentPath(r.edge)} {
			r.get(target).is(503)
		}
		r.get("/healthz").is(200)
	})
}

func TestHealthIsThePackagersOwn(t *testing.T) {
	simulate(t, func(r *rig) {
		r.get("/healthz").is(503) // it has not caught up
		r.publish(0, 0)
		r.pass(5900 * ms)
		r.publish(0, 0) // a lease is no progress
		equal(t, "stalled channels", len(r.origin.Stalled()), 0)
		r.pass(200 * ms)
		equal(t, "stalled channels", len(r.origin.Stalled()), 1)
		r.get("/healthz").is(200)
		r.cutOff.Store(true)
		r.get("/healthz").is(503)
		r.get("/metrics").is(403)
	})
}
