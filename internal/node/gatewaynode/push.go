package gatewaynode

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"lockstep/internal/encoder/gateway"
	"lockstep/internal/media/timeline"
)

const (
	// maxBitrate is the most that is read or made of one push, after a burst of maxBurst bytes.
	maxBitrate, maxBurst = 60_000_000, 16 << 20
	// maxAhead is how far a sender may run ahead of real time. ffmpeg starts with the 5 s of a live source that it has probed.
	maxAhead = 8 * time.Second
	// maxBehind is the most that a sender may make up for after a stall.
	maxBehind = time.Minute
	// clockError is how much faster than ours a sender's clock may run, as one part in so many.
	clockError = 2000
)

var errNoPictures = errors.New("it brought no pictures")

// push is one sender's connection. Its goroutine owns the remuxer, and encoders read its feeds, each at its own pace.
type push struct {
	id, channel string
	key         gateway.Digest
	highestRate timeline.Ratio // of the channels that had its key when it began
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
	readyAt time.Time     // when its first items were logged
	resumed time.Duration // see gateway.Notice
	ahead   time.Duration // likewise
	items   recent[[]gateway.Item]
	feeds   map[timeline.Ratio]*feed // for each rate that an encoder has asked for
	grew    chan struct{}            // closed, and replaced, at each change
}

// feed is a push as the channels of one rate get it. It is made here so that every site has the same bytes, whenever it starts to read.
type feed struct {
	*gateway.Feed
	packets recent[[]byte]
}

func (f *feed) add(items []gateway.Item, at time.Time) {
	if packets := f.Packets(items); packets != nil {
		f.packets.add(packets, at)
	}
}

func newPush(ctx context.Context, id string, want gateway.Want, sender gateway.Sender, announce func(gateway.Digest)) *push {
	p := &push{id: id, channel: want.Channel, key: want.Key, highestRate: want.Rate, announce: announce, sender: sender, grew: make(chan struct{})}
	p.sender.Heard, p.remuxer, p.bytes = sender.Began, gateway.NewRemuxer(), rate.NewLimiter(maxBitrate/8, maxBurst)
	p.feeds = map[timeline.Ratio]*feed{}
	p.ctx, p.end = context.WithCancelCause(ctx)
	return p
}

// passOn logs what the remuxer has made of so many bytes. It then waits while the sender is over maxBitrate.
func (p *push) passOn(received int) error {
	now, played := time.Now(), p.remuxer.Played()-p.played
	if p.played == 0 {
		p.dueAt = now
	}
	items, made := p.remuxer.Take(), 0
	for _, it := range items {
		made += it.Size()
	}
	if items != nil && p.append(items, now) {
		p.announce(p.key)
	}
	if played > 0 {
		p.played += played
		p.dueAt = now.Add(max(p.dueAt.Sub(now), -maxBehind) + played - played/clockError)
		p.mu.Lock()
		p.ahead = min(max(p.dueAt.Sub(now), 0), maxAhead)
		if now.Sub(p.sender.Heard) >= gateway.YieldAfter {
			p.resumed = now.Sub(p.readyAt)
		}
		p.sender.Heard, p.sender.Media = now, p.remuxer.Media()
		p.mu.Unlock()
	}
	for owed := max(received, made); owed > 0; owed -= maxBurst {
		if err := p.bytes.WaitN(p.ctx, min(owed, maxBurst)); err != nil {
			return err
		}
	}
	return p.ctx.Err()
}

// overrun returns for how long the sender would have to wait to be within maxAhead of real time.
func (p *push) overrun() time.Duration { return max(time.Until(p.dueAt), maxAhead) - maxAhead }

// append reports whether the items are the first.
func (p *push) append(items []gateway.Item, now time.Time) (areFirst bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if areFirst = p.readyAt.IsZero(); areFirst {
		p.readyAt, p.sender.Heard = now, now
	}
	p.items.add(items, now)
	for _, f := range p.feeds {
		f.add(items, now)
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
	if items := p.remuxer.Take(); items != nil {
		p.append(items, time.Now())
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
	n := gateway.Notice{ID: p.id, Key: p.key, Silent: time.Since(p.sender.Heard), Resumed: p.resumed, Ahead: p.ahead, Sender: p.sender}
	if !p.readyAt.IsZero() {
		n.Age = max(time.Since(p.readyAt), 1)
	}
	return n
}

// read returns a feed's entries from a number on, or from the oldest if that has gone, and the number of the first.
// more is closed when there may be others, and is nil if there never will be.
func (p *push) read(rate timeline.Ratio, from uint64) (entries []entry[[]byte], first uint64, more <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	rate.Den = max(rate.Den, 1) // zero has two spellings
	f := p.feeds[rate]
	if f == nil {
		f = &feed{Feed: gateway.NewFeed(rate), packets: recent[[]byte]{first: p.items.first}}
		for _, e := range p.items.entries {
			f.add(e.value, e.at)
		}
		p.feeds[rate] = f
	}
	if p.sender.Ended == "" {
		more = p.grew
	}
	entries, first = f.packets.from(from)
	return entries, first, more
}
