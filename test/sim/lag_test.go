package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

// These runs compare lags, which the seeds judge only against three segments. They have the reference load's inputs
// and round trips, and channels that give no order. With -v they print the figures of journal/routes-by-time.md.

// lags is how long after their ends slots were listed, sorted.
type lags []time.Duration

// middle is the mean of the middle half. With two senders, the median itself jumps from one's lag to the other's by chance.
func (l lags) middle() time.Duration { return l[len(l)/4 : len(l)*3/4].mean() }

func (l lags) worst() time.Duration { return l[len(l)-1] }

func (l lags) mean() (sum time.Duration) {
	for _, lag := range l {
		sum += lag
	}
	return sum / time.Duration(len(l))
}

func (l lags) String() string {
	return fmt.Sprintf("middle %v, mean %v, worst %v", l.middle().Round(ms), l.mean().Round(ms), l.worst().Round(ms))
}

// lagsIn runs for so long, and returns the lag of each slot that is listed meanwhile.
func (w *world) lagsIn(d time.Duration) (all lags) {
	edges := map[*channel]timeline.Slot{}
	for _, ch := range w.channels {
		edges[ch] = w.packagers[0].views[ch].Edge
	}
	for end := w.now + d; w.now < end; w.runFor(2 * ms) {
		for _, ch := range w.channels {
			for ; edges[ch] < w.packagers[0].views[ch].Edge; edges[ch]++ {
				all = append(all, w.live(ch)-ch.Segment.Times(edges[ch]+2))
			}
		}
	}
	slices.Sort(all)
	return all
}

// evenlySpread takes the channels' orders away, and gives each a name for which the stores choose that order.
func evenlySpread(_ *world, c *config.Cluster) {
	for _, ch := range c.Channels {
		order, name := ch.Order, ch.Name
		clear(ch.Order[:])
		for i := 0; new(config.Cluster).Preference(ch, 0) != order; i++ {
			ch.Name = fmt.Sprint(name, "-", i)
		}
	}
}

// lagsOf plays a story once routes have settled.
func lagsOf(t *testing.T, seed uint64, story func(*world) lags, settings ...setting) (all lags) {
	t.Helper()
	r := play(seed, traceOf(seed), func(w *world) {
		w.inputQuality = func(outcome.Site, timeline.Slot) quality { return programme }
		buildReference(w, 0, append(settings, evenlySpread)...)
		w.chunks = 10
		w.useReferenceDelays()
		w.runFor(settling)
		all = story(w)
	})
	if r.Violation != nil {
		t.Fatal(r.Violation)
	}
	return all
}

func (w *world) useReferenceDelays() {
	for a, delay := range [...]time.Duration{9 * ms, 39 * ms, 32 * ms} {
		b := (a + 1) % outcome.Sites
		w.net[a][b].delay, w.net[b][a].delay = delay, delay
		w.net[a][outcome.Sites].delay, w.net[outcome.Sites][a].delay = 15*ms, 15*ms
	}
	// A simulated slot's last frame begins up to 100 ms before its end, and a real one's almost at it.
	for site, delay := range [...]time.Duration{42 * ms, 92 * ms, 181 * ms} {
		w.sites[site].input.delay = delay + 60*ms
	}
}

// settling is long enough for routes to follow a change.
const settling = 20 * time.Second

func slowInput(by time.Duration) func(*world, outcome.Site) {
	return func(w *world, site outcome.Site) { w.sites[site].input.late = by }
}

func slowDisk(votes, media time.Duration) func(*world, outcome.Site) {
	return func(w *world, site outcome.Site) {
		disk := &w.storeAt(site).disk
		disk.slowVotes, disk.slowMedia = votes, media
	}
}

func longLinks(by time.Duration) func(*world, outcome.Site) {
	return func(w *world, site outcome.Site) {
		w.harm(int(site), true, true, 1, func(r *route) func() { return add(&r.delay, by) })
	}
}

func killSite(w *world, site outcome.Site) { each(w.processesAt(int(site)), (*process).kill) }

