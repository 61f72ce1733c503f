package transfer

import (
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

var maxFetches = [policy.FetchClasses]int{
	policy.LiveFetch: policy.LiveFetches, policy.CatchUpFetch: policy.CatchUpFetches,
	policy.BacklogFetch: policy.BackgroundFetches, policy.RepairFetch: policy.BackgroundFetches,
}

// flow is one class's fetches from one site.
type flow struct {
	running int
	large   int   // of those
	bytes   int64 // as the disk feels them
	onLink  int64 // as the link does
	growth  int64 // what it may have under way, less policy.FirstFlow

	headroom headroom // of a background class
	last     struct { // fetch to end
		size int64
		took time.Duration
	}
}

func (f *flow) begin(size int64) { f.add(1, size) }

// onLink returns how many bytes the fetch of a segment puts on a link.
func onLink(size int64) int64 { return max(size, policy.MinOnLink) }

func (f *flow) add(fetches int, size int64) {
	f.onLink += int64(fetches) * onLink(size)
	if f.running, f.bytes = f.running+fetches, f.bytes+int64(fetches)*max(size, policy.MinCharge); size >= SmallSegment {
		f.large += fetches
	}
}

// end lets a full flow double in each quick round, and halves it in a slow one.
func (f *flow) end(size int64, took time.Duration) {
	if charge := max(size, policy.MinCharge); took > policy.FlowTime {
		f.growth = max(f.growth-charge/2, policy.MinFlow-policy.FirstFlow)
	} else if 2*f.bytes >= policy.FirstFlow+f.growth {
		f.growth = min(f.growth+charge, policy.MaxFlow-policy.FirstFlow)
	}
	f.last.size, f.last.took = size, took
	f.add(-1, size)
}

// HasRoom reports whether a class may start another fetch from a peer.
func (s *Scheduler) HasRoom(l policy.FetchClass, from *health.Peer) bool {
	flow := &s.flows[l][from.Site]
	switch {
	case l == policy.LiveFetch:
		return flow.running < maxFetches[l]
	case l == policy.CatchUpFetch && flow.running >= maxFetches[l] && s.book.Clock.Overloaded():
		return false // more would only queue for the processor, ahead of the votes on these
	case l == policy.CatchUpFetch:
	case s.pace > 0 && flow.running >= s.pace, l == policy.RepairFetch && s.yieldsToLive(from):
		return false
	case s.catchingUp(from.Site) && (flow.running >= policy.Trickle || s.pending[from.Site] > 0):
		return false
	case flow.onLink >= s.ceiling(l, from), s.rests(flow, s.ceiling(l, from)):
		return false
	}
	return flow.large < maxFetches[l] && flow.bytes < policy.FirstFlow+flow.growth
}

// catchingUp reports whether the live window waits for a site's bytes.
func (s *Scheduler) catchingUp(site outcome.Site) bool {
	return len(s.waiting[policy.CatchUpFetch][site])+s.flows[policy.CatchUpFetch][site].running > 0
}

// share counts a fetch that begins. A full link is shared by connection, so even one background fetch at a time
// would take a third of it from the live window. Each must be earned by policy.TrickleShare times its bytes.
func (s *Scheduler) share(l policy.FetchClass, site outcome.Site, size int64) {
	switch pending := &s.pending[site]; {
	case l == policy.CatchUpFetch:
		*pending = max(0, *pending-size)
	case l > policy.CatchUpFetch && s.catchingUp(site):
		*pending += size * policy.TrickleShare
	case l > policy.CatchUpFetch:
		*pending = 0
	}
}
