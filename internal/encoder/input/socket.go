package input

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"lockstep/internal/plan/config"
)

const (
	// receiveBuffer holds what arrives while the processors are busy.
	receiveBuffer = 8 << 20
	retryEvery    = 250 * time.Millisecond
	sayEvery      = 10 * time.Second
)

// socket is a UDP socket, a call to an SRT sender, or an SRT listener. Only a listener has several feeds.
// Its lists are replaced and never altered, so that a receiver may take a lock under which subscriptions are closed.
type socket struct {
	address config.FeedAddress
	ctx     context.Context
	stop    context.CancelFunc
	feeds   list[*feed]
	rival   atomic.Pointer[rival]
	failed  func(error) // takes each failure after which the socket is kept; nil if the first ends it
}

// feed is what arrives at one address.
type feed struct {
	address       config.FeedAddress
	ctx           context.Context
	stop          context.CancelFunc
	subscriptions list[*Subscription]
	failure       atomic.Pointer[error] // the last, unless something has arrived since

	arbiter *arbiter // these two are for a listener's callers
	callers *semaphore.Weighted
}

// list is read by anyone, and changed by one at a time.
type list[T comparable] struct{ items atomic.Pointer[[]T] }

func (l *list[T]) all() []T {
	if items := l.items.Load(); items != nil {
		return *items
	}
	return nil
}

func (l *list[T]) add(item T) { l.items.Store(new(append(slices.Clone(l.all()), item))) }

func (l *list[T]) remove(item T) {
	l.items.Store(new(slices.DeleteFunc(slices.Clone(l.all()), func(other T) bool { return other == item })))
}

func newSocket(ctx context.Context, address config.FeedAddress) *socket {
	s := &socket{address: address}
	s.ctx, s.stop = context.WithCancel(ctx)
	return s
}

func (s *socket) add(address config.FeedAddress, sub *Subscription) {
	address.Host = s.address.Host // there are several ways to write "every address"
	for _, f := range s.feeds.all() {
		if f.address == address {
			sub.feed = f
		}
	}
	if sub.feed == nil {
		f := &feed{address: address, callers: semaphore.NewWeighted(maxCallers)}
		f.ctx, f.stop = context.WithCancel(s.ctx)
		f.arbiter, sub.feed = newArbiter(f.deliver), f
		s.feeds.add(f)
	}
	sub.feed.subscriptions.add(sub)
}

// remove reports whether the socket has other subscriptions.
func (s *socket) remove(sub *Subscription) (others bool) {
	f := sub.feed
	f.subscriptions.remove(sub)
	if len(f.subscriptions.all()) == 0 {
		s.feeds.remove(f)
		f.stop()
	}
	return len(s.feeds.all()) > 0
}

func (f *feed) deliver(p []byte) {
	f.failure.Store(nil)
	for _, sub := range f.subscriptions.all() {
		sub.take(p)
	}
}

func (s *socket) deliver(p []byte) {
	for _, f := range s.feeds.all() {
		f.deliver(p)
	}
}

// setFailure gives every feed a cause for its silence, or with nil takes it away.
func (s *socket) setFailure(err error) {
	for _, f := range s.feeds.all() {
		f.failure.Store(&err)
	}
}

// keep reads again after each failure, until the socket is stopped.
func (s *socket) keep(log *slog.Logger) {
	warn := rate.Sometimes{Interval: sayEvery}
	s.failed = func(err error) {
		s.setFailure(err)
		warn.Do(func() { log.Warn("cannot receive the feed, and will go on trying", "cause", err) })
	}
	for {
		err := s.read()
		if s.ctx.Err() != nil {
			return
		}
		s.failed(err)
		select {
		case <-s.ctx.Done():
			return
		case <-time.After(retryEvery):
		}
	}
}

// read returns when the socket fails or is stopped.
func (s *socket) read() error {
	read := s.readUDP
	switch s.address.Mode {
	case config.SRTCaller:
		read = s.call
	case config.SRTListener:
		read = s.listen
	}
	return fmt.Errorf("%s: %w", s.address, read())
}
