package sim

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/control/mend"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/report"
	"lockstep/test/openbug"
)

// playMarked plays a story that judges lag itself, and in which no other promise may break.
func playMarked(t *testing.T, story func(*world)) {
	t.Helper()
	if r := play(0, nil, story); r.Violation != nil {
		t.Error(r.Violation)
	}
}

// Only one site is fed, and a round trip between sites takes most of a segment.
func TestTheOnlyCopyIsFetchedOverLongRoundTrips(t *testing.T) {
	t.Parallel()
	marked := openbug.Expect(t, "long-round-trips-make-gaps", "avoidable gap")
	for seed := range uint64(8) {
		r := play(seed, nil, func(w *world) {
			buildChannels(w, 2, 0, 1)
			w.catchUp = time.Hour // only gaps are judged here
			for a := range outcome.Sites {
				for b := range a {
					w.net[a][b].delay, w.net[b][a].delay = 850*ms, 850*ms
				}
			}
			w.runFor(settling)
			w.during(20*time.Second, w.loseInputBeside(0))
		})
		if r.Violation != nil {
			marked.Errorf("seed %d: %v", seed, r.Violation)
			return
		}
	}
}

// starveBesideASpare cuts a site off, and gives another's store, which was 30% busy, so many times less time. A second store there has room.
func starveBesideASpare(w *world, times int) *menders {
	buildChannels(w, 4, 0, 1, func(_ *world, c *config.Cluster) {
		c.Sites[1].Stores = append(c.Sites[1].Stores, config.Store{Name: "spare", Address: "spare:1", Site: 1})
	})
	w.weight = 20
	w.fillProcessors(0.3)
	w.catchUp = time.Hour // lag is judged by the caller
	m := w.startMending()
	w.runFor(2 * mend.FailedAfter)
	m.harm(0, true, true, 1, cut)
	w.runFor(5 * time.Second)
	w.storeAt(1).starve(times)
	return m
}

func TestLiveStaysOnTimeAsAStoreIsStarvedWhileASiteIsAway(t *testing.T) {
	t.Parallel()
	marked := openbug.Expect(t, "starved-store-is-late-until-left", "live trails by")
	playMarked(t, func(w *world) {
		starveBesideASpare(w, 12)
		if lag := w.worstLagIn(25 * time.Second); lag > 3*w.segment() {
			marked.Errorf("live trails by %v", lag)
		}
	})
}

func TestAMoveOffAStarvedStoreTakesEffectWhileASiteIsAway(t *testing.T) {
	t.Parallel()
	marked := openbug.Expect(t, "move-waits-for-a-starved-store", "has not taken effect")
	story := func(w *world) {
		m := starveBesideASpare(w, 35)
		if w.until(func() bool { return len(m.made) > 0 }); len(m.made) == 0 {
			t.Fatal("no channel is moved")
		}
		move, committed := m.made[0], w.liveSlot(w.channels[0])
		taker := w.processes[move.Store].node.(*storeNode)
		hasNewVoters := func(ch report.ChannelStatus) bool { return ch.Name == move.Channel && ch.VotersFrom > committed }
		if w.runFor(2 * votersWithin); !slices.ContainsFunc(taker.core.Status(taker.instant()).Channels, hasNewVoters) {
			marked.Errorf("the move of %s has not taken effect after %v", move.Channel, 2*votersWithin)
		}
	}
	for seed := range uint64(8) { // it shows in about a third
		if r := play(seed, nil, story); r.Violation != nil {
			t.Error(r.Violation)
		}
	}
}

// The sites are cut off from each other, and fill their disks up to the reserve. Other files then take that, which leaves under four spans.
func TestDisksThatHaveShrunkEmptyAgain(t *testing.T) {
	t.Parallel()
	marked := openbug.Expect(t, "shrunken-disks-stay-full", "live still trails by")
	playMarked(t, func(w *world) {
		buildChannels(w, 1, 0, 1, func(_ *world, c *config.Cluster) {
			c.ArchiveSpan, c.Channels[0].Tracks = 8, c.Channels[0].Tracks[3:]
		})
		w.catchUp = time.Hour // lag is judged here
		for _, s := range w.stores {
			s.disk.capacity = 3 * s.reserve()
		}
		heal := each([]outcome.Site{0, 1, 2}, w.splitOthers)
		w.during(20*time.Second, w.loseInputBeside(0))
		w.awaitRefusing(medialog.Blocked, 3, 3)
		for _, s := range w.stores {
			s.disk.capacity -= s.space().Free
		}
		w.during(time.Second, heal)
		if w.runFor(time.Minute); w.trailing() > 3*w.segment() {
			marked.Errorf("a minute after the cut, live still trails by %v", w.trailing())
		}
	})
}
