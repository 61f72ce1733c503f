package uploadernode

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"os"
	"time"

	"lockstep/internal/base/socket"
	"lockstep/internal/encoder/uploader"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/transport/pki"
)

// maxDials bounds the handshakes under way. Every track ends its slot at the same instant, and most
// are served sooner by a connection that falls free than by a thousand handshakes at once.
const maxDials = 16

// minLife is how long a connection is used before it is replaced, so that renewed certificates
// take effect. Each gets up to as much again, so that they do not all end at once.
const minLife = 10 * time.Minute

// pool is the connections to one store. A connection carries one request at a time, and has no
// goroutine while it is idle.
type pool struct {
	store   string
	live    *config.Live
	tls     *tls.Config
	idle    chan *conn
	dials   chan struct{}
	whole   queue   // guarded by the host's lock
	isOld   bool    // likewise
	streams streams // likewise

	progressReports chan []wire.ProgressReport // the newest that have not gone out
	closed          chan struct{}
}

type conn struct {
	*tls.Conn
	socket  *socket.Conn
	answers *bufio.Reader
	host    string
	expires time.Time
}

func newPool(store string, live *config.Live, creds *pki.Credentials) *pool {
	p := &pool{
		store: store, live: live, tls: creds.ClientTLS(store),
		idle: make(chan *conn, uploader.MaxUploads), dials: make(chan struct{}, maxDials),
		progressReports: make(chan []wire.ProgressReport, 1), closed: make(chan struct{}),
	}
	p.streams.forgetChannels()
	p.tls.DynamicRecordSizingDisabled = true
	p.tls.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	return p
}

// upload returns the store's status and message, or courier.NoAnswer and the cause.
func (p *pool) upload(ctx context.Context, r *request) (status int, message string) {
	for {
		c, reused, err := p.get(ctx, r.patience())
		if err != nil {
			return uploader.NoAnswer, err.Error()
		}
		a, err := r.roundTrip(ctx, c)
		if err == nil && a.reusable && ctx.Err() == nil && time.Now().Before(c.expires) {
			p.put(c)
		} else {
			c.socket.Close()
		}
		switch {
		case err == nil:
			return a.status, string(bytes.TrimSpace(a.body))
		case !reused || ctx.Err() != nil || errors.Is(err, os.ErrDeadlineExceeded):
			return uploader.NoAnswer, err.Error()
		}
		// The store may have closed the connection while it was idle, or have restarted since.
	}
}

func (p *pool) get(ctx context.Context, patience time.Duration) (c *conn, reused bool, err error) {
	select {
	case c := <-p.idle:
		return c, true, nil
	default:
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	select {
	case c := <-p.idle:
		return c, true, nil
	case p.dials <- struct{}{}:
		defer func() { <-p.dials }()
		c, err := p.dial(ctx)
		return c, false, err
	case <-ctx.Done():
		return nil, false, errors.New("no connection could be made in time")
	}
}

func (p *pool) dial(ctx context.Context) (*conn, error) {
	store, err := p.live.Current().Node("store", p.store)
	if err != nil {
		return nil, err
	}
	tcp, err := socket.Dial(ctx, store.Address)
	if err != nil {
		return nil, err
	}
	const answerSize = 512
	c := &conn{socket: tcp, host: store.Address, expires: time.Now().Add(minLife + rand.N(minLife))}
	c.Conn = tls.Client(c.socket, p.tls)
	c.answers = bufio.NewReaderSize(c.Conn, answerSize)
	if err := c.HandshakeContext(ctx); err != nil {
		tcp.Close()
		return nil, err
	}
	return c, nil
}

func (p *pool) put(c *conn) {
	select {
	case p.idle <- c:
	default:
		c.socket.Close()
	}
}

func (p *pool) close() {
	close(p.closed)
	for {
		select {
		case c := <-p.idle:
			c.socket.Close()
		default:
			return
		}
	}
}
