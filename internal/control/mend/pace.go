package mend

// This file finds the stores and encoders that are steadily slower than others of their site. See journal/slow-machines.md.

import (
	"math"
	"slices"
	"time"

	"lockstep/internal/control/load"
)

const (
	// wakeups is roughly how often a slot waits for a node's processors on its way through. One stall among them makes it late.
	wakeups = 10
	// costlyWait is the shortest that takes a slot past half a second.
	costlyWait = 200 * time.Millisecond
	// A node may make toleratedShare of its slots late for good. It is outpaced once the rest add up to patience's worth of slots.
	// No second counts for more than all its slots, so a short burst is never enough, however hard.
	toleratedShare, patience = 0.3, 5 * time.Second

	// A node that has been outpaced must be quick for firstRest before it gets any channel that could stay where it is. That grows fourfold
	// with each further spell, up to maxSpells of them, until it has been quick for spellMemory.
	firstRest, maxSpells, spellMemory = time.Minute, 4, 3 * time.Hour
)

// pace is how a node has compared with the quickest of its site and role. When all are slow, none is outpaced.
type pace struct {
	usual    float64       // its stalled share, averaged over load.Smoothing reports
	arrears  time.Duration // how many seconds' worth of its slots were late, beyond those tolerated
	outpaced bool          // from when arrears reach patience until they are 0
	spells   int           // of being outpaced
	endedAt  time.Duration // the last of them, by Watch.running
}

// yardstick is the stalled share that others are compared with. It is the worse of two averages, since among many hosts that are
// alike, one is always having a few good seconds.
func (n *node) yardstick() float64 { return max(n.Stalled, n.pace.usual) }

// isOnTime reports whether a node says that none of its work has waited long, whatever its stalls add up to.
func (n *node) isOnTime() bool { return n.Behind > 0 && n.Behind < costlyWait }

// lateShare estimates how many of a node's slots meet a stall. It leaves out the stalls that another's yardstick could account for.
func lateShare(stalled, yardstick float64) float64 {
	return 1 - math.Pow(1-max(0, stalled-load.MuchQuicker*yardstick), wakeups)
}

// observePace compares some nodes that could take each other's channels.
func (w *Watch) observePace(room *load.Room, names []string, passed time.Duration) {
	yardsticks := []float64{1}
	for _, name := range names {
		if n := w.nodes[name]; n.Well() {
			n.pace.usual += (n.LastStalled - n.pace.usual) * float64(passed) / float64(load.Smoothing*load.ReportEvery)
			yardsticks = append(yardsticks, n.yardstick())
		}
	}
	slices.Sort(yardsticks)
	quickest := yardsticks[(len(yardsticks)-1)/10] // in a large site it takes a tenth of them, since one may be lucky or idle
	for _, name := range names {
		n, late := w.nodes[name], 0.0
		if n.inTouch() && !n.isOnTime() {
			late = lateShare(n.LastStalled, quickest)
		}
		n.pace.observe(time.Duration((late-toleratedShare)*float64(passed)), w.running)
		room.Shun(name, n.pace.isShunned(w.running) || n.Locked >= wellLocked)
	}
}

func (p *pace) observe(more, now time.Duration) {
	p.arrears = min(max(p.arrears+more, 0), patience)
	if !p.outpaced && p.arrears == patience {
		p.spells, p.outpaced = min(p.spells+1, maxSpells), true
	}
	if p.outpaced {
		p.outpaced, p.endedAt = p.arrears > 0, now
	} else if now-p.endedAt >= spellMemory {
		p.spells = 0
	}
}

// rest keeps channels off a node that has just lost some for being late, as after a first spell.
func (p *pace) rest(now time.Duration) { p.spells, p.endedAt = max(p.spells, 1), now }

// isShunned is true from halfway to being outpaced, since it costs little to send a new channel elsewhere, until the rest is over.
func (p *pace) isShunned(now time.Duration) bool {
	return p.arrears >= patience/2 || p.spells > 0 && now-p.endedAt < firstRest<<(2*(p.spells-1))
}

// Quick reports whether a store or encoder is neither slow nor shunned.
func (w *Watch) Quick(name string) bool {
	return w.keepsPace(name) && w.nodes[name].Locked < wellLocked
}

// keepsPace leaves the node's own load out of account.
func (w *Watch) keepsPace(name string) bool {
	n := w.nodes[name]
	return n != nil && !n.Slow && !n.pace.isShunned(w.running)
}

// SlowNodes returns the Stalled of each node in touch that is slow or outpaced.
func (w *Watch) SlowNodes(room *load.Room) map[string]float64 {
	slow := room.SlowNodes()
	for name, n := range w.nodes {
		if n.pace.outpaced && n.inTouch() {
			slow[name] = n.Stalled
		}
	}
	return slow
}
