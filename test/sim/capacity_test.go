package sim

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
)

// playOnSmallDisks plays a scene on disks that are just large enough for their reserve, and of which only archiving frees any.
// No slot may be a gap. The disks stay so small to the end, when every slot must be archived and every store must take uploads.
func playOnSmallDisks(t *testing.T, mark string, fill func(w *world)) {
	longSpans := func(w *world, c *config.Cluster) {
		c.ArchiveSpan, c.Channels = pick[int64](w.dice, 8, 12), c.Channels[:min(len(c.Channels), 2)]
		for i := range c.Sites {
			c.Sites[i].Stores = c.Sites[i].Stores[:1]
		}
	}
	eachSeed(t, func(t *testing.T, seed uint64) {
		r := play(seed, traceOf(seed), func(w *world) {
			w.perform(scene{"small disks fill", []setting{twoSeconds, dutiful, longSpans}, func(w *world) {
				for _, s := range w.stores {
					s.disk.capacity = 3 * s.reserve()
				}
				defer w.demandMedia()()
				w.observe()
				w.runFor(w.dice.between(0, 24*time.Second))
				fill(w)
				w.awaitRecovery()
				w.awaitRefusing(medialog.Ingest, 0, 0)
			}}, w.drawCluster())
		})
		if r.Violation != nil || r.Marks[mark] == 0 {
			t.Errorf("seed %d: %d times a %s; violation: %v", seed, r.Marks[mark], mark, r.Violation)
		}
	})
}

// awaitRefusing runs until so many stores refuse a purpose.
func (w *world) awaitRefusing(purpose medialog.Purpose, least, most int) {
	for limit := w.now + 10*time.Minute; ; w.runFor(100 * ms) {
		refusing := slices.DeleteFunc(slices.Clone(w.stores), func(s *storeNode) bool { return s.space().Refusal(purpose) == nil })
		if least <= len(refusing) && len(refusing) <= most {
			return
		}
		if w.now > limit {
			w.failf("disks stay as they are", "%d stores refuse purpose %d", len(refusing), purpose)
		}
	}
}

// The disks fill while no region archives, and something else takes what is left. Two sites then lose their input, and the third's store may restart.
func TestALoanOutlastsDisksThatAreWhollyFull(t *testing.T) {
	playOnSmallDisks(t, markExhausted, func(w *world) {
		archiveAgain := each(w.regions, func(r *region) func() { return add(&r.outages, 1) })
		w.awaitRefusing(medialog.Ingest, 2, 3)
		for _, s := range w.stores {
			now := s.space()
			s.disk.capacity -= max(now.Free-now.FileSize/2, 0)
		}
		w.runFor(w.dice.between(0, 10*time.Second))
		holder := w.anySite()
		w.during(w.dice.between(300*ms, 30*time.Second), w.loseInputBeside(holder))
		w.runFor(w.dice.between(0, 20*time.Second))
		if w.dice.chance(0.5) {
			w.during(w.dice.between(0, 3*time.Second), w.storeAt(holder).kill())
		}
		w.during(w.dice.between(5*time.Second, 30*time.Second), archiveAgain)
	})
}

// The sites are cut off from each other, and fill their disks. Only one of them has most of the first undecided span.
func TestDisksThatFillWithUndecidedSpansEmptyAgain(t *testing.T) {
	playOnSmallDisks(t, markBlocked, func(w *world) {
		heal := each([]outcome.Site{0, 1, 2}, w.splitOthers)
		w.during(w.dice.between(10*time.Second, 50*time.Second), w.loseInputBeside(w.anySite()))
		w.awaitRefusing(medialog.Blocked, 1, 3)
		w.during(w.dice.between(10*time.Second, 80*time.Second), heal)
	})
}

// Two sites come back from a power cut of all three, so its slots wait for the third. Other files have left them less than their reserve.
func TestAnAbsentSiteDoesNotKeepLiveOffNearlyFullDisks(t *testing.T) {
	t.Parallel()
	r := play(1, traceOf(1), func(w *world) {
		buildChannels(w, 1, 0, 1, func(_ *world, c *config.Cluster) { c.ArchiveSpan = 30 })
		w.catchUp = time.Hour // lag is judged here
		for _, s := range w.stores {
			s.disk.capacity = 3 * s.reserve()
			s.disk.ballast = s.disk.capacity * 5 / 8
		}
		killSite(w, 2)
		const outage = 40 * time.Second
		w.during(outage, each(slices.Concat(w.processesAt(0), w.processesAt(1)), (*process).kill))
		ch := w.channels[0]
		from := w.liveSlot(ch) + 2
		lag := max(w.worstLagIn(2*time.Minute), w.worstLagIn(2*time.Minute), w.worstLagIn(2*time.Minute))
		if lost := ch.unpublished(from, w.liveSlot(ch)-3); lost > 0 || lag > outage+policy.LongestBlock+grace {
			t.Errorf("live trailed by %v, and %d slots that both sites made were lost", lag, lost)
		}
	})
	if r.Violation != nil || r.Marks[markBlocked] == 0 {
		t.Errorf("%d copies were held up; violation: %v", r.Marks[markBlocked], r.Violation)
	}
}
