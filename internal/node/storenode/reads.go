package storenode

import (
	"context"
	"sync"

	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// priority ranks reads. Ingest and votes rank above them all, and wait in no lane. The scrub and moves
// rank below, and rest while ingest is behind.
type priority = wire.Priority

// readLimits are in bytes and in reads. A small segment is charged as minCharge, which bounds how
// many reads compete with ingest for the processors. While higher work waits for the disk, a class
// has only one read at a time, and a queue of squeezed: so the lowest is refused first, and none starves.
var readLimits = [wire.Priorities]struct{ memory, minCharge, disk, queue, squeezed int64 }{
	wire.Live:      {memory: 64 << 20, minCharge: 128 << 10, disk: 32, queue: 8192},
	wire.Single:    {memory: 16 << 20, minCharge: 1 << 20, disk: 8, queue: 1024, squeezed: 64},
	wire.Recording: {memory: 16 << 20, minCharge: 1 << 20, disk: 8, queue: 1024, squeezed: 16},
	wire.Rewind:    {memory: 16 << 20, minCharge: 1 << 20, disk: 8, queue: 1024, squeezed: 4},
	wire.Refill:    {memory: 16 << 20, minCharge: 1 << 20, disk: 4, queue: 1024, squeezed: 1},
}

// reads shares out the disk, and the memory that answers take while they are sent. Each peer has
// its own memory, so one that stops reading holds up nobody else.
type reads struct {
	disk, squeezed [wire.Priorities]*lane

	mu     sync.Mutex
	memory map[peerPriority]*lane
}

type peerPriority struct {
	peer     string // from a certificate, so the authority bounds their number
	priority priority
}

func newReads() *reads {
	r := &reads{memory: map[peerPriority]*lane{}}
	for p, limits := range readLimits {
		r.disk[p], r.squeezed[p] = newLane(limits.disk, limits.queue, policy.ReadWait), newLane(1, limits.squeezed, policy.ReadWait)
	}
	return r
}

// enterDisk waits for a turn to read, which ends with leave.
func (r *reads) enterDisk(ctx context.Context, p priority, ingestBehind bool) (leave func(), err error) {
	turns := r.disk[p]
	for higher := range p {
		if ingestBehind || r.disk[higher].queue.Load()+r.squeezed[higher].queue.Load() > 0 {
			turns = r.squeezed[p]
		}
	}
	if err := turns.enter(ctx, 1); err != nil {
		return nil, err
	}
	return func() { turns.leave(1) }, nil
}

// memoryFor returns a peer's lane, and how much of it a segment of that size takes.
func (r *reads) memoryFor(peer string, p priority, size int64) (*lane, int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	key, limits := peerPriority{peer, p}, readLimits[p]
	if r.memory[key] == nil {
		r.memory[key] = newLane(limits.memory, limits.queue, policy.ReadWait)
	}
	return r.memory[key], min(max(size, limits.minCharge), limits.memory)
}
