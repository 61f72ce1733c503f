package archivesim

import (
	"slices"
	"time"

	"lockstep/internal/control/catalog"
)

// forGood is the length of a fault that lasts until the world is healed.
const forGood = maxSpans * spanSlots

// during puts a fault in force for some slots.
func (w *world) during(slots int, kind string, fault *int) {
	w.note(kind, "for", slots)
	*fault++
	w.after(slots, func() { *fault-- })
}

// impair is during for a fault that can keep a region from recording.
func (w *world) impair(slots int, kind string, fault *int) {
	w.during(slots, kind, fault)
	w.judge.noteDelays()
}

func (w *world) logOutage(slots int) {
	w.during(slots, "the log is down", &w.log.down)
	w.log.heard = catalog.Tally{} // the next leader has heard nothing
}

func (w *world) skewLeader(slots int, by time.Duration) {
	w.note("the leader's clock is wrong", by)
	w.log.skew = by
	w.after(slots, func() { w.log.skew = 0 })
}

func (w *world) crash(p *packager, slots int) {
	w.impair(slots, "a packager is dead", &p.dead)
	p.kill()
}

func (w *world) regionOutage(r *region, slots int) {
	for _, p := range r.packagers {
		w.crash(p, slots)
	}
}

// restartFromOldDisk gives a packager the catalog as it was long ago.
func (w *world) restartFromOldDisk(p *packager) {
	w.note("a packager starts from an old disk", p.name)
	w.crash(p, 1)
	p.revision = w.rand.IntN(p.revision + 1)
}

func (w *world) fill(r *region, slots int) {
	w.note("an archive is full", r.name)
	r.capacity = r.mounted.size() + 1
	w.after(slots, func() { r.capacity = 0 })
}

func (w *world) backUp(r *region) { r.backups = append(r.backups, *r.mounted) }

// mount puts another place where the region's archive is.
func (w *world) mount(r *region, p *place) {
	w.judge.destroy(r)
	r.mounted = p
}

func (w *world) wipe(r *region) {
	w.note("an archive is wiped", r.name)
	w.mount(r, &place{})
}

func (w *world) unmount(r *region, slots int) {
	w.note("an archive is unmounted", r.name)
	disk := r.mounted
	w.mount(r, &place{})
	w.after(slots, func() {
		if !r.left && !slices.ContainsFunc(w.regions, func(other *region) bool { return other.mounted.id == disk.id }) {
			w.mount(r, disk)
		}
	})
}

// rollBack puts a backup in the archive's place.
func (w *world) rollBack(r *region, backup place) {
	w.note("an archive is rolled back", r.name)
	backup.canary = w.rand.Int()
	w.mount(r, &backup)
}

// copyIn adds a backup's recordings to what is there. With no notes, no canary shows that.
func (w *world) copyIn(r *region, backup place) {
	w.note("a backup is copied in", r.name)
	for i, old := range backup.channels {
		o := &r.mounted.channels[i]
		o.index, o.banned = o.index|old.index, o.banned|old.banned
		o.tracks = [2]spans{o.tracks[0] | old.tracks[0], o.tracks[1] | old.tracks[1]}
	}
}

// rot removes single objects, unseen.
func (w *world) rot(r *region, c *channel, lost spans) {
	w.note("objects are lost", r.name, c.n, lost)
	o := &r.mounted.channels[c.n]
	*pick(w, &o.index, &o.tracks[0], &o.tracks[1]) &^= lost
	o.banned &= o.tracks[0] | o.tracks[1]
	w.judge.rot(r, c, lost)
}

// replaceStore gives a site a store that has heard nothing. Its copies are mended from its peers.
func (w *world) replaceStore(s *store) {
	w.note("a store is replaced")
	for _, c := range w.channels {
		s.reports[c.n] = nil
	}
}

var retentions = []time.Duration{0, 0, 4 * time.Hour, 7 * time.Hour, 12 * time.Hour, day, 2 * day, 4 * day}

