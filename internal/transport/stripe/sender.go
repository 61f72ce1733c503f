package stripe

import (
	"errors"
	"net/http"
	"strconv"
	"sync"
	"time"

	"lockstep/internal/base/socket"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const (
	// writeTimeout bounds the sending of one frame.
	writeTimeout = 10 * time.Second
	// lookEvery is how many bytes are sent between two looks at a connection, so that small answers pay for none.
	lookEvery = 64 << 10
)

// Sender is a node's links to those that it answers. The zero Sender is ready, and it is safe for concurrent use.
type Sender struct {
	links   sync.Map // *link by the peer's name
	streams sync.Map // *Writer by its number
}

// Lossy returns the bytes a second that one connection carries, to each peer where loss has lately called for stripes.
func (s *Sender) Lossy() map[string]int64 {
	rates := map[string]int64{}
	for peer, l := range s.links.Range {
		if rate := l.(*link).perConnection(time.Now()); rate > 0 {
			rates[peer.(string)] = rate
		}
	}
	return rates
}

// Carries returns about how many bytes a second a stream to a Lossy peer carries, if it asks for that rate.
func (s *Sender) Carries(peer string, rate int64) int64 {
	l, now := s.linkTo(peer), time.Now()
	return int64(l.connectionsFor(rate, now)) * l.perConnection(now)
}

func (s *Sender) linkTo(peer string) *link {
	l, known := s.links.Load(peer)
	if !known {
		l, _ = s.links.LoadOrStore(peer, new(link))
	}
	return l.(*link)
}

// Answer is the answer to one request, on a connection from a socket.Listener.
type Answer struct {
	sender    *Sender
	link      *link
	w         http.ResponseWriter
	conn      *socket.Conn
	peer      string
	mayStripe bool
	watch     watch
}

// Answer returns the way to answer a request. Only one in HTTP/1.1 has a connection to itself.
func (s *Sender) Answer(w http.ResponseWriter, r *http.Request) *Answer {
	peer := pki.Peer(r).Name
	return &Answer{sender: s, link: s.linkTo(peer), w: w, conn: mtls.Accepted(r).(*socket.Conn), peer: peer, mayStripe: r.Header.Get(header) != ""}
}

// NeedsStripes reports whether one connection would not carry so many bytes a second, and the receiver can open more.
func (a *Answer) NeedsStripes(rate int64) bool {
	return a.mayStripe && a.link.connectionsFor(rate, time.Now()) > 1
}

// send sends what write gives the ResponseWriter in few system calls, and learns from that how the link is.
func (a *Answer) send(write func() error) error {
	err := a.conn.Gather(func() error { return errors.Join(write(), http.NewResponseController(a.w).Flush()) })
	if a.conn.WrittenSinceLook() >= lookEvery {
		a.look()
	}
	return err
}

// look returns how many bytes have left the host, or a few more.
func (a *Answer) look() (gone int64, isKnown bool) {
	s, isKnown := a.conn.Look()
	if s.IsHeldByLoss {
		a.link.note(s.Window, time.Now())
	}
	return a.conn.Written() - s.Unsent, isKnown
}

func (a *Answer) sendFrame(encoded []byte) error {
	_ = http.NewResponseController(a.w).SetWriteDeadline(time.Now().Add(writeTimeout))
	return a.send(func() error {
		_, err := a.w.Write(encoded)
		return err
	})
}

// ServeHTTP adds a request's connection to the stream that it names, until that ends.
func (s *Sender) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	number, _ := strconv.ParseUint(r.URL.RawQuery, 10, 64) // no stream has number 0
	found, _ := s.streams.Load(number)
	stream, isOpen := found.(*Writer)
	if !isOpen || stream.first.peer != pki.Peer(r).Name || r.ProtoMajor != 1 {
		w.WriteHeader(http.StatusGone)
		return
	}
	stream.carry(r.Context(), s.Answer(w, r), nil)
}
