package inline

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"
)

const ok = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"

// client counts its connections.
type client struct {
	*Transport
	t     *testing.T
	url   string
	dials atomic.Int64
}

func newClient(t *testing.T, url string) *client {
	c := &client{t: t, url: url}
	c.Transport = Like(&http.Transport{
		TLSHandshakeTimeout: time.Minute, IdleConnTimeout: time.Hour, MaxIdleConnsPerHost: 2,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			c.dials.Add(1)
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	})
	return c
}

func (c *client) start(ctx context.Context, method string, size int, body io.Reader) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, c.url, body)
	if err != nil {
		c.t.Fatal(err)
	}
	req.ContentLength = int64(size)
	return c.RoundTrip(req)
}

// ask returns the whole answer to a PUT, or to a GET if there is no body.
func (c *client) ask(body []byte) (status int, answer string, err error) {
	method, from := http.MethodGet, io.Reader(nil)
	if body != nil {
		method, from = http.MethodPut, bytes.NewReader(body)
	}
	resp, err := c.start(c.t.Context(), method, len(body), from)
	if err != nil {
		return 0, "", err
	}
	defer resp.Body.Close()
	all, err := io.ReadAll(resp.Body)
	return resp.StatusCode, string(all), err
}

func (c *client) expect(body []byte, want string, dials int64) {
	c.t.Helper()
	if _, got, err := c.ask(body); err != nil || got != want || c.dials.Load() != dials {
		c.t.Fatalf("%d bytes came for %d, after %d dials for %d: %v", len(got), len(want), c.dials.Load(), dials, err)
	}
}

func (c *client) idleConns() (all []*conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, idle := range c.idle {
		all = append(all, idle...)
	}
	return all
}

// scripted returns a client of a server that calls answer with each request's head, and hangs up when that returns false.
func scripted(t *testing.T, answer func(c net.Conn, r *http.Request, nth int) bool) *client {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go func() {
				defer c.Close()
				defer context.AfterFunc(t.Context(), func() { c.Close() })()
				for in, nth := bufio.NewReader(c), 0; ; nth++ {
					if r, err := http.ReadRequest(in); err != nil || !answer(c, r, nth) {
						return
					}
				}
			}()
		}
	}()
	return newClient(t, "http://"+l.Addr().String())
}

func saying(t *testing.T, text string, stays bool) *client {
	return scripted(t, func(c net.Conn, r *http.Request, _ int) bool {
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = io.WriteString(c, text)
		return stays
	})
}

func plainAndSecure(t *testing.T, answer http.HandlerFunc) (clients []*client) {
	for _, server := range []*httptest.Server{httptest.NewServer(answer), httptest.NewTLSServer(answer)} {
		t.Cleanup(server.Close)
		c := newClient(t, server.URL)
		c.like.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
		clients = append(clients, c)
	}
	return clients
}

func TestBodiesCrossWholeOnOneConnection(t *testing.T) {
	for _, c := range plainAndSecure(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		_, _ = w.Write(body)
	}) {
		for _, size := range []int{0, 1, sendBytes, 3*sendBytes + 7} {
			body := bytes.Repeat([]byte("1234567"), size)[:size]
			c.expect(body, string(body), 1)
		}
	}
}

func TestAServerIsNotTrustedWithoutItsAuthority(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	c := newClient(t, server.URL)
	c.like.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
	c.like.TLSClientConfig.RootCAs = nil
	if status, _, err := c.ask(nil); err == nil {
		t.Errorf("it answered %d", status)
	}
}

func TestAConnectionIsUsedAgainOnlyAfterAWholeAnswerAndNoMore(t *testing.T) {
	for text, dials := range map[string]int64{
		ok:                                   1,
		"HTTP/1.1 100 Continue\r\n\r\n" + ok: 1,
		ok + "HTTP/1.1 200 OK\r\n\r\n":       2,
		strings.Replace(ok, "\r\n", "\r\nConnection: close\r\n", 1): 2,
	} {
		c := saying(t, text, true)
		c.expect(nil, "ok", 1)
		c.expect(nil, "ok", dials)
	}
	c := saying(t, ok, true)
	unread, err := c.start(t.Context(), http.MethodGet, 0, nil)
	if err != nil {
		t.Fatal(err)
	}
	unread.Body.Close()
	c.expect(nil, "ok", 2)
}

