package store

import "time"

// maxFetches is how many fetches from one site each lane may have under way. Each takes a connection,
// but outside the live lane small ones share requests, and only their bytes count.
var maxFetches = [lanes]int{liveLane: 1024, catchUpLane: 512, backlogLane: 128, repairLane: 128}

const (
	// Every lane but the live one has only as many bytes under way as arrive within flowTime. More
	// would queue in the network, ahead of votes, until fetches time out and peers look dead.
	flowTime                    = 400 * time.Millisecond
	minFlow, firstFlow, maxFlow = 8 << 20, 32 << 20, 128 << 20
	// minCharge is what a smaller segment counts as, since it too takes a read and a sync.
	minCharge = 32 << 10
	// trickle is how many background fetches from a site go on while the live window waits for it.
	trickle = 2
)

// flow is one lane's fetches from one site.
type flow struct {
	running int
	large   int // of those
	bytes   int64
	growth  int64 // what it may have under way, less firstFlow
}

func (f *flow) begin(size int64) { f.add(1, size) }

func (f *flow) add(fetches int, size int64) {
	if f.running, f.bytes = f.running+fetches, f.bytes+int64(fetches)*max(size, minCharge); size >= SmallSegment {
		f.large += fetches
	}
}

// end lets a full flow double in each quick round, and halves it in a slow one.
func (f *flow) end(size int64, took time.Duration) {
	if charge := max(size, minCharge); took > flowTime {
		f.growth = max(f.growth-charge/2, minFlow-firstFlow)
	} else if 2*f.bytes >= firstFlow+f.growth {
		f.growth = min(f.growth+charge, maxFlow-firstFlow)
	}
	f.add(-1, size)
}

// hasRoom reports whether a lane may start another fetch from a peer.
func (f *fetches) hasRoom(l lane, from *peer) bool {
	flow, catchUp := &f.flows[l][from.site], &f.flows[catchUpLane][from.site]
	switch {
	case l == liveLane:
		return flow.running < maxFetches[l]
	case l > catchUpLane && flow.running >= trickle && len(f.waiting[catchUpLane][from.site])+catchUp.running > 0:
		return false
	}
	return flow.large < maxFetches[l] && flow.bytes < firstFlow+flow.growth
}
