package trunk

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/base/socket"
	"lockstep/internal/outcome"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/stripe"
)

const (
	// gatherFor is how long bytes wait for others. Encoders end their chunks together, and one write
	// for many saves waking a thread at both ends.
	gatherFor = time.Millisecond
	// maxUnsent keeps the queue here, where live bytes can pass standby ones, and not in the kernel.
	maxUnsent    = 2 * maxBatch
	writeTimeout = 10 * time.Second
	// maxLast is room for the frame that ends an order.
	maxLast = headerSize + 256
)

// Source is what a store sends for one Order. No method may block, and one goroutine calls them.
type Source interface {
	// Read gives the next bytes, or none if none have come. It returns io.EOF with the last.
	io.ReadCloser
	// Digest is zero until the copy is complete.
	Digest() outcome.Digest
}

// Opener returns an order's Source, which calls more, from any goroutine, whenever Read has news.
type Opener func(o Order, more func()) Source

// rank is an order's place in line. When a route turns, all that has been made of every channel's slot must cross at once,
// and viewers are waiting only for the copies that are complete.
type rank uint8

const (
	foremost rank = iota // it has news, and stays here if its copy is complete
	growing
	standingBy
	ranks
)

// sender is the sending end of a trunk.
type sender struct {
	gathered *time.Timer

	mu     sync.Mutex
	orders map[uint32]*order
	ready  [ranks][]*order // in turn
	armed  bool            // gathered is running, or the writer will look again
}

// order is an Order under way. Only the writer touches its source.
type order struct {
	number uint32
	source Source

	// These are under the sender's lock.
	standby, cancelled, over bool
	queued                   [ranks]bool
	insisted                 outcome.Digest
}

// Serve is the sending end of a trunk, until that fails. to returns the receiver as the plan has it now.
// It tells sent of the bytes that it writes.
func Serve(w http.ResponseWriter, r *http.Request, links *stripe.Sender, to func() Peer, open Opener, sent func(bytes int)) {
	control := http.NewResponseController(w)
	conn, ok := mtls.Accepted(r).(*socket.Conn)
	if !ok || r.ProtoMajor != 1 || control.EnableFullDuplex() != nil {
		http.Error(w, "a trunk is HTTP/1.1", http.StatusHTTPVersionNotSupported)
		return
	}
	conn.LimitUnsent(maxUnsent)
	s := &sender{gathered: time.NewTimer(0), orders: map[uint32]*order{}, armed: true}
	broken := make(chan struct{})
	go func() {
		defer close(broken)
		_ = s.readOrders(bufio.NewReader(r.Body), open) // the receiver finds the trunk closed, and reports that
	}()
	class := classOf(r)
	out := outlet{w: w, conn: conn, answer: links.Answer(w, r), rate: func() int64 { return to().peakPerTrunk(class) }}
	s.writeUntil(broken, func(batch []byte) error {
		sent(len(batch))
		return out.write(batch)
	})
	_ = conn.Close()
	_ = out.endStripes() // it fails, as the connection is closed
	<-broken
	for _, o := range s.orders {
		_ = o.source.Close()
	}
}

func (s *sender) readOrders(in io.Reader, open Opener) error {
	buffer := make([]byte, maxLast)
	for {
		f, err := readFrame(in, buffer)
		if err != nil {
			return err
		}
		o := &order{number: f.number}
		switch {
		case f.kind == ask:
			var asked Order
			c := codec.Reader(f.body)
			if asked.code(c); c.Err() != nil {
				return c.Err()
			}
			o.standby = asked.Standby
			err = s.add(o, open(asked, func() { s.change(o, func() {}) }))
		case f.kind == pad && len(f.body) == 4:
			o.standby = true
			err = s.add(o, &padding{left: int(min(binary.BigEndian.Uint32(f.body), MaxPadding))})
		case f.kind == insist && len(f.body) == len(outcome.Digest{}):
			o = s.find(f.number)
			s.change(o, func() { o.insisted, o.standby = outcome.Digest(f.body), false })
		case f.kind == cancel:
			o = s.find(f.number)
			s.change(o, func() { o.cancelled, o.standby = true, false })
		default:
			err = fmt.Errorf("a frame of kind %d and %d bytes", f.kind, len(f.body))
		}
		if err != nil {
			return err
		}
	}
}

func (s *sender) add(o *order, source Source) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.orders) >= maxOrders || s.orders[o.number] != nil {
		return errors.Join(errors.New("too many orders, or one number twice"), source.Close())
	}
	o.source, s.orders[o.number] = source, o
	s.queue(o)
	return nil
}

// find returns nil for an order that has ended, which its receiver may not know yet.
func (s *sender) find(number uint32) *order {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.orders[number]
}

// change edits an order that is under way, and gives it a turn.
func (s *sender) change(o *order, edit func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o != nil && o.source != nil {
		edit()
		s.queue(o)
	}
}

func (s *sender) queue(o *order) {
	if o.standby {
		s.join(o, standingBy)
	} else {
		s.join(o, foremost)
	}
	if !s.armed {
		s.armed = true
		s.gathered.Reset(gatherFor)
	}
}

func (s *sender) join(o *order, r rank) {
	if !o.queued[r] {
		o.queued[r], s.ready[r] = true, append(s.ready[r], o)
	}
}
