package storenode

import (
	"sync"
	"time"
)

// priority ranks reads. Ingest and votes rank above both, and wait in no lane.
type priority int

const (
	live priority = iota
	low
	priorities
)

func (p priority) String() string { return [...]string{"live", "low"}[p] }

const readWait = 2 * time.Second

// readLimits are in bytes and in reads. A small segment is charged as minCharge, which bounds how
// many reads compete with ingest for the processors.
var readLimits = [priorities]struct{ memory, minCharge, disk, queue int64 }{
	live: {memory: 64 << 20, minCharge: 128 << 10, disk: 32, queue: 8192},
	low:  {memory: 16 << 20, minCharge: 1 << 20, disk: 8, queue: 1024},
}

// reads shares out the disk, and the memory that answers take while they are sent. Each peer has
// its own memory, so one that stops reading holds up nobody else.
type reads struct {
	disk [priorities]*lane

	mu     sync.Mutex
	memory map[peerPriority]*lane
}

type peerPriority struct {
	peer string // from a certificate, so the authority bounds their number
	priority
}

func newReads() *reads {
	r := &reads{memory: map[peerPriority]*lane{}}
	for p, limits := range readLimits {
		r.disk[p] = newLane(limits.disk, limits.queue, readWait)
	}
	return r
}

// memoryFor returns a peer's lane, and how much of it a segment of that size takes.
func (r *reads) memoryFor(peer string, p priority, size int64) (*lane, int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	key, limits := peerPriority{peer, p}, readLimits[p]
	if r.memory[key] == nil {
		r.memory[key] = newLane(limits.memory, limits.queue, readWait)
	}
	return r.memory[key], min(max(size, limits.minCharge), limits.memory)
}