func TestASlowSiteIsNoWorseThanADeadOne(t *testing.T) {
	const allowed = 25 * ms
	ailments := map[string]func(*world, outcome.Site){
		"input 300 ms": slowInput(300 * ms), "input 1 s": slowInput(time.Second),
		"links 60 ms": longLinks(60 * ms), "links 200 ms": longLinks(200 * ms),
		"disks 150 ms": slowDisk(150*ms, 150*ms), "media disk 150 ms": slowDisk(0, 150*ms), "disks 1 s": slowDisk(time.Second, time.Second),
	}
	for site, seed := range [outcome.Sites]uint64{1, EvidenceSeeds + 2, 3} {
		after := func(t *testing.T, fault func(*world, outcome.Site)) lags {
			return lagsOf(t, seed, func(w *world) lags {
				fault(w, outcome.Site(site))
				w.observe()
				w.runFor(settling)
				return w.lagsIn(20 * time.Second)
			})
		}
		t.Run(fmt.Sprint("site ", site), func(t *testing.T) {
			t.Parallel()
			dead := after(t, killSite)
			for name, ail := range ailments {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					slow := after(t, ail)
					t.Logf("%s: %v; dead: %v", t.Name(), slow, dead)
					if slow.middle() > dead.middle()+allowed || slow.mean() > dead.mean()+allowed {
						t.Errorf("that is over %v worse", allowed)
					}
				})
			}
		})
	}
}

// stalls stops a site's store for 60% of the time from now on.
func stalls(shortest, longest time.Duration) func(*world, outcome.Site) {
	return func(w *world, site outcome.Site) {
		var stall func()
		stall = func() {
			resume := w.storeAt(site).pause()
			w.after(w.dice.between(shortest, longest), func() {
				resume()
				w.after(w.dice.between(shortest, longest)*2/3, stall)
			})
		}
		stall()
	}
}

// worstBeside returns the worst lag from 10 s after a fault of the quickest site, when routes have left it. With that site dead, it is under 400 ms.
func worstBeside(t *testing.T, fault func(*world, outcome.Site)) time.Duration {
	return lagsOf(t, 200, func(w *world) lags {
		fault(w, 0)
		w.observe()
		w.runFor(10 * time.Second)
		return w.lagsIn(time.Minute)
	}).worst()
}

func TestRoutesStayOffAStoreThatGoesOnStalling(t *testing.T) {
	t.Parallel()
	if worst := worstBeside(t, stalls(10*ms, 150*ms)); worst > 400*ms {
		t.Errorf("a slot took %v", worst)
	}
}

func TestRoutesStayOffAStoreWithShortStalls(t *testing.T) {
	t.Parallel()
	stayOff := openbug.Expect(t, "routes-return-to-short-stalls", "a slot took")
	if worst := worstBeside(t, stalls(2*ms, 40*ms)); worst > 400*ms {
		stayOff.Errorf("a slot took %v", worst)
	}
}

// loseSite cuts a site's power so long after a slot's end, and returns the lags of that slot and the next two.
func loseSite(site outcome.Site, after time.Duration) func(*world) lags {
	return func(w *world) lags {
		ch := w.channels[0]
		w.runFor(ch.Segment.Times(w.liveSlot(ch)+2) - w.live(ch) - time.Second)
		w.after(time.Second+after, func() {
			killSite(w, site)
			w.observe()
		})
		return w.lagsIn(6 * time.Second)
	}
}

func TestStandbyKeepsTheWorstMomentOfALossShort(t *testing.T) {
	for site, after := range [outcome.Sites]time.Duration{40 * ms, 160 * ms, 40 * ms} {
		t.Run(fmt.Sprint("site ", site), func(t *testing.T) {
			t.Parallel()
			story := loseSite(outcome.Site(site), after)
			plain, standby := lagsOf(t, 1, story), lagsOf(t, 1, story, func(_ *world, c *config.Cluster) { c.Standby = true })
			t.Logf("%v; on standby: %v", plain, standby)
			if plain.worst() > 900*ms || standby.worst() > 600*ms {
				t.Error("a slot was too late")
			}
		})
	}
}

func TestASiteThatDiesJustBeforeASlotEndsDelaysItByUnder600ms(t *testing.T) {
	for site := range outcome.Site(outcome.Sites) {
		t.Run(fmt.Sprint("site ", site), func(t *testing.T) {
			t.Parallel()
			all := lagsOf(t, 1, loseSite(site, -200*ms))
			if all.worst() > 600*ms {
				t.Error(all)
			}
		})
	}
}
