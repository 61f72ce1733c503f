package link

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"lockstep/internal/base/socket"
)

// complainAfter is how long a peer must be out of reach before the log says so, once.
const complainAfter = 5 * time.Second

// unansweredRedial is the longest wait for the next attempt beside an unanswered one. It is jittered, so that
// the peers of a paused node do not dial in step.
const unansweredRedial = time.Second

// dialer keeps the link to one peer up.
type dialer struct {
	address string
	stop    context.CancelFunc
	done    chan struct{}
}

// Dial replaces the set of peers that this node dials, given as name to address. It never blocks.
// Links to peers whose address is the same as before stay up.
func (m *Mesh) Dial(peers map[string]string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, d := range m.dialers {
		if _, wanted := peers[name]; !wanted {
			d.stop()
			delete(m.dialers, name)
		}
	}
	for name, address := range peers {
		previous, known := m.dialers[name]
		if name == m.self || known && previous.address == address || m.ctx.Err() != nil {
			continue
		}
		ctx, stop := context.WithCancel(m.ctx)
		done := make(chan struct{})
		m.dialers[name] = dialer{address, stop, done}
		m.running.Go(func() {
			defer close(done)
			if known {
				previous.stop()
				<-previous.done
			}
			m.keepUp(ctx, name, address)
		})
	}
}

func (m *Mesh) keepUp(ctx context.Context, peer, address string) {
	pace := time.NewTicker(redialEvery)
	defer pace.Stop()
	downSince, complained := time.Now(), false
	failed := func(err error) {
		if !complained && time.Since(downSince) > complainAfter {
			complained = true
			m.log.Warn("cannot reach a peer; trying on", "peer", peer, "address", address, "cause", err)
		}
	}
	for {
		socket := m.connect(ctx, peer, address, pace.C, failed)
		if socket == nil {
			return
		}
		if in, err := upgrade(ctx, socket, address); err != nil {
			_ = socket.NetConn().Close()
			failed(err)
		} else {
			if complained {
				m.log.Info("reached the peer again", "peer", peer)
			}
			m.carry(ctx, peer, socket, in)
			downSince, complained = time.Now(), false
		}
		select {
		case <-ctx.Done():
		case <-pace.C:
		}
	}
}

// connect returns the first connection to finish its handshake, or nil when ctx ends. Attempts
// overlap, because TCP repeats a lost SYN only after a second and a slow path needs longer than
// redialEvery. But a paused peer's kernel accepts every one, and the peer must work through them all
// when it resumes. So while an attempt is accepted and unanswered, the next comes much later.
func (m *Mesh) connect(ctx context.Context, peer, address string, pace <-chan time.Time, failed func(error)) *tls.Conn {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connected, errs := make(chan *tls.Conn), make(chan error, 1)
	var unanswered atomic.Int32
	attempt := func() {
		limited, cancel := context.WithTimeout(ctx, dialLimit)
		defer cancel()
		socket, err := m.shakeHands(limited, peer, address, &unanswered)
		if err != nil {
			select {
			case errs <- err:
			default:
			}
			return
		}
		select {
		case connected <- socket:
		case <-ctx.Done():
			_ = socket.Close()
		}
	}
	var patientUntil time.Time
	begin := func() {
		patientUntil = time.Now().Add(unansweredRedial/2 + rand.N(unansweredRedial/2))
		m.running.Go(attempt)
	}
	for begin(); ; {
		select {
		case <-ctx.Done():
			return nil
		case socket := <-connected:
			return socket
		case err := <-errs:
			failed(err)
		case now := <-pace:
			if unanswered.Load() == 0 || now.After(patientUntil) {
				begin()
			}
		}
	}
}

// shakeHands counts itself in unanswered from when the peer's host has accepted the connection.
func (m *Mesh) shakeHands(ctx context.Context, peer, address string, unanswered *atomic.Int32) (*tls.Conn, error) {
	plain, err := socket.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	unanswered.Add(1)
	defer unanswered.Add(-1)
	secure := tls.Client(plain, m.creds.ClientTLS(peer))
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = plain.Close()
		return nil, err
	}
	return secure, nil
}

// upgrade returns the reader that holds whatever followed the answer.
func upgrade(ctx context.Context, socket *tls.Conn, address string) (io.Reader, error) {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = socket.NetConn().Close() })()

	if _, err := fmt.Fprintf(socket, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", Path, address, protocol); err != nil {
		return nil, err
	}
	in := bufio.NewReader(socket)
	answer, err := http.ReadResponse(in, nil)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusSwitchingProtocols {
		why, _ := io.ReadAll(io.LimitReader(answer.Body, 200))
		return nil, fmt.Errorf("%s: %s", answer.Status, strings.TrimSpace(string(why)))
	}
	return in, nil
}
