package gatewaynode

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"lockstep/internal/media/rtmp"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

const (
	// A caller has handshakeWithin, and maxHandshake bytes, to show its key.
	handshakeWithin, maxHandshake = 10 * time.Second, rtmp.MaxHandshake
	// maxMessage allows for the headers of the largest message's chunks.
	maxMessage = rtmp.MaxMessage + 1<<20
	// lastWordsWithin is how long a sender is given to read why it is turned away.
	lastWordsWithin        = time.Second
	rereadCertificateEvery = time.Minute
)

func (g *Gateway) settingsForRTMPS(ctx context.Context, self config.Gateway, creds *pki.Credentials) (*tls.Config, error) {
	if self.PushCert == "" {
		return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: creds.ServerTLS().GetCertificate}, nil
	}
	warn := func(err error) { g.log.Warn("keeping the previous certificate for RTMPS", "cause", err) }
	return pki.PublicTLS(ctx, self.PushCert, self.PushKey, rereadCertificateEvery, warn)
}

// serveRTMP takes RTMP and RTMPS on one port. When too many callers have yet to show a key the oldest is dropped, so
// that idle connections keep no sender out.
func (g *Gateway) serveRTMP(ctx context.Context, listener net.Listener, secure *tls.Config) {
	var serving sync.WaitGroup
	defer serving.Wait()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	callers, _ := lru.New[net.Conn, bool](maxCallers) // the size is valid
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			time.Sleep(retryEvery) // as when the process has no descriptor left
			continue
		}
		if oldest, _, _ := callers.GetOldest(); callers.Add(conn, true) {
			_ = oldest.Close()
		}
		serving.Go(func() {
			defer conn.Close()
			defer callers.Remove(conn)
			g.takeRTMP(ctx, &rtmpConn{Conn: conn}, secure, func() { callers.Remove(conn) })
		})
	}
}

func (g *Gateway) takeRTMP(ctx context.Context, c *rtmpConn, secure *tls.Config, admitted func()) {
	from := c.RemoteAddr().String()
	defer context.AfterFunc(ctx, c.interrupt)()
	_ = c.SetDeadline(time.Now().Add(handshakeWithin))
	if err := c.shakeHands(secure); err != nil {
		if !errors.Is(err, io.EOF) { // which is all that a load balancer's probe does
			g.refused(c.protocol, from, err)
		}
		return
	}
	p, err := g.admit(ctx, c.rtmp.Key, c.protocol, from, wantedWithin)
	if err != nil {
		c.turnAway(err)
		return
	}
	admitted()
	_ = c.SetDeadline(time.Time{})
	interrupted := make(chan struct{})
	context.AfterFunc(p.ctx, func() {
		c.interrupt()
		close(interrupted)
	})
	cause := g.finish(p, c.receive(p))
	<-interrupted // or that could cut the last words short
	c.turnAway(cause)
}

// rtmpConn is a caller's connection. It reads no more than it is allowed.
type rtmpConn struct {
	net.Conn
	in       *bufio.Reader
	allowed  int
	protocol string
	rtmp     *rtmp.Conn
}

func (c *rtmpConn) Read(p []byte) (int, error) {
	if c.allowed <= 0 {
		return 0, errors.New("it sent too much without finishing a message")
	}
	n, err := c.in.Read(p)
	c.allowed -= n
	return n, err
}

// interrupt ends a read, and leaves a moment for last words.
func (c *rtmpConn) interrupt() {
	_ = c.SetReadDeadline(time.Now())
	_ = c.SetWriteDeadline(time.Now().Add(lastWordsWithin))
}

// survive turns a panic of the parsers, which read what strangers send, into an error of that connection.
func survive(err *error) {
	if p := recover(); p != nil {
		*err = fmt.Errorf("it is not valid RTMP: %v", p)
	}
}

func (c *rtmpConn) shakeHands(secure *tls.Config) (err error) {
	const tlsHandshake = 0x16
	defer survive(&err)
	var link io.ReadWriter = c
	c.in, c.allowed, c.protocol = bufio.NewReaderSize(c.Conn, 32<<10), maxHandshake, "RTMP"
	if first, _ := c.in.Peek(1); len(first) == 1 && first[0] == tlsHandshake {
		c.protocol, link = "RTMPS", tls.Server(c, secure)
	}
	if c.rtmp, err = rtmp.Accept(link); errors.Is(err, rtmp.ErrPlayer) {
		c.turnAway(err)
	}
	return err
}

func (c *rtmpConn) receive(p *push) (err error) {
	defer survive(&err)
	for err = c.rtmp.Start(); err == nil; err = p.passOn(maxMessage - c.allowed) {
		time.Sleep(p.overrun()) // so a sender that reads a file is held to real time
		c.allowed = maxMessage
		m, err := c.rtmp.Read()
		if err == nil {
			err = p.remuxer.ReadRTMP(m)
		}
		if err != nil {
			return err
		}
	}
	return err
}

// turnAway tells the sender why. It then reads on, since closing with bytes unread could discard that.
func (c *rtmpConn) turnAway(cause error) {
	_ = c.SetDeadline(time.Now().Add(lastWordsWithin))
	if c.rtmp.Reject(cause) == nil {
		_, _ = io.CopyN(io.Discard, c.Conn, maxMessage)
	}
}
