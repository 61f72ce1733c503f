package socket

import (
	"net"
	"sync"
	"sync/atomic"
)

// Listener accepts Conns. While its limit is reached, it closes new ones at once.
type Listener struct {
	*net.TCPListener
	limit int64
	open  atomic.Int64
}

// Listen opens a TCP address.
func Listen(address string, limit int) (*Listener, error) {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return &Listener{TCPListener: l.(*net.TCPListener), limit: int64(limit)}, nil
}

// Open returns how many accepted connections are not yet closed.
func (l *Listener) Open() int64 { return l.open.Load() }

// Accept returns a *Conn.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		tcp, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		if l.open.Load() >= l.limit {
			_ = tcp.Close()
			continue
		}
		c, err := Wrap(tcp)
		if err != nil {
			return nil, err
		}
		l.open.Add(1)
		c.onClose = sync.OnceFunc(func() { l.open.Add(-1) })
		return c, nil
	}
}
