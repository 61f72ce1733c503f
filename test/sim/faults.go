package sim

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
)

// maxClockError and maxJump together stay within the allowed skew between a host and the source.
const maxClockError, maxJump = 60 * time.Second, 40 * time.Second

// fault is one kind of trouble. begin returns how to end it, or nil if it cannot happen just now.
type fault struct {
	name  string
	local bool // it harms only the site that it is given
	begin func(w *world, site outcome.Site) (undo func())
}

type activeFault struct {
	fault
	site outcome.Site
	undo func()
}

var faults = slices.Concat(processFaults, networkFaults, diskFaultKinds, clockFaults, inputFaults, operatorFaults, planFaults, groupFaults, loadFaults)

// disturb starts faults for a while, at one site only if one is given.
func (w *world) disturb(menu []fault, d time.Duration, only *outcome.Site) {
	gap := pick(w.dice, time.Second, 3*time.Second, 8*time.Second)
	for end := w.now + d; w.now < end; w.runFor(min(w.dice.between(0, gap), end-w.now)) {
		f := &activeFault{fault: pick(w.dice, menu...), site: w.anySite()}
		if w.dice.chance(0.3) {
			f.site = w.unlucky
		}
		if only != nil {
			if f.site = *only; !f.local {
				continue
			}
		}
		if w.dice.chance(w.cunning) {
			w.awaitMoment(f.site, pick(w.dice, moments...))
		}
		if f.undo = f.begin(w, f.site); f.undo == nil {
			continue
		}
		w.tracef("FAULT %s, site %d", f.name, f.site)
		w.mark("fault: " + f.name)
		w.observe()
		w.faults = append(w.faults, f)
		lasts := w.dice.between(0, pick(w.dice, 300*ms, 2*time.Second, 6*time.Second, 30*time.Second))
		w.after(lasts, func() { w.heal(func(other *activeFault) bool { return other == f }) })
	}
}

func (w *world) heal(which func(*activeFault) bool) {
	for _, f := range slices.Clone(w.faults) {
		if which(f) {
			w.tracef("HEALED %s, site %d", f.name, f.site)
			w.faults = slices.DeleteFunc(w.faults, func(other *activeFault) bool { return other == f })
			f.undo()
		}
	}
	w.observe()
}

func nothing() {}

// add raises a count or a sum until the fault ends.
func add[T int | time.Duration](to *T, amount T) (undo func()) {
	*to += amount
	return func() { *to -= amount }
}

func together(undos ...func()) func() {
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

func each[T any](all []T, begin func(T) func()) func() {
	var undos []func()
	for _, one := range all {
		undos = append(undos, begin(one))
	}
	return together(undos...)
}

func (w *world) processesAt(place int) []*process {
	return slices.DeleteFunc(w.everyProcess(), func(p *process) bool { return p.place != place })
}

func (w *world) storeAt(site outcome.Site) *storeNode {
	ch := pick(w.dice, w.channels...)
	return w.voter(ch, site, w.liveSlot(ch))
}

func (w *world) anyPackager() *packagerNode { return pick(w.dice, w.packagers...) }
