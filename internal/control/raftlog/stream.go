package raftlog

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"lockstep/internal/control/raftlog/membership"
	"lockstep/internal/outcome"
)

const (
	protocol = "lockstep-raft/1"
	// addressee names the folder and generation that a connection is for. It is the fence: a store that has lost that folder refuses,
	// so nobody takes its new, empty one for the voter that it was.
	addressee = "Lockstep-Member"
)

// stream gives Raft connections that begin as HTTP requests on the stores' own ports. They end with ctx.
type stream struct {
	ctx        context.Context
	id         membership.ID
	generation string
	dial       func(ctx context.Context, store string) (net.Conn, error)
	accepted   chan net.Conn
	closed     chan struct{}
}

func (s *stream) Addr() net.Addr  { return s }
func (s *stream) Network() string { return protocol }
func (s *stream) String() string  { return string(s.id) }

func (s *stream) Close() error {
	close(s.closed)
	return nil
}

func (s *stream) Accept() (net.Conn, error) {
	select {
	case c := <-s.accepted:
		return c, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

func (s *stream) Dial(address raft.ServerAddress, _ time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(s.ctx, askTimeout)
	defer cancel()
	c, err := s.dial(ctx, membership.ID(address).Store())
	if err != nil {
		return nil, err
	}
	c = s.own(c)
	deadline, _ := ctx.Deadline()
	_ = c.SetDeadline(deadline) // if it fails, so does the request
	err = upgrade(c, string(address)+" "+s.generation)
	if err != nil {
		_ = c.Close()
		return nil, err
	}
	return &patient{Conn: c}, c.SetDeadline(time.Time{})
}

func upgrade(c net.Conn, to string) error {
	_, err := fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: member\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %s\r\n%s: %d\r\n\r\n",
		raftPath, protocol, addressee, to, readsHeader, outcome.Newest)
	if err != nil {
		return err
	}
	answer, err := http.ReadResponse(bufio.NewReader(c), nil) // nothing follows it until this end speaks
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	return expectStatus(answer, http.StatusSwitchingProtocols)
}

func (s *stream) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Upgrade") != protocol {
		w.Header().Set("Upgrade", protocol)
		http.Error(w, "this member speaks "+protocol, http.StatusUpgradeRequired)
		return
	}
	if r.Header.Get(addressee) != string(s.id)+" "+s.generation {
		http.Error(w, "this store's member is now "+string(s.id), http.StatusGone)
		return
	}
	c, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	c = s.own(c)
	_ = c.SetDeadline(time.Time{}) // if it fails, so does the answer
	_, err = io.WriteString(c, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol+"\r\n\r\n")
	if err != nil {
		_ = c.Close()
		return
	}
	select {
	case s.accepted <- c:
	case <-s.ctx.Done():
	}
}

// own has a connection closed when the stream ends, which Raft's transport does not do.
func (s *stream) own(c net.Conn) net.Conn {
	return owned{c, context.AfterFunc(s.ctx, func() { _ = c.Close() })}
}

type owned struct {
	net.Conn
	release func() bool
}

func (c owned) Close() error {
	c.release()
	return c.Conn.Close()
}

// patient puts a message's deadline off for as long as its bytes are taken, so that an entry of any size crosses a slow link.
// Raft sets a deadline before each message, on the goroutine that writes it.
type patient struct {
	net.Conn
	deadline time.Time // zero in a pipeline, which Raft leaves when it times out
	written  int       // since that was set
}

func (c *patient) SetDeadline(t time.Time) error {
	c.deadline, c.written = t, 0
	return c.Conn.SetDeadline(t)
}

func (c *patient) SetWriteDeadline(t time.Time) error {
	c.deadline = time.Time{}
	return c.Conn.SetWriteDeadline(t)
}

func (c *patient) Write(b []byte) (written int, _ error) {
	for piece := range slices.Chunk(b, messageBytes) {
		n, err := c.Conn.Write(piece)
		written, c.written = written+n, c.written+n
		// The answer must also wait for what the buffers on the way still hold.
		due := time.Now().Add(rpcTimeout * time.Duration(1+min(c.written, bufferedBytes)>>20))
		if err == nil && c.written >= messageBytes && !c.deadline.IsZero() && due.After(c.deadline) {
			err = c.Conn.SetDeadline(due)
		}
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
