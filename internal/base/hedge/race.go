// Package hedge chooses among sources that hold the same thing. A source is judged by what it
// delivers: one that is slow is passed over almost as soon as one that is silent.
package hedge

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"lockstep/internal/base/stack"
)

// Race is one round of asking. Each source is asked when the one before has failed or proved slow,
// and the first good answer wins. Only Try is called from other goroutines.
type Race[S, T any] struct {
	// Silent is how long a source has to start answering before the next is asked too. One that has
	// called Answering gets Slow in all.
	Silent, Slow time.Duration

	Next func() (S, bool)                    // the best source that has not been asked
	Try  func(context.Context, S) (T, error) // its context ends with the race

	Failed    func(S, error)
	Overtaken func(S) // it was asked before the winner, and had not finished
	Hedged    func()  // optional: a source was asked because another was slow
}

type attempt[S, T any] struct {
	source    S
	answering atomic.Bool
	answer    T
	err       error
}

type answeringKey struct{}

// Answering says, from within Try, that the source's answer has begun to arrive.
func Answering(ctx context.Context) {
	if flag, ok := ctx.Value(answeringKey{}).(*atomic.Bool); ok {
		flag.Store(true)
	}
}

// Run returns the first good answer, or false once every source has failed or ctx has ended.
func (r Race[S, T]) Run(ctx context.Context) (answer T, ok bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		finished = make(chan *attempt[S, T])
		running  []*attempt[S, T] // oldest first
		slowAt   time.Time
		timer    = time.NewTimer(r.Silent)
	)
	defer timer.Stop()
	askNext := func() bool {
		source, ok := r.Next()
		if !ok {
			return false
		}
		a := &attempt[S, T]{source: source}
		running, slowAt = append(running, a), time.Now().Add(r.Slow)
		timer.Reset(r.Silent)
		go func() {
			stack.Grow()
			a.answer, a.err = r.Try(context.WithValue(ctx, answeringKey{}, &a.answering), source)
			select {
			case finished <- a:
			case <-ctx.Done():
			}
		}()
		return true
	}
	for askNext(); len(running) > 0; {
		select {
		case <-ctx.Done():
			return answer, false
		case <-timer.C:
			if left := time.Until(slowAt); left > 0 && running[len(running)-1].answering.Load() {
				timer.Reset(left)
			} else if askNext() && r.Hedged != nil {
				r.Hedged()
			}
		case a := <-finished:
			i := slices.Index(running, a)
			if a.err == nil {
				for _, overtaken := range running[:i] {
					r.Overtaken(overtaken.source)
				}
				return a.answer, true
			}
			if ctx.Err() != nil { // the caller gave up, which is no fault of the source
				return answer, false
			}
			running = slices.Delete(running, i, i+1)
			r.Failed(a.source, a.err)
			askNext()
		}
	}
	return answer, false
}

// FirstWell returns the first of some sources to pass a check, or why none has. Each gets a head start on the next.
func FirstWell[S any](ctx context.Context, sources []S, headStart time.Duration, check func(context.Context, S) error) (S, error) {
	causes := []error{}
	well, found := Race[S, S]{
		Silent: headStart, Slow: headStart,
		Next: func() (next S, more bool) {
			if len(sources) == 0 {
				return next, false
			}
			next, sources = sources[0], sources[1:]
			return next, true
		},
		Try:       func(ctx context.Context, s S) (S, error) { return s, check(ctx, s) },
		Failed:    func(_ S, err error) { causes = append(causes, err) },
		Overtaken: func(S) {},
	}.Run(ctx)
	if !found {
		return well, cmp.Or(errors.Join(append(causes, ctx.Err())...), errors.New("there is none to ask"))
	}
	return well, nil
}
