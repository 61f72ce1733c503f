package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// For more, give TestSeeds a -first of ProtectSeeds.
func TestSeedsWithKeysAndBlackouts(t *testing.T) {
	for n := range uint64(40) {
		seed := ProtectSeeds + n + n%2*PartSeeds
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := Run(seed, nil)
			if r.Violation != nil {
				t.Error(r.Violation)
			}
		})
	}
}

// playProtected runs a script on several clusters with no faults. Each has one channel, which rotates every three segments.
func playProtected(t *testing.T, script func(w *world, ch *channel)) {
	t.Helper()
	for n := range uint64(8) {
		r := play(n+n%2*PartSeeds, nil, func(w *world) {
			c := w.drawCluster()
			c.Channels, w.ordered = c.Channels[:1], true
			ch := c.Channels[0]
			ch.First, ch.Protect = ch.SlotFrom(w.began.Add(4*time.Second)), config.Protection{Keys: config.BuiltInKeys, Rotate: ch.Segment.Times(3)}
			w.answerKeys(10*ms, true)
			w.build(c)
			w.keepNotingStarts()
			script(w, w.channels[0])
		})
		if r.Violation != nil {
			t.Errorf("cluster %d: %v", n, r.Violation)
		}
	}
}

func (w *world) answerKeys(took time.Duration, answered bool) {
	w.keyServer = func(outcome.Site, presentation.KeyRequest) (time.Duration, bool) { return took, answered }
}

// demandOwnKeys fails unless each period from slot n on has one set, which was fetched for it.
func (w *world) demandOwnKeys(ch *channel, n timeline.Slot) (periods int) {
	sets := map[timeline.Slot]outcome.Digest{}
	for _, slots := range w.shown[ch] {
		period, _ := ch.KeyPeriod(slots.from)
		if period < n {
			continue
		}
		if slots.Keys.From != period || !sets[period].IsZero() && sets[period] != slots.Keys.Digest() {
			w.failf("other keys", "slot %d, in the period from %d, has a set from %d", slots.from, period, slots.Keys.From)
		}
		sets[period] = slots.Keys.Digest()
	}
	if len(sets) < 3 {
		w.failf("too few periods", "%d", len(sets))
	}
	return len(sets)
}

func (w *world) slotNow(ch *channel) timeline.Slot { return ch.SlotAt(w.began.Add(w.now)) }

func TestEachPeriodTakesOneRequest(t *testing.T) {
	playProtected(t, func(w *world, ch *channel) {
		w.runFor(20 * time.Second)
		before, from := w.keysGiven, w.slotNow(ch)
		w.runFor(time.Minute)
		periods, requests := w.demandOwnKeys(ch, from), int(w.keysGiven-before)
		if requests > periods+2 {
			w.failf("needless requests", "%d for %d periods", requests, periods)
		}
	})
}

func TestSitesThatAllAskASlowServerKeepOneAnswer(t *testing.T) {
	playProtected(t, func(w *world, ch *channel) {
		w.runFor(10 * time.Second)
		w.keyServer = func(site outcome.Site, _ presentation.KeyRequest) (time.Duration, bool) {
			return 18*time.Second - w.now%(9*time.Second), true // so that sites which asked in turn are answered together
		}
		w.runFor(90 * time.Second)
		periods := w.demandOwnKeys(ch, ch.First)
		if int(w.keysGiven) < 3*periods/2 {
			w.failf("no rivals", "%d answers for %d periods", w.keysGiven, periods)
		}
	})
}

func TestTheLastKeysGoOnWhileTheServerIsDead(t *testing.T) {
	playProtected(t, func(w *world, ch *channel) {
		w.runFor(10 * time.Second)
		w.onTime = true
		w.answerKeys(ms, false)
		w.runFor(time.Minute)
		for _, s := range w.stores {
			for _, status := range s.core.Status(s.instant()).Channels {
				if !status.Keys.Extended || status.Keys.Failure == "" {
					w.failf("no alarm", "%s says %+v", s.name, status.Keys)
				}
			}
		}
		w.onTime = false
		each(w.storeProcesses(), (*process).kill)() // the keys are on their disks
		restarted := w.slotNow(ch)
		w.runFor(20 * time.Second)
		if last := w.shown[ch][len(w.shown[ch])-1]; last.from <= restarted {
			w.failf("stopped", "at slot %d", last.from)
		}
		w.answerKeys(10*ms, true)
		w.runFor(12 * time.Second)
		from := w.slotNow(ch)
		w.runFor(30 * time.Second)
		w.demandOwnKeys(ch, from)
	})
}

func TestAStoreWithAnotherWrappingKeyFetchesNoKeys(t *testing.T) {
	for site := range outcome.Site(outcome.Sites) {
		playProtected(t, func(w *world, ch *channel) {
			w.wrongWrapping = w.wrongWrapping.With(site)
			w.runFor(30 * time.Second)
			w.demandOwnKeys(ch, ch.First+ch.Slots(1))
		})
	}
}

func TestABlackoutHoldsFromExactlyTheSegmentThatIsReported(t *testing.T) {
	for missing := range outcome.SiteSet(1<<outcome.Sites - 1) {
		playProtected(t, func(w *world, ch *channel) {
			w.runFor(10*time.Second + w.dice.between(0, w.segment()))
			for _, s := range w.stores {
				if missing.Has(s.site) {
					s.missFiles()
				}
			}
			w.editBlackouts(func(whole *config.Channel) {
				whole.Blackouts = []config.Blackout{{From: whole.First, To: config.Forever}}
			})
			asked := w.slotNow(ch)
			w.runFor(12 * time.Second)
			if len(w.promised[ch]) != 1 || w.promised[ch][0].First > asked+ch.Slots(3) {
				w.failf("not begun", "asked in slot %d; reported %+v", asked, w.promised[ch])
			}
			before := w.promised[ch][0].First - ch.Slots(1)
			if slices.ContainsFunc(w.shown[ch], func(s shownSlots) bool { return s.from <= before && len(s.Blackouts) > 0 }) {
				w.failf("begun sooner", "reported %+v", w.promised[ch])
			}
		})
	}
}

func TestNewVotersGetKeysAndBlackoutsFromTheOld(t *testing.T) {
	playProtected(t, func(w *world, ch *channel) {
		w.runFor(10 * time.Second)
		w.answerKeys(ms, false)
		old := w.storeProcesses()
		for _, s := range w.addGroup() {
			s.missFiles()
		}
		w.editBlackouts(func(whole *config.Channel) {
			whole.Blackouts = []config.Blackout{{From: whole.First, To: config.Forever}}
		})
		w.runFor(config.MoveTakes + 30*time.Second)
		each(old, (*process).kill)
		moved := w.slotNow(ch)
		w.runFor(10 * time.Second)
		if last := w.shown[ch][len(w.shown[ch])-1]; last.from <= moved || len(last.Blackouts) != 1 || len(w.promised[ch]) != 1 {
			w.failf("lost in the move", "slot %d has %+v, and the move was over by %d", last.from, last.Blackouts, moved)
		}
	})
}

func TestNoRecordIsSentOnceItsSlotHasEnded(t *testing.T) {
	playProtected(t, func(w *world, _ *channel) {
		w.runFor(15 * time.Second)
		clear(w.marks)
		w.runFor(30 * time.Second)
		if w.marks["keys sent ahead"] == 0 || w.marks["keys sent late"] > 0 {
			w.failf("on the critical path", "%d sent ahead, and %d late", w.marks["keys sent ahead"], w.marks["keys sent late"])
		}
	})
}
