package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// These runs have the reference load's ladder, links and differing encoders, and no chance faults. A link has one
// queue, which votes share, and processors are ample. With -v they print the figures of journal/backlog.md.

const (
	referenceChannels = 12
	referenceSpare    = 2.5 // times the published bitrate, on each link
	referenceSeeds    = 3
)

func buildReference(w *world, parts int64, settings ...setting) {
	buildChannels(w, referenceChannels, parts, 50, settings...)
	var published int64
	for _, ch := range w.channels {
		rows := w.ownerOf(ch).views[ch].Rows
		for _, row := range rows[len(rows)-int(ch.Slots(2)):] {
			for _, choice := range row.Tracks {
				published += int64(choice.Size)
			}
		}
	}
	w.linkRate = int64(referenceSpare * float64(published) / (2 * w.segment().Seconds()))
}

// buildChannels puts so many channels on air, over links with no limit. A byte of their media stands for bulk real ones.
func buildChannels(w *world, channels int, parts int64, bulk int, settings ...setting) {
	c := w.drawCluster()
	w.habits = habits{sync: 5 * ms, tick: 20 * ms, minPart: 1 << 20, leases: true, ordered: true, asking: 2 * time.Second}
	c.Window, c.RepairAfter, c.Standby, c.Retention, c.ArchiveSpan = config.DefaultWindow, config.DefaultRepairAfter, false, 10*time.Minute, 1000
	for i := range c.Sites {
		site := &c.Sites[i]
		site.Stores, site.Encoders[0].Differ, site.Encoders[0].Habits = site.Stores[:1], true, config.Habits{}
	}
	c.Regions, c.Channels = c.Regions[:1], nil
	c.Regions[0].Packagers = c.Regions[0].Packagers[:1]
	orders := [][outcome.Sites]outcome.Site{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}}
	for i := range channels {
		ch := w.drawChannel(i, ratio(2, 1), w.began.Add(2*time.Second))
		ch.Epoch, ch.Order, ch.Tracks = time.Unix(0, 0), orders[i%len(orders)], nil
		ch.First = ch.SlotFrom(w.began.Add(2 * time.Second))
		for _, bitrate := range []int64{150_000, 90_000, 48_000, 32_000} {
			track := video(fmt.Sprint("v", bitrate), ch.Segment, ratio(10, 1), ratio(0, 1))
			track.Bitrate = bitrate
			ch.Tracks = append(ch.Tracks, track)
		}
		ch.Tracks = append(ch.Tracks, audio(ch.Segment, 8000))
		c.Channels = append(c.Channels, cutInto(ch, parts))
	}
	for _, set := range settings {
		set(w, c)
	}
	w.build(c)
	w.weight, w.bulk, w.linkRate, w.catchUp = 1, bulk, 0, time.Minute // lag is judged here
	for a := range outcome.Sites {
		for b := range a {
			w.net[a][b].delay, w.net[b][a].delay = 25*ms, 25*ms
		}
	}
	w.runFor(12 * time.Second)
}

func (w *world) ownerOf(ch *channel) *packagerNode {
	return w.processes[w.cluster.Owners(w.cluster.Regions[0].Name, ch.Channel)[0]].node.(*packagerNode)
}

// trailing returns how long the oldest slot that is not listed has been over.
func (w *world) trailing() (worst time.Duration) {
	for _, ch := range w.channels {
		worst = max(worst, w.lagOf(ch))
	}
	return worst
}

func (w *world) lagOf(ch *channel) time.Duration {
	return w.live(ch) - ch.Segment.Times(w.ownerOf(ch).views[ch].Edge+2)
}

// until runs until something holds, and returns how long that took and the worst lag meanwhile.
func (w *world) until(holds func() bool) (took, lag time.Duration) {
	began := w.now
	for ; !holds() && w.now-began < 2*time.Minute; w.runFor(20 * ms) {
		lag = max(lag, w.trailing())
	}
	return w.now - began, lag
}

