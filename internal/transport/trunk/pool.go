package trunk

import (
	"context"
	"encoding/binary"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"

	"lockstep/internal/base/codec"
	"lockstep/internal/transport/pki"
	"lockstep/internal/transport/stripe"
)

// Class keeps one kind of work off the trunks of another, so that live bytes never queue behind old ones.
type Class uint8

// From the most urgent down.
const (
	Live       Class = iota // a slot at the live edge waits for it, or may
	CatchUp                 // a pause has left it undecided in the live window
	Background              // no live slot waits for it
	classes
)

const (
	// One connection moves at most MaxPadding in a round trip: 70 MB a second at 60 ms. A trunk is given a
	// quarter of that, since chunks come in bursts and a death triples them.
	ratePerTrunk = 16 << 20
	maxTrunks    = 16
	// A congested link is shared by connection, so background work gets one for every so many live ones.
	backgroundShare = 3
	// On a lossy link, trunks get connections for so many times their channels' rate. A slot then crosses in a third of its length.
	peakOverRate = 3
)

// Peer is a store of another site.
type Peer struct {
	Name, Address string
	Rate          int64 // bytes a second of the channels that both stores have
	SlotSize      int64 // of the largest of those, in bytes
}

func (p Peer) trunks(class Class) int {
	count := int(min(1+p.Rate/ratePerTrunk, maxTrunks))
	if class == Background {
		return (count + backgroundShare - 1) / backgroundShare
	}
	return count
}

// peakPerTrunk returns the bytes a second that each trunk of a class should be able to carry.
func (p Peer) peakPerTrunk(class Class) int64 {
	peak := peakOverRate * p.Rate / int64(p.trunks(class))
	if class == Background {
		return peak / backgroundShare
	}
	return peak
}

// Carries returns about how many bytes a second the live trunks to a peer carry, if its link is lossy.
func (p Peer) Carries(links *stripe.Sender) int64 {
	return int64(p.trunks(Live)) * links.Carries(p.Name, p.peakPerTrunk(Live))
}

// classHeader names a trunk's Class in its request.
const classHeader = "Lockstep-Class"

func classOf(r *http.Request) Class {
	class, _ := strconv.ParseUint(r.Header.Get(classHeader), 10, 8) // an earlier release names none, and takes no stripes
	return Class(class)
}

// Pool is a store's trunks from its peers. It is safe for concurrent use, and only Close blocks.
type Pool struct {
	creds   *pki.Credentials
	ctx     context.Context // ends at Close, under mu, after which nothing joins running
	stop    context.CancelFunc
	running sync.WaitGroup

	mu     sync.Mutex
	trunks map[[2]string]*bundle // by name and address
}

// bundle is the trunks from one peer.
type bundle struct {
	trunks  [classes][maxTrunks]*Trunk
	brought atomic.Int64 // bytes, by these and those that they have replaced
}

// NewPool returns a Pool with no trunks.
func NewPool(creds *pki.Credentials) *Pool {
	p := &Pool{creds: creds, trunks: map[[2]string]*bundle{}}
	p.ctx, p.stop = context.WithCancel(context.Background())
	return p
}

// Ask gives an order, of about the expected size, to the class's trunk that has least to bring.
func (p *Pool) Ask(from Peer, class Class, o Order, expected int64, sink Sink) *Transfer {
	p.mu.Lock()
	defer p.mu.Unlock()
	var c codec.Coder
	o.code(&c)
	return p.leastLoaded(from, class).start(ask, c.Buf, max(expected, 1), sink)
}

func (p *Pool) leastLoaded(from Peer, class Class) (best *Trunk) {
	for i := range from.trunks(class) {
		if t, _ := p.trunk(from, class, i); best == nil || t.load.Load() < best.load.Load() {
			best = t
		}
		if best.load.Load() == 0 {
			break
		}
	}
	return best
}

// Warm opens one of a peer's live trunks, if any is missing, and has it carry padding to grow its windows.
// Matching encoders leave trunks idle until the moment that a live slot needs them.
func (p *Pool) Warm(from Peer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range from.trunks(Live) {
		if t, isNew := p.trunk(from, Live, i); isNew {
			t.pad(min(2*from.SlotSize, MaxPadding), discard{})
			return
		}
	}
}

func (t *Trunk) pad(size int64, sink Sink) *Transfer {
	return t.start(pad, binary.BigEndian.AppendUint32(nil, uint32(size)), size, sink)
}

// trunk replaces one that is missing or has failed.
func (p *Pool) trunk(from Peer, class Class, i int) (t *Trunk, isNew bool) {
	b := p.bundle(from)
	if t = b.trunks[class][i]; t != nil && t.ctx.Err() == nil {
		return t, false
	}
	t = newTrunk(p.ctx, &b.brought)
	if b.trunks[class][i] = t; p.ctx.Err() == nil {
		p.running.Go(func() { t.run(p.creds.Client(from.Name), from.Address, class) })
	}
	return t, true
}

func (p *Pool) bundle(from Peer) *bundle {
	key := [2]string{from.Name, from.Address}
	if p.trunks[key] == nil {
		p.trunks[key] = new(bundle)
	}
	return p.trunks[key]
}

// Close fails every transfer, and waits until no Sink is being called.
func (p *Pool) Close() {
	p.mu.Lock()
	p.stop()
	p.mu.Unlock()
	p.running.Wait()
}

type discard struct{}

func (discard) Write(p []byte) (int, error) { return len(p), nil }
func (discard) End() error                  { return nil }
