package link

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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
