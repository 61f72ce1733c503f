package sim

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// loseInputBeside takes the input from the other two sites.
func (w *world) loseInputBeside(site outcome.Site) (undo func()) {
	return each([]outcome.Site{(site + 1) % outcome.Sites, (site + 2) % outcome.Sites}, func(other outcome.Site) func() {
		in := &w.sites[other].input
		return together(add(&in.dropped[0], 1), add(&in.dropped[1], 1))
	})
}

func TestASlotThatOnlyAFullOrFailingStoresEncoderHasIsNoGap(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		r := play(seed, traceOf(seed), func(w *world) {
			w.perform(scene{"the only holder's disk refuses", []setting{twoSeconds, dutiful}, func(w *world) {
				holder := w.storeAt(w.anySite())
				disk := &holder.disk
				refusing := together(add(pick(w.dice, &disk.full, &disk.mediaFails), 1), add(&disk.noRoomToFetch, w.dice.IntN(2)))
				defer w.demandMedia()()
				w.observe()
				w.runFor(w.dice.between(2*w.segment(), 20*time.Second)) // a simulated disk still takes the uploads that it has begun
				w.during(w.dice.between(300*ms, 8*time.Second), w.loseInputBeside(holder.site))
				w.during(15*time.Second, refusing)
			}}, w.drawCluster())
		})
		if r.Violation != nil || r.Marks["copy lent from memory"] == 0 {
			t.Errorf("seed %d: %d copies lent; violation: %v", seed, r.Marks["copy lent from memory"], r.Violation)
		}
	})
}

// Every store is full by the time that the encoders are back. When two have room again, no encoder has the slots any more.
func TestLateCopiesOutlastFullDisksAndTheirEncoders(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		r := playClosedCut(seed, func(w *world) {
			full := each(w.stores, func(s *storeNode) func() { return add(&s.disk.full, 1) })
			w.observe()
			w.runFor(45 * time.Second)
			restart := each(w.sites[:], func(s *site) func() { return s.encoder.kill() })
			w.during(0, together(restart, full))
			w.runFor(30 * time.Second)
		})
		if r.Violation != nil || r.Marks["late copy archived"] < 10 || r.Marks["copy lent from memory"] < 10 {
			t.Errorf("seed %d: %d late copies lent and %d archived; violation: %v", seed, r.Marks["copy lent from memory"], r.Marks["late copy archived"], r.Violation)
		}
	})
}

// The end of the scene demands that both archives have every slot again, and that the store has then freed them.
func TestNewArchivesAreFilledFromWhatOneStoreKeeps(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		r := play(seed, traceOf(seed), func(w *world) {
			w.perform(scene{"both archives are lost, and one store has heard neither", []setting{twoRegions, startNow, shortRetention, matching, sameSettings, dutiful}, func(w *world) {
				keeper := w.storeAt(w.anySite())
				w.during(2*time.Second, w.wipeArchives()) // so that it has no report at all
				hear := each(w.regions, func(r *region) func() { return cut(&w.net[r.place][keeper.place]) })
				w.during(w.cluster.Retention+20*time.Second, nothing)

				// The others free all that they have had proof of.
				resume := each(w.regions, func(r *region) func() { return add(&r.unfilled, 1) })
				w.runFor(w.cluster.Retention)
				for _, ch := range w.channels {
					ch.destroyed = w.archivedBelow(ch)
				}
				w.during(0, together(w.wipeArchives(), resume, hear))
			}}, w.drawCluster())
		})
		if r.Violation != nil || r.Marks["floor"] == 0 {
			t.Errorf("seed %d: %d rises of a low watermark; violation: %v", seed, r.Marks["floor"], r.Violation)
		}
	})
}

// sameSettings, with matching, leaves every chosen copy at all three sites.
func sameSettings(_ *world, c *config.Cluster) {
	for i := range c.Sites {
		c.Sites[i].Encoders[0].Habits.Restarts = ""
	}
}

// wipeArchives gives every region a new one, which takes nothing until fill is called.
func (w *world) wipeArchives() (fill func()) {
	return each(w.regions, func(r *region) func() {
		r.id += 2
		clear(r.archived)
		return add(&r.unfilled, 1)
	})
}
