// Package logtest runs real members of the control log in one process, on a network in memory. In a testing/synctest
// bubble, minutes of their time pass in a moment.
package logtest

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
)

// Network connects nodes by their names.
type Network struct {
	mu        sync.Mutex
	listeners map[string]*listener
	cut       map[string]bool
	conns     map[net.Conn][2]string
}

// NewNetwork returns one with no nodes.
func NewNetwork() *Network {
	return &Network{listeners: map[string]*listener{}, cut: map[string]bool{}, conns: map[net.Conn][2]string{}}
}

// Dialer returns how a node reaches others. The server sees its name as the request's RemoteAddr.
func (n *Network) Dialer(from string) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, to string) (net.Conn, error) {
		n.mu.Lock()
		l := n.listeners[to]
		if l == nil || from != to && (n.cut[from] || n.cut[to]) {
			n.mu.Unlock()
			return nil, errors.New("unreachable")
		}
		near, far := net.Pipe()
		n.conns[near] = [2]string{from, to}
		n.mu.Unlock()
		select {
		case l.accepted <- named{far, address(from)}:
			return near, nil
		case <-l.closed:
			return nil, net.ErrClosed
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Cut breaks a node's connections and refuses new ones, or with false ends that.
func (n *Network) Cut(name string, cut bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut[name] = cut
	if cut {
		n.hangUp(name)
	}
}

func (n *Network) hangUp(name string) {
	for c, ends := range n.conns {
		if ends[0] == name || ends[1] == name {
			_ = c.Close()
			delete(n.conns, c)
		}
	}
}

// Serve answers for a node until ctx ends.
func (n *Network) Serve(ctx context.Context, name string, handler http.Handler) {
	l := &listener{make(chan net.Conn), make(chan struct{}), address(name)}
	n.mu.Lock()
	n.listeners[name] = l
	n.mu.Unlock()
	server := &http.Server{Handler: handler, BaseContext: func(net.Listener) context.Context { return ctx }}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	_ = server.Serve(l) // it ends only when it is closed
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.listeners, name)
	n.hangUp(name)
}

type address string

func (address) Network() string  { return "memory" }
func (a address) String() string { return string(a) }

type named struct {
	net.Conn
	from address
}

func (c named) RemoteAddr() net.Addr { return c.from }

type listener struct {
	accepted chan net.Conn
	closed   chan struct{}
	address  address
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Close() error {
	close(l.closed)
	return nil
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.accepted:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}
