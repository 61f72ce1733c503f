package store

import "time"

// maxFetches is how many fetches from one site each lane may have under way. Each takes a connection.
var maxFetches = [lanes]int{liveLane: 1024, catchUpLane: 512, backlogLane: 128, repairLane: 128}

const (
	// Every lane but the live one has only as many bytes under way as arrive within flowTime. More
	// would queue in the network, ahead of votes, until fetches time out and peers look dead.
	flowTime                    = 400 * time.Millisecond
	minFlow, firstFlow, maxFlow = 8 << 20, 32 << 20, 128 << 20
	// trickle is how many background fetches from a site go on while the live window waits for it.
	trickle = 2
)

// flow is one lane's fetches from one site.
type flow struct {
	running int
	bytes   int64
	growth  int64 // what it may have under way, less firstFlow
}

func (f *flow) begin(size int64) { f.running, f.bytes = f.running+1, f.bytes+size }

// end lets a full flow double in each quick round, and halves it in a slow one.
func (f *flow) end(size int64, took time.Duration) {
	if took > flowTime {
		f.growth = max(f.growth-size/2, minFlow-firstFlow)
	} else if 2*f.bytes >= firstFlow+f.growth {
		f.growth = min(f.growth+size, maxFlow-firstFlow)
	}
	f.running, f.bytes = f.running-1, f.bytes-size
}

// hasRoom reports whether a lane may start another fetch from a peer.
func (f *fetches) hasRoom(l lane, from *peer) bool {
	flow, most := &f.flows[l][from.site], maxFetches[l]
	if l > catchUpLane && (len(f.waiting[from.site]) > 0 || f.flows[catchUpLane][from.site].running > 0) {
		most = trickle
	}
	return flow.running < most && (l == liveLane || flow.bytes < firstFlow+flow.growth)
}
