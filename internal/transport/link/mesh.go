// Package link carries envelopes between nodes, over one mutual-TLS connection for each pair.
//
// A link keeps envelopes whole and in order, never doubles one, and may lose any: the protocol above
// repeats itself. A connection starts as an HTTP upgrade at Path. After that each frame is
//
//	length uint32, big-endian | envelope
//
// and a length of 0 is a heartbeat.
package link

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/transport/pki"
)

const (
	// Path is where a store accepts links.
	Path = "/link"
	// MaxEnvelope is the largest envelope that a link carries.
	MaxEnvelope = 16 << 20

	protocol = "lockstep-link/1"

	maxQueuedBytes     = 2 * MaxEnvelope
	maxQueuedEnvelopes = 8192

	heartbeatAfter = 400 * time.Millisecond // longer than nodes leave between their own envelopes
	silenceLimit   = 2 * time.Second
	redialEvery    = 150 * time.Millisecond
	dialLimit      = 3 * time.Second
	reverifyEvery  = 2*time.Second - heartbeatAfter // it is done after a write
)

// Mesh is one node's links. It is safe for concurrent use.
type Mesh struct {
	creds   *pki.Credentials
	self    string
	receive func(from string, envelope []byte)
	log     *slog.Logger

	ctx     context.Context // ends at Close, under mu, after which nothing joins running
	stop    context.CancelFunc
	running sync.WaitGroup

	mu      sync.RWMutex
	conns   map[string]*conn
	dialers map[string]dialer

	unflushed struct {
		sync.Mutex
		conns []*conn
	}

	sentBytes, dropped atomic.Uint64
}

// New returns a Mesh with no links. receive owns each envelope. It is called for one peer's
// envelopes one at a time, but for different peers at once; while it blocks, that link waits.
func New(creds *pki.Credentials, self string, receive func(from string, envelope []byte), log *slog.Logger) *Mesh {
	m := &Mesh{creds: creds, self: self, receive: receive, log: log, conns: map[string]*conn{}, dialers: map[string]dialer{}}
	m.ctx, m.stop = context.WithCancel(context.Background())
	return m
}

// Send is Queue and Flush.
func (m *Mesh) Send(to string, envelope []byte) {
	m.Queue(to, envelope)
	m.Flush()
}

// Queue takes an envelope, which the caller may no longer change. It is lost if the link is down or its queue is full.
// Queue makes no system call, so it suits a caller that holds a busy lock, and calls Flush once it has let that go.
func (m *Mesh) Queue(to string, envelope []byte) {
	m.mu.RLock()
	c := m.conns[to]
	m.mu.RUnlock()
	if len(envelope) > MaxEnvelope {
		m.log.Error("envelope over the link's limit", "peer", to, "bytes", len(envelope))
	}
	var queued, isFirst bool
	if c != nil && len(envelope) <= MaxEnvelope {
		queued, isFirst = c.enqueue(envelope)
	}
	if !queued {
		m.dropped.Add(1)
		return
	}
	m.sentBytes.Add(uint64(len(envelope)))
	if isFirst {
		m.unflushed.Lock()
		defer m.unflushed.Unlock()
		m.unflushed.conns = append(m.unflushed.conns, c)
	}
}

// Flush sends what has been queued, in the order of the links' first envelopes. It never waits for a peer.
func (m *Mesh) Flush() {
	m.unflushed.Lock()
	conns := m.unflushed.conns
	m.unflushed.conns = nil
	m.unflushed.Unlock()
	for _, c := range conns {
		c.flush()
	}
}

// IsUp reports whether there is a link to a peer. One that is being replaced stays up.
func (m *Mesh) IsUp(peer string) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.conns[peer] != nil
}

// Stats describes a Mesh for metrics.
type Stats struct {
	Connected []string // peers, in order of name
	SentBytes uint64   // of envelopes that were queued
	Dropped   uint64   // envelopes that were not
}

// Stats returns the links that are up and the totals since New.
func (m *Mesh) Stats() Stats {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return Stats{slices.Sorted(maps.Keys(m.conns)), m.sentBytes.Load(), m.dropped.Load()}
}

// Close ends every link and waits until no call of receive is running.
func (m *Mesh) Close() {
	m.mu.Lock()
	m.stop()
	m.mu.Unlock()
	m.running.Wait()
}

// ServeHTTP accepts a link from a store or packager, and returns when the link ends.
func (m *Mesh) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	pki.Allow(http.HandlerFunc(m.accept), pki.Store, pki.Packager).ServeHTTP(w, r)
}

func (m *Mesh) accept(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Upgrade") != protocol || r.ProtoMajor != 1 {
		w.Header().Set("Upgrade", protocol)
		http.Error(w, "this node speaks "+protocol+" over HTTP/1.1", http.StatusUpgradeRequired)
		return
	}
	socket, _, err := http.NewResponseController(w).Hijack() // the dialer sends nothing until it is answered
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	defer socket.Close()
	secure, ok := socket.(*tls.Conn)
	if !ok || socket.SetDeadline(time.Time{}) != nil {
		return
	}
	if _, err := fmt.Fprintf(socket, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", protocol); err == nil {
		m.carry(m.ctx, pki.Peer(r).Name, secure, secure)
	}
}

// carry makes an upgraded connection the link to peer, until it fails or a newer one replaces it.
// in is the connection, or a buffer around it.
func (m *Mesh) carry(ctx context.Context, peer string, socket *tls.Conn, in io.Reader) {
	c := newConn(ctx, socket)
	defer c.fail(nil)

	m.mu.Lock()
	if m.ctx.Err() != nil {
		m.mu.Unlock()
		return
	}
	m.running.Add(1)
	previous := m.conns[peer]
	m.conns[peer] = c
	m.mu.Unlock()
	defer m.running.Done()
	defer close(c.drained)

	m.running.Go(func() { c.fail(c.write(m.creds.Verify)) })
	if previous != nil {
		// Its last envelope must be delivered before this connection's first.
		previous.fail(errReplaced)
		<-previous.drained
	}
	m.log.Debug("link up", "peer", peer)
	c.fail(c.read(in, func(envelope []byte) { m.receive(peer, envelope) }))

	m.mu.Lock()
	if m.conns[peer] == c {
		delete(m.conns, peer)
	}
	m.mu.Unlock()
	if ctx.Err() == nil {
		m.log.Info("link down", "peer", peer, "cause", context.Cause(c.ctx))
	}
}