// servesLive asks for every channel, and reports whether HLS and DASH viewers who just did so have a timely answer.
func (w *world) servesLive() bool {
	p, served := w.packagers[0], w.trailing() < 3*w.segment()
	for _, ch := range w.channels {
		p.core.Ask(ch.Name, p.instant())
		served = served && p.views[ch].PeriodKnown && p.views[ch].FreshUntil > p.mono()-time.Second/2
	}
	return served
}

func (w *world) filledIn() bool {
	p := w.packagers[0]
	return !slices.ContainsFunc(w.channels, func(ch *channel) bool {
		_, whole := p.core.Rows(ch.Channel, ch.First, p.views[ch].Edge+1)
		return !whole
	})
}

func (w *world) repaired() bool {
	for _, s := range w.stores {
		if !s.running() {
			continue
		}
		for _, ch := range s.core.Status(s.instant()).Channels {
			if ch.Unrepaired > 0 {
				return false
			}
		}
	}
	return true
}

func onReference(t *testing.T, parts int64, story func(*testing.T, *world), settings ...setting) {
	for seed := range uint64(referenceSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := play(seed, nil, func(w *world) {
				buildReference(w, parts, settings...)
				w.runFor(w.segment() * time.Duration(seed) / referenceSeeds)
				story(t, w)
			})
			if r.Violation != nil {
				t.Error(r.Violation)
			}
		})
	}
}

func TestLiveComesBackInTimeAfterALongPause(t *testing.T) {
	for name, parts := range map[string]int64{"segments": 0, "parts": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onReference(t, parts, func(t *testing.T, w *world) {
				each(w.processesAt(0), (*process).kill)
				w.during(30*time.Second, each(w.processesAt(1), (*process).kill))
				live, _ := w.until(w.servesLive)
				rest, lag := w.until(w.filledIn)
				t.Logf("live after %v, and start= after %v; worst lag between %v", live, live+rest, lag)
				if live > grace || lag > 3*w.segment() || live+rest > 25*time.Second {
					t.Fail()
				}
			})
		})
	}
}

func TestCopiesAreMadeUpQuicklyAndCostLiveLittle(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"lost disk": func(w *world) {
			w.during(time.Second, faultNamed("empty disk").begin(w, 2))
			w.runFor(3 * time.Second)
		},
		"lost site": func(w *world) {
			each(w.processesAt(0), (*process).kill)
			w.runFor(10*time.Second + w.segment()/2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onReference(t, 0, func(t *testing.T, w *world) {
				w.unlucky = 2
				w.runFor(38 * time.Second)
				fault(w)
				took, lag := w.until(w.repaired)
				end := w.now + 10*time.Second
				_, usual := w.until(func() bool { return w.now >= end })
				t.Logf("%v more to make up copies; worst lag %v meanwhile, and %v after", took, lag, usual)
				if took > 15*time.Second || lag > usual+150*ms {
					t.Fail()
				}
			})
		})
	}
}

// Parts are always about to end, so the backlog gets only its least share of the link, which these small ones are far from filling.
func TestABacklogOfSmallSegmentsCrossesFasterThanItWasMade(t *testing.T) {
	t.Parallel()
	const pause = 26 * time.Second
	r := play(0, nil, func(w *world) {
		buildChannels(w, 2*referenceChannels, 4, 1)
		w.net[1][2].delay, w.net[2][1].delay = 75*ms, 75*ms
		each(w.processesAt(0), (*process).kill)
		w.during(pause, each(w.processesAt(1), (*process).kill))
		live, _ := w.until(w.servesLive)
		rest, lag := w.until(w.filledIn)
		if t.Logf("live after %v, and start= after %v; worst lag between %v", live, live+rest, lag); live > grace || lag > 3*w.segment() || live+rest > pause/2 {
			t.Fail()
		}
	})
	if r.Violation != nil {
		t.Error(r.Violation)
	}
}
