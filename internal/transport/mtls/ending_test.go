package mtls

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// failing reports an error once in place of its stream's end, as the kernel does.
type failing struct {
	net.Conn
	with error
}

func (c *failing) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err == io.EOF && c.with != nil { //nolint:errorlint // EOF is never wrapped
		err, c.with = &net.OpError{Op: "read", Err: c.with}, nil
	}
	return n, err
}

func TestOnlyAPeerThatHangsUpHasEndedItsConnection(t *testing.T) {
	const post = "POST / HTTP/1.1\r\nHost: source\r\nContent-Length: "
	drop := func(c *tls.Conn) { _ = c.NetConn().Close() }
	farewell := func(c *tls.Conn) { _ = c.CloseWrite() }
	nothing := func(*tls.Conn) {}
	for name, c := range map[string]struct {
		sends  string // after a first request
		then   func(*tls.Conn)
		kernel error
		byPeer bool
	}{
		"closed":                 {"", drop, nil, true},
		"closed in TLS":          {"", farewell, nil, true},
		"closed in HTTP":         {post + "0\r\nConnection: close\r\n\r\n", nothing, nil, true},
		"closed within a body":   {post + "9\r\n\r\n", drop, nil, true},
		"reset":                  {"", drop, syscall.ECONNRESET, true},
		"silent":                 {"", nothing, nil, false},
		"silent within a head":   {post, nothing, nil, false},
		"unreachable":            {"", drop, syscall.EHOSTUNREACH, false},
		"keep-alive":             {"", drop, syscall.ETIMEDOUT, false},
		"keep-alive with a body": {post + "9\r\n\r\n", drop, syscall.ETIMEDOUT, false},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				must(t, pki.Issue(dir, &config.Cluster{Source: &config.Source{Name: "source"}}))
				own, err := pki.Load(dir, "source")
				must(t, err)
				operator, err := pki.Load(dir, pki.OperatorName)
				must(t, err)
				listener, ended := pipes{conns: make(chan net.Conn), ctx: t.Context()}, make(chan bool, 1)
				server := Server{Credentials: own, Log: slog.New(slog.DiscardHandler), Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
					WhenClosed(r, t, func(byPeer bool) { ended <- byPeer })
					_, _ = io.Copy(io.Discard, r.Body)
				})}
				go func() { must(t, server.Serve(t.Context(), listener)) }()

				near, far := net.Pipe()
				defer near.Close()
				listener.conns <- &failing{Conn: far, with: c.kernel}
				conn := tls.Client(near, operator.ClientTLS("source"))
				must(t, conn.Handshake())
				go func() { _, _ = io.Copy(io.Discard, conn) }()
				for _, text := range []string{post + "0\r\n\r\n", c.sends} {
					_, err = io.WriteString(conn, text)
					must(t, err)
					synctest.Wait()
				}
				c.then(conn)
				time.Sleep(2 * idleTimeout)
				if len(ended) == 0 {
					t.Fatal("the connection has not ended")
				}
				if byPeer := <-ended; byPeer != c.byPeer {
					t.Fatalf("ended by the peer: %v", byPeer)
				}
			})
		})
	}
}