func TestAnAnswerThatIsCutOffOrEndlessIsAnError(t *testing.T) {
	for _, text := range []string{"", "HTTP/1.1 200", ok[:len(ok)-1], strings.Repeat("HTTP/1.1 100 Continue\r\n\r\n", maxHeadBytes/20) + ok} {
		if _, got, err := saying(t, text, false).ask(nil); err == nil {
			t.Errorf("%.40q gave %q", text, got)
		}
	}
}

func TestOnlyAGetIsRepeatedWhenAnIdleConnectionFails(t *testing.T) {
	c := scripted(t, func(c net.Conn, _ *http.Request, nth int) bool {
		if nth == 0 {
			_, _ = io.WriteString(c, ok)
		}
		return nth == 0
	})
	c.expect(nil, "ok", 1)
	c.expect(nil, "ok", 2)
	if _, _, err := c.ask([]byte("once")); err == nil || c.dials.Load() != 2 {
		t.Errorf("after %d dials: %v", c.dials.Load(), err)
	}
}

func TestARefusalIsHeardThoughTheServerTakesNoBody(t *testing.T) {
	for _, c := range plainAndSecure(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusPreconditionFailed) }) {
		if status, _, err := c.ask(make([]byte, 64<<20)); status != http.StatusPreconditionFailed || len(c.idleConns()) > 0 {
			t.Errorf("status %d, with %d connections kept: %v", status, len(c.idleConns()), err)
		}
	}
}

func TestABodyThatFailsIsLeftUnfinished(t *testing.T) {
	ended, broken := make(chan error, 1), errors.New("broken")
	c := scripted(t, func(_ net.Conn, r *http.Request, _ int) bool {
		_, err := io.Copy(io.Discard, r.Body)
		ended <- err
		return false
	})
	_, err := c.start(t.Context(), http.MethodPut, 2*sendBytes+1, io.MultiReader(bytes.NewReader(make([]byte, 2*sendBytes)), iotest.ErrReader(broken))) //nolint:bodyclose // it fails
	if err == nil || !strings.Contains(err.Error(), broken.Error()) || <-ended == nil {
		t.Errorf("the request ended with %v, or the server took it for whole", err)
	}
}

func TestTheEndOfItsContextEndsARequestWhereverItWaits(t *testing.T) {
	for name, stage := range map[string]struct {
		size int
		said string
	}{"to send": {size: 64 << 20}, "for the head": {}, "for the body": {said: ok[:len(ok)-1]}} {
		ctx, cancel := context.WithCancel(t.Context())
		c := scripted(t, func(c net.Conn, _ *http.Request, _ int) bool {
			if _, _ = io.WriteString(c, stage.said); stage.said == "" {
				cancel()
			}
			<-t.Context().Done()
			return false
		})
		resp, err := c.start(ctx, http.MethodPut, stage.size, bytes.NewReader(make([]byte, stage.size)))
		if cancel(); err == nil {
			_, err = io.ReadAll(resp.Body)
			resp.Body.Close()
		}
		if !errors.Is(err, context.Canceled) || len(c.idleConns()) > 0 {
			t.Errorf("waiting %s: %v", name, err)
		}
	}
}

func TestASilentServerIsGivenUp(t *testing.T) {
	c := saying(t, "", true)
	c.like.ResponseHeaderTimeout = time.Millisecond
	if _, _, err := c.ask(nil); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error(err)
	}
}

func TestIdleConnectionsAreBoundedInNumberAndInTime(t *testing.T) {
	c := saying(t, ok, true)
	var open []*http.Response
	for range 5 {
		resp, err := c.start(t.Context(), http.MethodGet, 0, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		open = append(open, resp)
	}
	for _, resp := range open {
		_, _ = io.ReadAll(resp.Body)
	}
	if kept := len(c.idleConns()); kept != c.like.MaxIdleConnsPerHost {
		t.Fatalf("%d are kept", kept)
	}
	for _, idle := range c.idleConns() {
		idle.expiry.Reset(0)
	}
	eventually(t, func() bool { return len(c.idleConns()) == 0 })
}

func TestAProxyIsUsed(t *testing.T) {
	c := saying(t, ok, true)
	proxy, _ := url.Parse(c.url)
	c.url, c.like.Proxy = saying(t, "", false).url, http.ProxyURL(proxy)
	defer c.like.CloseIdleConnections()
	c.expect(nil, "ok", 1)
}

func eventually(t *testing.T, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("it never happened")
		}
	}
}
