package anchorsim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/store"
)

var (
	stories  = flag.Uint64("stories", 4, "how many seeds each story is told with")
	drifting = flag.Duration("drifting", 20*time.Minute, "for how long the sources drift")
)

// tell runs a story on worlds whose feeds have yet to start. With -replay it prints that seed's.
func tell(t *testing.T, story func(*world)) {
	t.Parallel()
	for seed := range *stories {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed+1, nil)
			if seed+1 == *replay {
				w.trace = t.Logf
			}
			story(w)
			if w.violation != nil {
				t.Error(w.violation)
			}
		})
	}
}

// expectAfter checks what a deed costs, and that all is well after it.
func (w *world) expectAfter(name string, mayLose int, deed func()) {
	w.play(scene{name: name, play: func(*world, *site) int {
		deed()
		return mayLose
	}}, faults[0])
}

// A real clock drifts by 30 parts in a million, so an hour of this is two weeks of that.
func TestDriftLosesNoSlot(t *testing.T) {
	tell(t, func(w *world) {
		w.open()
		w.headEnds[anchor.Backup].on = true
		w.expectAfter("the sources drift apart", 0, func() {
			primary, backup := w.headEnds[anchor.Primary], w.headEnds[anchor.Backup]
			primary.ppm = pick[time.Duration](w, 10_000, -10_000)
			backup.ppm = -primary.ppm
			w.run(*drifting)
		})
		kept := w.sites[0].voter().status()
		w.expect(kept.Decisions > 3*anchor.MaxAnchors && w.largest < 2500, "after %d decisions a message has %d bytes", kept.Decisions, w.largest)
		w.expectAfter("the primary then dies", 2, func() { w.silence(10 * second) })
	})
}

func TestAFeedOutlastsEveryStore(t *testing.T) {
	tell(t, func(w *world) {
		w.open()
		w.expectAfter("the timestamps jump", 2, func() { w.jump(anchor.Primary) })
		before := w.sites[0].voter().status().Inputs[0].Anchors
		w.expectAfter("every process restarts", 5, func() {
			for _, s := range w.sites {
				w.restart(s.voter().stop, s.voter().start)
				w.restart(s.encoder.stop, s.encoder.start)
			}
		})
		after := w.sites[0].voter().status().Inputs[0].Anchors
		w.expect(slices.Equal(before, after), "the anchors were %v, and are %v", before, after)
	})
}

func TestAJumpWhileTwoStoresAreAwayIsAnchoredWhenOneReturns(t *testing.T) {
	tell(t, func(w *world) {
		w.open()
		away := w.between(5*second, 30*second)
		w.expectAfter("two stores are away", int(away/w.channel.SegmentDuration())+3, func() {
			w.sites[0].voter().stop()
			w.sites[1].voter().stop()
			w.jump(anchor.Primary)
			w.run(away)
			w.sites[0].voter().start()
			w.run(20 * second)
			w.sites[1].voter().start()
		})
	})
}

func TestASiteThatDiffersGoesOnAirOnceItIsLeftAlone(t *testing.T) {
	tell(t, func(w *world) {
		w.open()
		w.headEnds[anchor.Backup].on = false
		w.sites[2].paths[anchor.Primary].foreign = timeline.PTSOf(time.Hour)
		w.run(15 * second)
		w.sites[0].paths[anchor.Primary].cut, w.sites[1].paths[anchor.Primary].cut = true, true
		w.run(9 * second)
		w.allowsForeign = true
		w.run(9 * second)
		w.expect(w.slots[anchor.Primary][w.newest].first.foreign, "the only feed there is makes nothing")
	})
}

func TestRecoverKeepsTheChannelsTime(t *testing.T) {
	tell(t, func(w *world) {
		w.open()
		w.expectAfter("the timestamps jump", 2, func() { w.jump(anchor.Primary) })
		lost := w.sites[w.dice.IntN(2):]
		w.expectAfter("most disks are lost", 0, func() {
			for _, s := range lost {
				s.voter().saved = store.Saved{}
				s.voter().start()
			}
			if len(lost) == len(w.sites) {
				clear(w.versions)
			}
			w.run(10 * second)
			for _, s := range lost {
				s.voter().core.Recover(s.voter().instant())
			}
		})
		w.expectAfter("the timestamps jump again", 2, func() { w.jump(anchor.Primary) })
	})
}

