package gatewaynode

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"lockstep/internal/encoder/gateway"
)

const (
	// maxBitrate is the most that is read of one push, after a burst of maxBurst bytes.
	maxBitrate, maxBurst = 60_000_000, 16 << 20
	// maxAhead is how far a sender may run ahead of real time. ffmpeg starts with the 5 s of a live source that it has probed.
	maxAhead = 8 * time.Second
	// maxBehind is the most that a sender may make up for after a stall.
	maxBehind = time.Minute
	// clockError is how much faster than ours a sender's clock may run, as one part in so many.
	clockError = 2000
	// logLasts is how long packets can be fetched. In that time an encoder hears of a new push, or calls again after a break.
	logLasts = 4 * time.Second
)

var errNoPictures = errors.New("it brought no pictures")

// push is one sender's connection. Its goroutine owns the remuxer, and encoders read its log, each at its own pace.
type push struct {
	id, channel string
	key         gateway.Digest
	ctx         context.Context
	end         context.CancelCauseFunc
	announce    func(gateway.Digest)
	unwantedFor time.Duration // under the gateway's lock
	beganCutOff bool          // likewise; its site was, and has been ever since

	remuxer *gateway.Remuxer
	bytes   *rate.Limiter
	played  time.Duration // by the pictures that have been logged
	dueAt   time.Time     // when those would have come in real time

	mu      sync.Mutex
	sender  gateway.Sender
	readyAt time.Time // when its first packets were logged
	log     []entry
	first   uint64        // the number of the oldest entry
	grew    chan struct{} // closed, and replaced, at each change
}

type entry struct {
	at      time.Time
	packets []byte
}

func newPush(ctx context.Context, id string, want gateway.Want, sender gateway.Sender, announce func(gateway.Digest)) *push {
	p := &push{id: id, channel: want.Channel, key: want.Key, announce: announce, sender: sender, grew: make(chan struct{})}
	p.sender.Heard, p.remuxer, p.bytes = sender.Began, gateway.NewRemuxer(want.Rate), rate.NewLimiter(maxBitrate/8, maxBurst)
	p.ctx, p.end = context.WithCancelCause(ctx)
	return p
}

// passOn logs what the remuxer has made of so many bytes. It then waits while the sender is over maxBitrate.
func (p *push) passOn(received int) error {
	now, played := time.Now(), p.remuxer.Played()-p.played
	if p.played == 0 {
		p.dueAt = now
	}
	if packets := p.remuxer.Take(); packets != nil && p.append(packets, now) {
		p.announce(p.key)
	}
	if played > 0 {
		p.mu.Lock()
		p.sender.Heard, p.sender.Media = now, p.remuxer.Media()
		p.mu.Unlock()
		p.played += played
		p.dueAt = now.Add(max(p.dueAt.Sub(now), -maxBehind) + played - played/clockError)
	}
	return p.bytes.WaitN(p.ctx, min(received, maxBurst))
}

// overrun returns for how long the sender would have to wait to be within maxAhead of real time.
func (p *push) overrun() time.Duration { return max(time.Until(p.dueAt), maxAhead) - maxAhead }

// append reports whether the packets are the first.
func (p *push) append(packets []byte, now time.Time) (areFirst bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if areFirst = p.readyAt.IsZero(); areFirst {
		p.readyAt, p.sender.Heard = now, now
	}
	p.log = append(p.log, entry{now, packets})
	for now.Sub(p.log[0].at) > logLasts {
		p.log[0] = entry{}
		p.log, p.first = p.log[1:], p.first+1
	}
	p.wakeReaders()
	return areFirst
}

func (p *push) wakeReaders() {
	close(p.grew)
	p.grew = make(chan struct{})
}

// finish logs the last packets, and returns why the push has ended. err is why its connection brings no more.
func (p *push) finish(err error) error {
	p.end(err)
	cause := context.Cause(p.ctx)
	switch {
	case errors.Is(cause, errNoPictures):
		cause = p.remuxer.WhyNoPictures()
	case errors.Is(cause, context.Canceled):
		cause = errStopping
	case errors.Is(cause, io.EOF):
		cause = errors.New("the sender closed it")
	}
	p.remuxer.Finish()
	if packets := p.remuxer.Take(); packets != nil {
		p.append(packets, time.Now())
	}
	defer p.announce(p.key)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sender.Ended, p.sender.Media = fmt.Sprintf("%.120s", cause), p.remuxer.Media()
	p.wakeReaders()
	return cause
}

func (p *push) notice() gateway.Notice {
	p.mu.Lock()
	defer p.mu.Unlock()
	n := gateway.Notice{ID: p.id, Key: p.key, Silent: time.Since(p.sender.Heard), Sender: p.sender}
	if !p.readyAt.IsZero() {
		n.Age = max(time.Since(p.readyAt), 1)
	}
	return n
}

// read returns the entries from a number on, or from the oldest if that has gone, and the number of the first.
// more is closed when there are others, and is nil if there never will be.
func (p *push) read(from uint64) (entries []entry, first uint64, more <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	first = min(max(from, p.first), p.first+uint64(len(p.log)))
	if p.sender.Ended == "" {
		more = p.grew
	}
	return slices.Clone(p.log[first-p.first:]), first, more
}
