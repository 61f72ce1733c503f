package sim

import (
	"time"

	"lockstep/internal/media/timeline"
)

// With steadyTime set, each process keeps its time as a node does. Without it the cores get their hosts' clocks as they are,
// which is the harder case of a new cluster whose nodes have agreed on nothing.

// keepSteadyTime must be called once the cluster is built.
func (w *world) keepSteadyTime() {
	w.steadyTime = true
	for _, p := range w.everyProcess() {
		p.steady = timeline.NewSteady(p.hostClocks())
	}
	var again func()
	again = func() {
		w.after(time.Second, again)
		for _, p := range w.everyProcess() {
			p.compareTime()
		}
	}
	again()
}

// hostClocks has a monotonic time that outlasts the process, as the host's does. Slewing moves a real host's two clocks alike.
func (p *process) hostClocks() timeline.Instant {
	return timeline.Instant{Mono: p.now, Wall: p.began.Add(p.now + p.wallError)}
}

func (p *process) compareTime() {
	if !p.running() {
		return
	}
	var said []timeline.Said
	for _, s := range p.stores {
		if s.process != p && s.running() && p.links[p.place][s.place].on {
			said = append(said, s.steady.Say(s.hostClocks()))
		}
	}
	p.steady = p.steady.Hear(p.hostClocks(), said...)
}

// powerOff kills a process with its host, so that the next cannot tell how long it was away.
func (p *process) powerOff() (undo func()) {
	saved, restart := p.steady.Say(p.hostClocks()), p.kill()
	return func() {
		p.steady = timeline.Steady{Basis: timeline.AtLeast, Time: saved.Time, Mono: p.now, Assumed: saved.Assumed}
		restart()
	}
}
