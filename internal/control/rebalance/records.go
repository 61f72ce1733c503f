package rebalance

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/control/load"
	"lockstep/internal/plan/config"
)

const (
	// failedAfter is how long a node is unfit before that counts as a failure. It is longer than a restart.
	failedAfter = 10 * time.Second
	// A node must be fit for firstProbation before it is given channels that could stay where they are. Each failure makes that
	// four times as long, up to maxFailures of them, until it has been fit for forgetAfter.
	firstProbation = time.Minute
	maxFailures    = 3
	forgetAfter    = 3 * time.Hour
)

// record is how a node has fared.
type record struct {
	fit      time.Duration // for how long it has been
	unfit    time.Duration // rises while it is not, and falls while it is, so that one good second hides nothing
	failed   bool          // from when unfit reaches failedAfter until it is 0 again
	failures int
	slow     bool // it takes no channel that could go elsewhere, or stay
	// unseen is the cores that its newest channels were measured to use elsewhere beyond their estimate. It fades as its own average takes them in.
	unseen float64
	// relievers are the packagers that have taken its channels since it failed.
	relievers []string
}

// Observe takes in the newest reports. Every member calls it, so a new leader need not begin again. trusted and quick are package mend's word on a store or encoder.
func (b *Balancer) Observe(room *load.Room, trusted, quick func(node string) bool) {
	known, nodes := b.records, room.Nodes.Nodes()
	silent := slices.DeleteFunc(slices.Clone(nodes), func(n config.Node) bool { return !isDead(room.Health(n.Name)) })
	b.inTouch += DecideEvery
	if 2*len(silent) > len(nodes) {
		b.inTouch = 0
	}
	b.records = make(map[string]*record, len(known))
	quickest := quickestPackagers(room)
	for _, node := range nodes {
		r, h := known[node.Name], room.Health(node.Name)
		if r == nil {
			r = new(record)
		}
		b.records[node.Name], r.unseen = r, r.unseen-r.unseen/load.Smoothing
		switch {
		case isDead(h) && b.inTouch < failedAfter: // this member may be the one that was cut off
			r.fit = 0
		case !h.Heard:
			r.failed = h.Silent >= firstProbation // it may still be starting
		case node.Role == "packager" && quickest[node.Place].Outpaces(h): // which has taken as long to find out
			r.observe(false, failedAfter)
		case node.Role == "packager":
			r.observe(h.Well(), h.Silent)
			r.slow = h.Slow
		default:
			r.observe(h.Well() && trusted(node.Name), h.Silent)
			r.slow = !quick(node.Name)
		}
	}
}

// quickestPackagers returns each region's. A slow packager has failed only if that one is much quicker, or a busy spell of the
// whole region would leave them all on probation.
func quickestPackagers(room *load.Room) map[string]load.Health {
	quickest := map[string]load.Health{}
	for _, region := range room.Nodes.Regions {
		var names []string
		for _, p := range region.Packagers {
			names = append(names, p.Name)
		}
		quickest[region.Name] = room.Quickest(names)
	}
	return quickest
}

func (r *record) observe(isFit bool, silent time.Duration) {
	if isFit {
		r.fit, r.unfit = r.fit+DecideEvery, max(r.unfit-DecideEvery/2, 0)
	} else {
		r.fit, r.unfit = 0, min(max(r.unfit+DecideEvery, silent), failedAfter)
	}
	if r.unfit == failedAfter && !r.failed {
		r.fail()
	}
	r.failed = r.unfit == failedAfter || r.failed && r.unfit > 0
	if r.fit >= forgetAfter {
		r.failures = 0
	}
}

func (r *record) fail() { r.fit, r.failures, r.relievers = 0, min(r.failures+1, maxFailures), nil }

// isProven reports whether the node may take any channel.
func (r *record) isProven() bool { return !r.slow && r.fit >= firstProbation<<(2*r.failures) }

// isSteady reports whether the node can be relied on just now.
func (r *record) isSteady() bool { return r != nil && r.fit >= failedAfter }

func (r *record) onProbation() bool { return r.failures > 0 && !r.isProven() }

func isDead(h load.Health) bool { return h.Silent >= load.SilentAfter }

// failure says what is wrong with a packager that has failed.
func failure(packager string, h load.Health) string {
	if isDead(h) {
		return fmt.Sprintf("%s has been silent for %s", packager, h.Silent.Round(time.Second))
	}
	return h.Slowness(packager)
}
