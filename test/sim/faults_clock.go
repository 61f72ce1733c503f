package sim

import (
	"time"

	"lockstep/internal/outcome"
)

// setClock steps a host's wall clock, and steps it back when the fault ends.
func (p *process) setClock(by time.Duration) (undo func()) {
	step := func(by time.Duration) {
		p.tracef("%s's clock steps by %v", p.name, by)
		p.wallError += by
		p.hadClockFault = true
		if s, ok := p.node.(*storeNode); ok {
			s.misled = true
		}
	}
	step(by)
	return func() { step(-by) }
}

func (w *world) drawSlew() time.Duration {
	return pick(w.dice, maxSlew, -maxSlew, w.dice.between(-maxSlew, maxSlew))
}

var clockFaults = []fault{
	{"wrong clock", true, func(w *world, site outcome.Site) func() {
		p, limit := pick(w.dice, w.processesAt(int(site))...), pick(w.dice, 3*time.Second, maxClockError)
		if p.wallError != 0 {
			return nil
		}
		return p.setClock(w.dice.between(-limit, limit))
	}},
	{"restart with a wrong clock", true, func(w *world, site outcome.Site) func() {
		p, limit := pick(w.dice, w.processesAt(int(site))...), maxClockError
		if site == w.unlucky {
			limit = pick(w.dice, limit, 20*time.Hour)
		}
		if p.wallError != 0 {
			return nil
		}
		p.kill()()
		return p.setClock(w.dice.between(-limit, limit))
	}},
	{"wrong clock at a packager", false, func(w *world, _ outcome.Site) func() {
		return w.anyPackager().setClock(w.dice.between(-maxClockError, maxClockError))
	}},
	{"clocks slew at a site", true, func(w *world, site outcome.Site) func() {
		ppm := w.drawSlew()
		return each(w.processesAt(int(site)), func(p *process) func() { return p.slew(ppm) })
	}},
	// Leases are at most risk when stores run fast and packagers slow.
	{"clocks slew everywhere", false, func(w *world, _ outcome.Site) func() {
		worst := w.dice.chance(0.5)
		return each(w.everyProcess(), func(p *process) func() {
			if !worst {
				return p.slew(w.drawSlew())
			} else if p.place < outcome.Sites {
				return p.slew(maxSlew)
			}
			return p.slew(-maxSlew)
		})
	}},
	{"source jumps", false, func(w *world, _ outcome.Site) func() {
		limit := pick(w.dice, time.Second, 6*time.Second, maxJump)
		src, by := &w.source, w.dice.between(-limit/2, limit)
		if (src.shift + by).Abs() > maxJump {
			return nil
		}
		w.tracef("the source jumps by %v", by)
		src.highest = max(src.highest, w.sourceTime())
		src.shift += by
		w.hadClockFault = true
		src.steady.on, src.flawless.on = false, false
		for _, s := range w.stores {
			s.misled = true
		}
		return nothing
	}},
	{"source silent", false, func(w *world, _ outcome.Site) func() { return add(&w.source.silent, 1) }},
	{"wild timestamp", false, func(w *world, _ outcome.Site) func() {
		ch := pick(w.dice, w.channels...)
		off := pick[time.Duration](w.dice, -1, 1) * w.dice.between(3*ch.SegmentDuration(), pick(w.dice, 2*time.Minute, 13*time.Hour))
		// Should it ever come to be believed, it is the right frame for its time.
		w.send(ch.frame(0, ch.streams[0].Grid.NearestFrame(max(w.live(ch)+off, 0))))
		return nothing
	}},
}
