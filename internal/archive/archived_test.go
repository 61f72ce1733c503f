package archive

import (
	"os"
	"strings"
	"testing"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/holdings"
)

// recordAndArchive runs a channel of six spans in regions a and b, and takes it out of the packagers' shares.
func (w *world) recordAndArchive(packagers ...string) {
	w.endAfter(6)
	w.start(packagers...)
	w.run(9 * spanTime)
	w.archive(w.ch)
	w.change(func() { w.cluster.Channels = nil })
	w.run(spanTime)
}

// archive puts a channel in the log as archived, or changes one that is.
func (w *world) archive(ch *config.Channel) {
	w.log.commit(w.log.Catalog().FollowChannel(ch, testSpan)...)
	w.log.mu.Lock()
	defer w.log.mu.Unlock()
	w.log.archived = map[string]*config.Channel{ch.Name: ch}
}

func TestAnArchivedChannelExpiresButForItsHolds(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.onlyRegions(2)
		w.region("a").Archive.Retention = 20 * spanTime
		w.recordAndArchive("a1", "b1")
		held := *w.ch
		held.Holds = []config.Hold{w.holdOver(w.spanAt(2), w.spanAt(3))}
		w.archive(&held)
		w.runBesideAnotherChannel(9)
		w.expectKept("a", w.ch.First, w.ch.End, true)

		w.runBesideAnotherChannel(12)
		w.expectKept("a", w.ch.First, w.spanAt(2), false)
		w.expectKept("a", w.spanAt(2), w.spanAt(3), true)
		w.expectKept("a", w.spanAt(3), w.ch.End, false)
		w.expectKept("b", w.ch.First, w.ch.End, true)
		w.expectAlarm("a", false)

		w.archive(w.ch)
		w.runBesideAnotherChannel(3)
		if s := w.packagers["a1"].Status(); len(s.Releasing) != 1 || s.Archived != 1 {
			w.t.Errorf("once the hold is dropped: %+v", s)
		}
		w.expectKept("a", w.spanAt(2), w.spanAt(3), true)
		w.confirm("a", w.ch.Name)
		w.runBesideAnotherChannel(2)
		w.expectKept("a", w.ch.First, w.ch.End, false)
	})
}

func TestAnArchivedChannelIsRepairedAndItsLossReported(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		w.recordAndArchive("a1", "b1")
		w.removeSpan("a", 2)
		w.run(8 * spanTime)
		w.expectWhole("a", "b")
		w.must(os.RemoveAll(w.path("b", "")))
		w.run(8 * spanTime)
		w.expectWhole("a", "b")

		w.removeSpan("a", 3)
		w.removeSpan("b", 3)
		w.run(8 * spanTime)
		w.expectAlarm("a", true)
	})
}

func TestAnAddedRegionOwesAnArchivedChannelOnlyOnceItHasCopiedIt(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		addC := w.leaveOutC()
		w.recordAndArchive("a1", "b1")
		w.inject(func(region, op, key string) error {
			return map[bool]error{true: errInjected}[region == "c" && op == "put" && strings.HasPrefix(key, w.ch.Name)]
		})
		addC(0)
		w.start("c1")
		if w.run(14 * spanTime); w.log.Catalog().Regions["c"].CaughtUp != 0 {
			w.t.Fatal("it has caught up with nothing")
		}
		w.inject(nil)
		w.run(18 * spanTime)
		w.expectWhole("a", "c")
		if c := w.log.Catalog().Regions["c"]; c.CaughtUp == 0 || c.Start != 0 {
			w.t.Errorf("it has not caught up: %+v", w.log.Catalog())
		}
	})
}

func TestATakedownOfAnArchivedChannelIsErasedByWhicheverOwnerRuns(t *testing.T) {
	t.Parallel()
	for _, owner := range []string{"a1", "a2"} {
		inWorld(t, func(w *world) {
			w.recordAndArchive(owner, "b1")
			takedown := config.Takedown{Channel: w.ch.Name, From: w.spanAt(1) + 2, To: w.spanAt(3)}
			w.packagers[owner].config.TakeDown(takedown)
			w.run(spanTime)
			w.expectErased("a", takedown)
		})
	}
}

func TestAChannelHasNoRecordedEndUntilAnArchiveHasNotedIt(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(2)
		w.inject(func(_, op, key string) error {
			return map[bool]error{true: errInjected}[op == "put" && strings.HasPrefix(key, w.ch.Name)]
		})
		p := w.start("a1")
		for _, want := range []bool{false, true} {
			w.run(6 * spanTime)
			if end, noted := p.DecidedEnd(w.t.Context(), w.ch); noted != want || end != w.ch.End {
				t.Errorf("the end is %d, and noted is %t; want %d and %t", end, noted, w.ch.End, want)
			}
			w.inject(nil)
		}
	})
}

func TestArchivesVouchForAMatchOnlyOnceEachHasRecordedItsEnd(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		w.endAfter(6)
		w.start("a1", "b1")
		for _, want := range []bool{false, true} {
			w.run(5 * spanTime)
			reports := []holdings.Report{w.packagers["a1"].Recorded()[w.ch.Name], w.packagers["b1"].Recorded()[w.ch.Name]}
			if holdings.Recorded(reports) != want {
				w.t.Errorf("it should be recorded: %t; they report %+v", want, reports)
			}
		}
	})
}
