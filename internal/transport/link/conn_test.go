package link

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/base/socket"
	"lockstep/internal/transport/pki"
)

type byteCount struct{ atomic.Int64 }

func (c *byteCount) Write(p []byte) (int, error) {
	c.Add(int64(len(p)))
	return len(p), nil
}

func TestOnlyAnIdleLinkCarriesHeartbeats(t *testing.T) {
	dir, _ := credentials(t)
	creds, err := pki.Load(dir, store)
	must(t, err)
	serving := &tls.Config{GetCertificate: creds.ServerTLS().GetCertificate, SessionTicketsDisabled: true}
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		c := newConn(t.Context(), tls.Server(near, serving))
		var heard byteCount
		go func() { _, _ = io.Copy(&heard, tls.Client(far, &tls.Config{InsecureSkipVerify: true})) }()
		go func() { c.fail(c.write(func(tls.ConnectionState) error { return nil })) }()

		const envelopes, header = 10, 4
		for range envelopes {
			c.enqueue([]byte{1})
			c.flush()
			time.Sleep(300 * time.Millisecond) // a store's longest silence towards a packager
		}
		if got := heard.Swap(0); got != envelopes*(header+1) {
			t.Errorf("%d envelopes of one byte took %d bytes", envelopes, got)
		}
		time.Sleep(silenceLimit)
		if got := heard.Load() / header; got != 5 {
			t.Errorf("an idle link carried %d heartbeats within its peer's patience", got)
		}
	})
}

func TestFlushWritesByItselfUntilTheSocketIsFull(t *testing.T) {
	dir, _ := credentials(t)
	creds, err := pki.Load(dir, store)
	must(t, err)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{GetCertificate: creds.ServerTLS().GetCertificate})
	must(t, err)
	defer listener.Close()
	plain, err := socket.Dial(t.Context(), listener.Addr().String())
	must(t, err)
	near := tls.Client(plain, &tls.Config{InsecureSkipVerify: true})
	far, err := listener.Accept()
	must(t, err)
	defer far.Close()
	go func() { _ = far.(*tls.Conn).Handshake() }()
	must(t, near.Handshake())

	c := newConn(t.Context(), near) // whose goroutine does not run yet
	envelope := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 50_000) }
	count := 0
	send := func() {
		c.enqueue(envelope(count))
		c.flush()
		count++
	}
	for !plain.IsBehind() {
		if send(); len(c.queue) > 0 {
			t.Fatalf("envelope %d was left for the goroutine, though the socket had room", count)
		}
	}
	if send(); len(c.queue) != 1 || len(c.wake) != 1 {
		t.Fatal("a full socket's envelope was not left for the goroutine")
	}

	go func() { c.fail(c.write(func(tls.ConnectionState) error { return nil })) }()
	heard := 0
	_ = readFrames(far, func(got []byte) {
		if !bytes.Equal(got, envelope(heard)) {
			t.Fatalf("envelope %d has other bytes", heard)
		}
		if heard++; heard == count {
			c.fail(nil)
		}
	})
	if heard != count {
		t.Errorf("%d of %d envelopes came", heard, count)
	}
}
