package mend

// This file has a store shed channels when its one lock is nearly always taken. Its processors may be idle and never stall, so
// nothing else shows that. See journal/overworked-stores.md.

import (
	"fmt"
	"math"
	"slices"
	"time"

	"lockstep/internal/control/load"
	"lockstep/internal/plan/config"
)

const (
	// A store is overworked once it has been locked for tooLocked of the time for overworkedAfter. It sheds channels, and others
	// take them, only as far as wellLocked. The difference is for the work of another site's loss, and keeps channels from moving on.
	tooLocked, wellLocked, overworkedAfter = 0.6, 0.45, 4 * time.Second
	// A lock that is full reads fullyLocked or more, since it is free while it changes hands. How much more work waits is not known,
	// so that store sheds all that others have time for.
	fullyLocked = 0.75
	// priorWeight is how much an average store counts in the estimate of what a segment costs a taker, which may have few to go by.
	priorWeight = 0.1
	// Below idleSegments a second, a store's lock is taken mostly for its ticks and heartbeats, which more channels do not add to.
	idleSegments = 20
	// guestCosts is how many times more another group's channel costs a store than its own, since it brings links and fills no batches.
	guestCosts = 2
)

// effort is what a store's Locked has been spent on.
type effort struct {
	segments float64       // a second, averaged like Locked
	overFor  time.Duration // for how long Locked has been tooLocked or more, and work has waited for that
}

func (n *node) observeEffort(segments float64, passed time.Duration) {
	n.effort.segments += (segments - n.effort.segments) * float64(passed) / float64(load.QuickSmoothing*load.ReportEvery)
	if n.effort.overFor += passed; n.Locked < tooLocked || !n.inTouch() || n.isOnTime() {
		n.effort.overFor = 0
	}
}

func (n *node) isOverworked() bool { return n.effort.overFor >= overworkedAfter }

// mostAreOverworked is true of a site that is catching up, or too small. Its few other stores would only be brought down too.
func (w *Watch) mostAreOverworked(site config.Site) bool {
	rest := slices.DeleteFunc(storesOf(site), func(name string) bool { return w.nodes[name] != nil && w.nodes[name].Locked >= tooLocked })
	return 2*len(rest) < len(site.Stores)
}

func (n *node) overwork(name string) string {
	return fmt.Sprintf("%s is overworked: its lock is taken %.0f%% of the time", name, 100*n.Locked)
}

// excess returns how many segments a second the failed store should lose, beyond the moves that the plan has already.
func (r *relief) excess() float64 {
	n := r.nodes[r.failed]
	if n.pace.outpaced || n.Locked >= fullyLocked {
		return math.Inf(1)
	}
	keeps := n.effort.segments * wellLocked / n.Locked
	return r.room.Peak(r.failed, load.Moment(r.room.Now().Add(worthLeaving))).Segments - keeps
}

// segmentCosts returns how much of each store's time one more segment a second would take. A store that makes slots late is no guide to others.
func (r *relief) segmentCosts(stores []string) map[string]float64 {
	var locked, segments, count float64
	for _, n := range r.nodes {
		if n.inTouch() && n.Locked > 0 && n.holdsUp.Late == 0 {
			locked, segments, count = locked+n.Locked, segments+n.effort.segments, count+1
		}
	}
	costs, weight := map[string]float64{}, priorWeight/max(count, 1)
	for _, name := range stores {
		n := r.nodes[name]
		costs[name] = (n.Locked + weight*locked) / max(n.effort.segments+weight*segments, idleSegments)
		if giver, taker := r.room.Nodes.Store(r.failed), r.room.Nodes.Store(name); giver != nil && giver.Group != taker.Group {
			costs[name] *= guestCosts
		}
	}
	return costs
}

// withTimeFor returns those of some stores that would be no more than wellLocked with one more channel, and with all that they have been given.
// If there are none, a channel that has stalled is still better off at one that may just keep up.
func (r *relief) withTimeFor(stores []string, costs map[string]float64, need load.Demand) []string {
	soon := load.Period{From: r.room.Now().Unix(), To: r.room.Now().Add(lookAhead).Unix()}
	within := func(limit float64) []string {
		return slices.DeleteFunc(slices.Clone(stores), func(name string) bool {
			n := r.nodes[name]
			return n.Locked+costs[name]*max(0, r.room.Expected(name, soon).Segments+need.Segments-n.effort.segments) > limit
		})
	}
	if roomy := within(wellLocked); len(roomy) > 0 || r.nodes[r.failed].Locked < fullyLocked && !r.isWaitedFor(r.failed) {
		return roomy
	}
	return within(tooLocked)
}
