package outside

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// The requests overlap, so the connection is never idle.
func TestAClientLeavesAConnectionThatHasGoneSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialled := make(chan net.Conn, 100)
		transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go io.Copy(io.Discard, far) //nolint:errcheck // it ends with the pipe
			dialled <- far
			return near, nil
		}}
		transport.Protocols.SetUnencryptedHTTP2(true)
		client := clientOver(transport)
		client.Timeout = 20 * time.Second
		for range 2*pingAfter/time.Second + 2 {
			go client.Get("http://service.invalid/") //nolint:errcheck,bodyclose,noctx // nothing answers
			time.Sleep(time.Second)
		}
		if len(dialled) < 2 {
			t.Error("it still uses its first connection")
		}
		time.Sleep(time.Minute)
		for len(dialled) > 0 {
			(<-dialled).Close()
		}
	})
}
