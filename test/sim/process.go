package sim

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// node is a role's host code, as far as its process needs to know it.
type node interface {
	boot()   // builds the core from the disk
	die()    // loses what was in memory
	reload() // takes up the host's cluster file
	receive(from string, envelope []byte)
}

// process is one node on a host of its own, which can be killed, paused and given a wrong clock.
type process struct {
	*world
	node  node
	name  string
	place int // sites first, then regions

	upgradedAt time.Duration // until then it stands for an older release; see RunUpgrade

	file      *config.Cluster // the host's copy of the cluster file
	staleFile int             // faults that keep a newer one from it
	wrongFile func(*config.Cluster)

	up          bool
	kills       int // faults that keep it down
	pauses      int
	incarnation int // counts starts; an event made for one life never reaches the next
	born        time.Duration
	healthy     spell
	configured  spell // it has the right file, and a clock within the allowed skew
	absences    []absence
	processor
	connections map[*process]*connection

	wallError time.Duration
	steady    timeline.Steady
	clock     oscillator
	bornAt    time.Duration // its reading at this start
	slewing   bool
}

func (p *process) instant() timeline.Instant {
	now := p.hostClocks()
	if p.steadyTime {
		now = p.steady.Read(now)
	}
	now.Mono = p.mono()
	return now
}

func (p *process) running() bool { return p.up && p.pauses == 0 }

// settings returns the cluster file as the node reads it.
func (p *process) settings() *config.Cluster {
	if p.wrongFile != nil {
		return edited(p.file, p.wrongFile)
	}
	return p.file
}

func (p *process) refreshFile() {
	if p.staleFile == 0 && p.file != p.cluster {
		p.file = p.cluster
		p.later(0, p.node.reload)
	}
}

// later runs f in d, unless this life ends first.
func (p *process) later(d time.Duration, f func()) { p.laterIn(prompt, d, f) }

// laterIn is later for any lane of the processor.
func (p *process) laterIn(l lane, d time.Duration, f func()) {
	p.push(event{at: p.now + d, lane: l, owner: p, incarnation: p.incarnation, run: f})
}

// every runs f each period, for this life.
func (p *process) every(period time.Duration, f func()) {
	var again func()
	again = func() {
		p.later(period, again)
		f()
	}
	p.later(p.dice.between(0, period), again)
}

func (p *process) start() {
	if p.up || p.kills > 0 {
		return
	}
	p.tracef("%s starts", p.name)
	p.up, p.born, p.bornAt = true, p.now, p.clock.at(p.now)
	p.incarnation++
	p.node.boot()
}

// crash ends this life. The caller sees to the next.
func (p *process) crash() {
	if !p.up {
		return
	}
	p.tracef("%s dies", p.name)
	p.up, p.queues, p.draining, p.busyUntil = false, [lanes][]event{}, 0, 0
	p.node.die()
	p.observe()
}

func (p *process) kill() (undo func()) {
	p.kills++
	p.crash()
	return func() {
		p.kills--
		p.after(p.dice.between(0, 100*ms), p.start)
	}
}

// pause holds every event, and delivers them in order afterwards.
func (p *process) pause() (undo func()) {
	p.tracef("%s pauses", p.name)
	p.pauses++
	p.observe()
	return func() {
		p.pauses--
		p.awaitBacklog()
	}
}