// changePlan does one thing that an operator might.
func (w *world) changePlan() {
	if w.log.down > 0 || w.log.state().Mark == 0 {
		return
	}
	r, c, retention := pick(w, w.present()...), pick(w, w.channels...), pick(w, retentions...)
	past, roomForMore := w.rand.IntN(w.span()+1), len(w.regions) < maxRegions && len(w.present()) < 4
	switch draw, other := w.rand.IntN(20), pick(w, w.regions...); {
	case draw < 4:
		w.setRetention(r, retention)
	case draw < 6:
		w.setOwnRetention(c, retention)
	case draw < 9:
		from := max(pick(w, past, w.span()-w.rand.IntN(6)), 0)
		w.hold(c, from, from+pick(w, 1, 2, 5, maxSpans))
	case draw < 11 && len(c.Channel.Holds) > 0:
		w.dropHold(c)
	case draw < 14:
		w.confirm(other, pick(w, nil, c))
	case draw == 14 && w.decided(c).has(past):
		w.takeDown(c, past)
	case draw == 15 && roomForMore:
		w.addRegion(retention, &place{})
	case draw == 16 && len(w.present()) > 1 && !w.judge.gentle:
		w.removeRegion(r)
	case draw == 17 && other.left && len(w.present()) < 4:
		w.putBack(other, retention)
	case draw == 18 && roomForMore && r.renamedFrom == nil && !w.judge.gentle:
		w.renameRegion(r, retention)
	case draw == 19 && !w.timeOf(slotOf(past)).After(w.log.clock()):
		w.abandon(r, c, past)
	}
}

// disturbLog does one thing that may delay deleting, and must cause no loss and no alarm.
func (w *world) disturbLog() {
	slots, p := 1+w.rand.IntN(pick(w, 4, 40)), pick(w, pick(w, w.present()...).packagers...)
	switch w.rand.IntN(5) {
	case 0:
		w.logOutage(slots)
	case 1:
		w.during(slots, "a packager does not hear the log", &p.deaf)
	case 2:
		w.skewLeader(slots, pick(w, -30*time.Hour, 6*time.Hour))
	case 3:
		w.replaceStore(&w.stores[w.rand.IntN(len(w.stores))])
	case 4:
		if w.log.down == 0 {
			w.suspend(slots)
		}
	}
}

// delay does one thing that slows archiving down.
func (w *world) delay() {
	r, s := pick(w, w.present()...), &w.stores[w.rand.IntN(len(w.stores))]
	slots, p := 1+w.rand.IntN(pick(w, 4, 12, 40)), pick(w, r.packagers...)
	switch w.rand.IntN(10) {
	case 0:
		w.impair(slots, "an archive is down", &r.down)
	case 1:
		w.impair(slots, "an archive is slow", &r.slow)
	case 2:
		w.fill(r, slots)
	case 3:
		w.crash(p, slots)
	case 4:
		w.regionOutage(r, slots)
	case 5:
		w.impair(slots, "a packager is paused", &p.paused)
	case 6:
		w.impair(slots, "a packager does not hear the stores", &p.cutOff)
	case 7:
		w.impair(slots, "a store is down", &s.down)
	case 8:
		w.during(slots, "a store does not hear a region", &s.deaf[r.n])
	case 9:
		w.restartFromOldDisk(p)
	}
}

// damage does one thing to what an archive has.
func (w *world) damage() {
	r := pick(w, w.present()...)
	switch draw := w.rand.IntN(6); {
	case draw == 0:
		w.wipe(r)
	case draw == 1:
		w.unmount(r, 1+w.rand.IntN(pick(w, 2, 30)))
	case draw < 4 && len(r.backups) > 0:
		w.rollBack(r, pick(w, r.backups...))
	case draw == 4 && len(r.backups) > 0:
		w.copyIn(r, pick(w, r.backups...))
	default:
		from := w.rand.IntN(w.span() + 1)
		w.rot(r, pick(w, w.channels...), between(from, from+pick(w, 1, 3, maxSpans)))
	}
}

// playRandom is the story of most seeds. A quarter have only changes of plan and trouble with the log, a quarter
// delays as well, and the rest damage too.
func playRandom(w *world) {
	for range pick(w, 1, 2, 2, 3, 3, 4) {
		w.addRegion(pick(w, retentions...), &place{})
	}
	events := []func(){w.changePlan, w.changePlan, w.disturbLog, w.delay, w.damage}
	events = events[:pick(w, 3, 4, 5, 5)]
	w.judge.gentle = len(events) == 3
	percent, secondAt := pick(w, 10, 25, 60), w.rand.IntN(100)
	for i := range (12 + w.rand.IntN(24)) * spanSlots {
		w.step(func() {
			if i == secondAt {
				first := w.slot + 1 + w.rand.Int64N(4)
				w.addChannel(first, first+1+w.rand.Int64N(30))
			}
			if w.chance(10) {
				w.backUp(pick(w, w.present()...))
			}
			for w.chance(percent) {
				pick(w, events...)()
			}
		})
	}
	w.settle()
}
