package raftlog

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/hashicorp/raft"

	"lockstep/internal/control/raftlog/membership"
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
	return c, c.SetDeadline(time.Time{})
}

func upgrade(c net.Conn, to string) error {
	_, err := fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: member\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %s\r\n\r\n", raftPath, protocol, addressee, to)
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
