package storenode

import (
	"sync"
	"time"

	"lockstep/internal/store"
	"lockstep/internal/store/ingest"
	"lockstep/internal/timeline"
)

// After habit slots in a row that were fetched from one peer, the next is prefetched from it. One
// drop-out can spoil two. A single slot is enough if this site's encoder made other bytes of it.
const habit = 3

// lookout foresees which of a track's slots will need a peer's bytes, and starts them on their way
// while the slot is still being made. There are two signs: the upload stalls while only one other
// site can vote; or fetching has become a habit, because encoders differ or this site's is dead.
//
// A wrong guess costs bytes and nothing else. The core takes a prefetched copy only through a Fetch
// of that very digest.
type lookout struct {
	mu         sync.Mutex
	ref        store.Ref // the track
	pace       ingest.Pace
	alarm      *time.Timer
	own        ingest.Copy  // the last that this site's encoder finished
	prefetches [2]*prefetch // by slot

	fetchedSlot timeline.Slot
	fetchedFrom string
	fetchedAt   time.Duration
	fetchedRun  int
}

// patience is how long overdue an upload's next bytes may be.
func (n *node) patience() time.Duration { return n.lineup.Load().cluster.RepairAfter / 2 }

// advance notes that the upload of a copy that may still be complete has reached mediaTime.
func (k *lookout) advance(n *node, ref store.Ref, mediaTime time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.pace.Advance(ref.Slot, mediaTime, timeline.Mono())
	if p := k.prefetchOf(ref.Slot); p != nil && k.pace.Delay() <= p.delay+n.patience() {
		k.callOff(p) // it has caught up
	}
	k.setAlarm(n, ref)
}

func (k *lookout) end(n *node, ref store.Ref, c ingest.Copy) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.own = c
	k.pace.End(c, ref.Channel.Segment, timeline.Mono())
	if p := k.prefetchOf(ref.Slot); p != nil && c.Verdict == ingest.Complete {
		k.callOff(p)
	}
	k.setAlarm(n, ref)
}

func (k *lookout) prefetchOf(slot timeline.Slot) *prefetch {
	if p := k.prefetches[slot&1]; p != nil && p.Slot == slot {
		return p
	}
	return nil
}

// callOff ends a prefetch that a stall began, unless a Fetch is waiting for it.
func (k *lookout) callOff(p *prefetch) {
	if p.stalled && !p.claimed {
		p.cancel()
		k.prefetches[p.Slot&1] = nil
	}
}

func (k *lookout) setAlarm(n *node, ref store.Ref) {
	_, due := k.pace.Due(ref.Channel.Segment)
	wait := due + n.patience() - timeline.Mono()
	if k.ref = ref; k.alarm == nil {
		k.alarm = time.AfterFunc(wait, func() { k.stall(n) })
	} else {
		k.alarm.Reset(wait)
	}
}

func (k *lookout) stall(n *node) {
	k.mu.Lock()
	defer k.mu.Unlock()
	slot, due := k.pace.Due(k.ref.Channel.Segment)
	if timeline.Mono() < due+n.patience() {
		return
	}
	p := &prefetch{Ref: k.ref, stalled: true, delay: k.pace.Delay()}
	p.Slot = slot
	l, lone := n.voter.current(), false
	l.read(func(core *store.Store, now timeline.Instant) { p.from, lone = core.LoneSupplier(p.Ref, now) })
	if lone {
		k.start(l, p)
	}
}

// fetched notes a live slot's Fetch that has succeeded.
func (k *lookout) fetched(l *life, f store.Fetch) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if f.Slot <= k.fetchedSlot || f.Value.Size < store.SmallSegment {
		return
	}
	now := timeline.Mono()
	catchingUp := now-k.fetchedAt < f.Channel.Duration()/4
	if f.Slot != k.fetchedSlot+1 || f.From != k.fetchedFrom || catchingUp {
		k.fetchedRun = 0
	}
	k.fetchedSlot, k.fetchedFrom, k.fetchedAt, k.fetchedRun = f.Slot, f.From, now, k.fetchedRun+1
	differ := k.own.Slot == f.Slot && k.own.Verdict == ingest.Complete && k.own.Value != f.Value
	if k.fetchedRun >= habit || differ && !catchingUp {
		p := &prefetch{Ref: f.Ref, from: f.From}
		p.Slot++
		k.start(l, p)
	}
}

func (k *lookout) start(l *life, p *prefetch) {
	old := k.prefetches[p.Slot&1]
	if old != nil && old.Slot >= p.Slot {
		return
	}
	if p.start(l) {
		k.prefetches[p.Slot&1] = p
	}
}

// claim returns the slot's prefetch, once, if it has one.
func (k *lookout) claim(slot timeline.Slot) *prefetch {
	k.mu.Lock()
	defer k.mu.Unlock()
	p := k.prefetchOf(slot)
	if p == nil || p.claimed {
		return nil
	}
	p.claimed = true
	return p
}
