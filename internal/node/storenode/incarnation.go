package storenode

import (
	"context"
	"fmt"
	"runtime/debug"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/statelog"
)

// incarnation is one core, from its Open until the store stops, or it is replaced after a failed write. It is
// that core's Env. Work begun in one incarnation is never reported to the next.
type incarnation struct {
	*voter
	core    *store.Store
	disk    *statelog.Log
	writes  chan store.Write      // the core has one under way at most
	streams map[streamKey]*stream // that no Fetch has claimed; under the voter's lock

	// These are under that lock too.
	arrivals  arrivals
	hasQueued bool // envelopes, in this turn

	ctx context.Context // ends, under the voter's lock, with the reason
	end context.CancelCauseFunc

	writable  context.Context // ends with ctx, or before it when a write fails
	endWrites context.CancelCauseFunc

	inbox inbox
}

// do calls the core, unless its incarnation is over.
func (l *incarnation) do(call func(core *store.Store, now timeline.Instant) error) error {
	l.mu.Lock()
	defer l.leave()
	if l.ctx.Err() != nil {
		return context.Cause(l.ctx)
	}
	return call(l.core, timeline.Now())
}

// change is do, and a flush follows shortly.
func (l *incarnation) change(call func(core *store.Store, now timeline.Instant) error) error {
	return l.do(func(core *store.Store, now timeline.Instant) error {
		err := call(core, now)
		l.flushSoon()
		return err
	})
}

// tell is change for news that a core whose incarnation is over has no use for.
func (l *incarnation) tell(call func(core *store.Store, now timeline.Instant)) {
	_ = l.change(func(core *store.Store, now timeline.Instant) error { call(core, now); return nil })
}

// read asks the core a question. It works after the incarnation is over too, so that saved segments are
// served while the votes log is failing.
func (l *incarnation) read(ask func(core *store.Store, now timeline.Instant)) {
	l.mu.Lock()
	defer l.leave()
	ask(l.core, timeline.Now())
}

// leave must be deferred. It ends a call of the core, and then sends that call's envelopes. One that panics may leave the core half changed, so it ends
// the process with the lock still held. The panic moves to a goroutine of its own, since net/http recovers from a handler's.
func (l *incarnation) leave() {
	if cause := recover(); cause != nil {
		stack := debug.Stack()
		go func() { panic(fmt.Sprintf("in the store's core: %v\n\n%s", cause, stack)) }()
		select {}
	}
	l.watchArrivals()
	hasQueued := l.hasQueued
	l.hasQueued = false
	l.mu.Unlock()
	if hasQueued {
		l.node.mesh.Flush()
	}
}

// awaitSync returns once all that the core has been told is durable.
func (l *incarnation) awaitSync() error {
	if err := l.hung(); err != nil {
		return err
	}
	synced := make(chan struct{})
	_ = l.do(func(core *store.Store, now timeline.Instant) error { // writable has the same error
		core.AfterSync(func() { close(synced) })
		l.flush(now)
		return nil
	})
	timeout := time.NewTimer(policy.SyncPatience)
	defer timeout.Stop()
	select {
	case <-synced:
		return nil
	case <-l.writable.Done():
		return context.Cause(l.writable)
	case <-timeout.C:
		return errSlowVotes
	}
}

// workAside starts whatever a write has left for another goroutine. Closing the log waits for that.
func (l *incarnation) workAside(w store.Write) {
	work := l.disk.Aside()
	switch {
	case w.Draft != nil:
		go func() {
			work()
			l.tell((*store.Store).Drafted)
		}()
	case w.Switch:
		go work()
	}
}

func (l *incarnation) Send(to string, envelope []byte) {
	l.node.mesh.Queue(to, envelope)
	l.hasQueued = true
}

func (l *incarnation) Write(w store.Write)               { l.writes <- w }
func (l *incarnation) ReadLedger(e store.Excerpt) []byte { return l.disk.Read(e) }
func (l *incarnation) Release(inUse map[uint32]bool)     { l.node.media.Release(inUse) }