func TestThePlansOffsetsAreFollowedIfTheyFit(t *testing.T) {
	tell(t, func(w *world) {
		w.run(6 * second)
		w.giveOffset(0)
		w.headEnds[anchor.Primary].on = true
		w.run(10 * second)
		var want []config.FeedOffset
		for _, lead := range []time.Duration{2 * second, time.Hour, 4 * second, 3 * second} {
			next := config.FeedOffset{From: w.newest + w.channel.Slots(10), Ticks: w.offsetFor(lead)}
			if lead < time.Hour {
				want = append(want, next)
			}
			w.expectAfter("an offset is added", 0, func() {
				w.edit(func(_ *config.Cluster, f *config.Feed) { f.Offsets = append(slices.Clone(f.Offsets), next) })
				w.run(time.Minute)
			})
		}
		var got []config.FeedOffset
		for _, a := range w.sites[0].voter().status().Inputs[0].Anchors {
			got = append(got, config.FeedOffset{From: a.From, Ticks: a.Offset})
		}
		w.expect(got[0] == w.channel.Feed.Offsets[0] && slices.Equal(got[1:], want), "the plan has %v, and the voters %v", w.channel.Feed.Offsets, got)
	})
}

func TestAnotherProgrammeThatThePlansOffsetFitsIsDropped(t *testing.T) {
	tell(t, func(w *world) {
		odd := pick(w, w.sites[:]...)
		odd.paths[anchor.Primary].foreign = timeline.PTSOf(pick(w, time.Minute, -time.Minute))
		w.run(6 * second)
		w.giveOffset(0)
		w.headEnds[anchor.Primary].on = true
		w.run(20 * second)
		w.expect(odd.voter().status().Standings[0].Differs, "status says %+v", odd.voter().status())
	})
}

func TestARestampedFeedIsToldFromADelayedOne(t *testing.T) {
	tell(t, func(w *world) {
		w.open()
		way := &pick(w, w.sites[:]...).paths[anchor.Primary]
		w.expectAfter("one site's feed is restamped", 0, func() {
			way.restamped = timeline.PTSOf(pick(w, 5*second, -3*second))
			w.run(30 * second)
			way.restamped = 0
		})
		for _, change := range []time.Duration{3 * second, -3 * second} {
			w.expectAfter("its delay changes", 0, func() { way.delay += change })
		}
	})
}

func TestSitesAgreeOnOneAnchorThoughTheirDelaysChangeAtAJump(t *testing.T) {
	tell(t, func(w *world) {
		w.open()
		w.headEnds[anchor.Backup].on = false
		w.expectAfter("the head end returns by other ways", 8, func() {
			w.headEnds[anchor.Primary].on = false
			w.run(4 * second)
			for i, s := range w.sites {
				s.paths[anchor.Primary].delay += time.Duration(i) * 1200 * ms
			}
			w.jump(anchor.Primary)
			w.headEnds[anchor.Primary].on = true
		})
	})
}

func TestASiteIsNotAloneBecauseALinkIsCut(t *testing.T) {
	tell(t, func(w *world) {
		w.open()
		w.expectAfter("one site has the programme, one has none, and one that cannot hear the first has another", 0, func() {
			unfed, odd := &w.sites[1].paths[anchor.Primary], &w.sites[2].paths[anchor.Primary]
			mend := w.sever(w.sites[2], 0)
			unfed.cut = true
			w.run(5 * second)
			odd.foreign = timeline.PTSOf(time.Hour)
			w.run(30 * second)
			unfed.cut, odd.foreign = false, 0
			mend()
		})
	})
}

// Nothing need be on air during the storm, but no decision may be made twice, and where a slot gets two pictures the later anchor's must win.
func TestBallotsHoldInAStorm(t *testing.T) { tell(t, storm) }

// In this storm a store restarts just after a jump, and misjudges its site's delay by the size of that jump.
func TestAnAnchorFromBeforeAJumpDoesNotFitByChance(t *testing.T) {
	w := newWorld(27, nil)
	if storm(w); w.violation != nil {
		t.Error(w.violation)
	}
}

func storm(w *world) {
	w.open()
	const length = 2 * time.Minute
	w.expectAfter("all goes wrong at once", int(length/second), func() {
		loss, latency, sync := w.loss, w.latency, w.sync
		w.loss, w.latency, w.sync, w.mayOverlap = 0.3, 400*ms, 200*ms, true
		for end := w.now + length; w.now < end && w.violation == nil; {
			s := pick(w, w.sites[:]...)
			mend := w.sever(s, (s.index+1)%outcome.Sites)
			if w.dice.IntN(2) == 0 {
				victim := pick(w, w.sites[:]...).voter()
				w.restart(victim.stop, victim.start)
			}
			w.jump(pick(w, anchor.Primary, anchor.Backup))
			w.run(w.between(500*ms, 3*second))
			w.jump(anchor.Primary)
			w.run(4500 * ms)
			mend()
		}
		w.loss, w.latency, w.sync = loss, latency, sync
		w.run(5 * second)
		w.mayOverlap = false
	})
}
