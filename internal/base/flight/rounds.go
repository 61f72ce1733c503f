package flight

import (
	"context"
	"sync"
)

// Rounds lets callers share a call that starts after they have asked, as a barrier must. Those who ask while one is
// running share the next. The zero Rounds is ready.
type Rounds[V any] struct {
	mu   sync.Mutex
	last *round[V] // that has started
	next *round[V] // that has not
}

type round[V any] struct {
	done  chan struct{}
	value V
	err   error
}

// Do returns the result of work, or of another caller's. A caller that leaves does not end it, so it must bound its own time.
func (r *Rounds[V]) Do(ctx context.Context, work func(context.Context) (V, error)) (none V, err error) {
	r.mu.Lock()
	if r.next == nil {
		r.next = &round[V]{done: make(chan struct{})}
		go r.run(context.WithoutCancel(ctx), r.last, work)
	}
	ours := r.next
	r.mu.Unlock()

	select {
	case <-ours.done:
		return ours.value, ours.err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func (r *Rounds[V]) run(ctx context.Context, before *round[V], work func(context.Context) (V, error)) {
	if before != nil {
		<-before.done
	}

	r.mu.Lock()
	started := r.next
	r.last, r.next = started, nil
	r.mu.Unlock()

	started.value, started.err = work(ctx)
	close(started.done)
}
