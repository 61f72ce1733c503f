package mtls

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// pipes is a listener with no socket, so that a test's clock can be a fake one.
type pipes struct {
	net.Listener
	conns chan net.Conn
	ctx   context.Context
}

func (p pipes) Close() error { return nil }

func (p pipes) Accept() (net.Conn, error) {
	select {
	case c := <-p.conns:
		return c, nil
	case <-p.ctx.Done():
		return nil, http.ErrServerClosed
	}
}

func (p pipes) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	p.conns <- far
	return near, nil
}

func TestABusyConnectionDoesNotOutliveItsAuthority(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		cluster := &config.Cluster{Source: &config.Source{Name: "source"}}
		must(t, pki.Issue(dir, cluster))
		own, err := pki.Load(dir, "source")
		must(t, err)
		listener := pipes{conns: make(chan net.Conn), ctx: t.Context()}
		server := Server{Credentials: own, Log: slog.New(slog.DiscardHandler), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodGet {
				http.Error(w, "only GET", http.StatusBadRequest)
				return
			}
			Reply(w, pki.Peer(r).Name)
		})}
		go func() { must(t, server.Serve(t.Context(), listener)) }()

		// The caller has a folder of its own, which the rotation does not reach.
		stale := t.TempDir()
		must(t, os.CopyFS(stale, os.DirFS(dir)))
		operator, err := pki.Load(stale, pki.OperatorName)
		must(t, err)
		client := operator.Client("source")
		client.Transport.(*http.Transport).DialContext = listener.dial
		defer client.CloseIdleConnections()
		var caller string
		call := func(method string) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return Call(ctx, client, method, "https://source/", nil, &caller)
		}
		if must(t, call(http.MethodGet)); caller != pki.OperatorName {
			t.Fatalf("the caller is %q", caller)
		}
		if err := call(http.MethodPost); err == nil || !strings.Contains(err.Error(), "400 Bad Request: only GET") {
			t.Fatalf("a refusal came back as %v", err)
		}

		must(t, pki.AddAuthority(dir, ""))
		must(t, pki.Renew(dir, cluster))
		must(t, pki.RetireAuthority(dir, cluster))
		for retired := time.Now(); call(http.MethodGet) == nil; time.Sleep(time.Second) {
			if time.Since(retired) > reverifyEvery+time.Second {
				t.Fatal("a certificate of the retired authority is still answered")
			}
		}
	})
}

func TestAnEndlessUploadDoesNotOutliveItsAuthority(t *testing.T) {
	dir, stale := t.TempDir(), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		cluster := &config.Cluster{Source: &config.Source{Name: "source"}}
		must(t, pki.Issue(dir, cluster))
		must(t, os.CopyFS(stale, os.DirFS(dir)))
		own, err := pki.Load(dir, "source")
		must(t, err)
		listener, ended := pipes{conns: make(chan net.Conn), ctx: t.Context()}, make(chan time.Time, 1)
		server := Server{Credentials: own, Log: slog.New(slog.DiscardHandler), Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			ended <- time.Now()
		})}
		go func() { must(t, server.Serve(t.Context(), listener)) }()

		operator, err := pki.Load(stale, pki.OperatorName)
		must(t, err)
		conn, _ := listener.dial(t.Context(), "", "")
		defer conn.Close()
		_, err = io.WriteString(tls.Client(conn, operator.ClientTLS("source")), "POST / HTTP/1.1\r\nHost: source\r\nTransfer-Encoding: chunked\r\n\r\n")
		must(t, err)
		time.Sleep(time.Minute)

		must(t, pki.AddAuthority(dir, ""))
		must(t, pki.Renew(dir, cluster))
		must(t, pki.RetireAuthority(dir, cluster))
		retired := time.Now()
		time.Sleep(reverifyEvery + time.Second)
		if len(ended) == 0 || (<-ended).Before(retired) {
			t.Fatal("the upload did not end with its authority")
		}
	})
}
