// Package uploadernode carries an uploader's uploads and progress reports to the stores, over HTTPS.
package uploadernode

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"lockstep/internal/encoder/uploader"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/transport/pki"
)

// Client is the connections of one encoder. Its methods are called with the host's lock held.
type Client struct {
	ctx   context.Context //nolint:containedctx // uploads are started by a state machine, which has none
	lock  sync.Locker
	live  *config.Live
	creds *pki.Credentials
	run   string // names this start of the encoder
	// Answered is called with the lock held, once for each upload. Set it before the first Send.
	Answered func(u *uploader.Upload, status int, message string)
	// Replied is called with the lock held, for each answer to progress reports. It may be nil.
	Replied func(store string, all []wire.Reply)
	// Kept returns what each post tells operators of input on disk. It is called without the lock.
	Kept func() wire.KeptInput

	growing map[*uploader.Upload]chan uploader.Part // requests that wait for more parts
	carried map[*uploader.Upload]*turn              // uploads on streams
	pools   map[string]*pool
}

// NewClient returns a Client that works until ctx ends. lock is the one that guards the uploader.
func NewClient(ctx context.Context, lock sync.Locker, live *config.Live, creds *pki.Credentials) *Client {
	return &Client{
		ctx: ctx, lock: lock, live: live, creds: creds, run: rand.Text(), Kept: func() wire.KeptInput { return wire.KeptInput{} },
		growing: map[*uploader.Upload]chan uploader.Part{}, carried: map[*uploader.Upload]*turn{}, pools: map[string]*pool{},
	}
}

func (c *Client) poolOf(store string) *pool {
	if c.pools[store] == nil {
		p := newPool(store, c.live, c.creds)
		c.pools[store] = p
		go p.keepStating(c.ctx, c.run, func() string { return c.Kept().Header() }, func(a answer, all []wire.Reply) {
			c.lock.Lock()
			defer c.lock.Unlock()
			p.isOld, p.streams.accepted = a.version == "", a.streams
			if c.Replied != nil {
				c.Replied(store, all)
			}
		})
	}
	return c.pools[store]
}

// IsOld reports whether the last replies of a store came from a release that does not state its version.
func (c *Client) IsOld(store string) bool { return c.pools[store] != nil && c.pools[store].isOld }

// HasStreams reports whether stores have replied, and all of those accept upload streams.
func (c *Client) HasStreams() (some bool) {
	for _, p := range c.pools {
		if p.isOld {
			return false
		}
		some = some || p.streams.accepted
	}
	return some
}

// State is uploader.Options.State.
func (c *Client) State(store string, all []wire.ProgressReport) {
	replace(c.poolOf(store).progressReports, all)
}

// Send is uploader.Options.Send.
func (c *Client) Send(p uploader.Part) {
	if parts := c.growing[p.Upload]; parts != nil {
		replace(parts, p) // each part holds the whole body so far
		return
	}
	if t := c.carried[p.Upload]; t != nil {
		t.part = p
		t.stream.enqueue(t)
		return
	}
	r, pool := &request{part: p, run: c.run}, c.poolOf(p.Store)
	if p.FromSpool() {
		r.run += "-spool"
	}
	// A stream is of one run. An init segment also probes a store that is away, for which it needs a connection of its own.
	if pool.streams.accepted && r.run == c.run && !p.Init {
		c.sendOnStream(pool, r, false)
	} else {
		c.sendAlone(pool, r)
	}
}

// sendAlone starts an upload as a request of its own.
func (c *Client) sendAlone(pool *pool, r *request) {
	p := r.part
	if p.Last {
		if pool.whole.add(r); pool.whole.senders < maxWhole {
			pool.whole.senders++
			go c.sendWhole(pool)
		}
		return
	}
	r.more = make(chan uploader.Part, 1)
	c.growing[p.Upload] = r.more
	go func() {
		status, message := pool.upload(c.ctx, r)
		c.lock.Lock()
		defer c.lock.Unlock()
		delete(c.growing, p.Upload)
		c.answered(r, status, message)
	}()
}

// replace puts v in a mailbox of one place, which has no other sender.
func replace[T any](mailbox chan T, v T) {
	select {
	case <-mailbox:
	default:
	}
	mailbox <- v
}

// sendWhole sends from a pool's queue until it is empty.
func (c *Client) sendWhole(p *pool) {
	c.lock.Lock()
	defer c.lock.Unlock()
	for t := p.whole.take(); t != nil && c.ctx.Err() == nil; t = p.whole.take() {
		status, message := uploader.NoAnswer, "the uploads before it were not answered in time"
		c.lock.Unlock()
		if time.Now().Before(t.until) {
			status, message = p.upload(c.ctx, t.request)
		}
		c.lock.Lock()
		c.answered(t.request, status, message)
	}
	p.whole.senders--
}

func (c *Client) answered(r *request, status int, message string) {
	if c.ctx.Err() == nil {
		c.Answered(r.part.Upload, status, message)
	}
}

// Prune closes the connections to stores that have left the cluster file.
func (c *Client) Prune() {
	for store, p := range c.pools {
		p.streams.forgetChannels()
		if _, err := c.live.Current().Node("store", store); err != nil {
			p.close()
			delete(c.pools, store)
		}
	}
}

// Close closes the idle connections.
func (c *Client) Close() {
	for _, p := range c.pools {
		p.close()
	}
	clear(c.pools)
}
