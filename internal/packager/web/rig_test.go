package web_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/packager/web"
)

const patience = 20 * time.Second // for anything that a test waits for

var (
	small = []byte("0123456789")
	large = func() []byte { // more than a socket's buffers hold
		b := make([]byte, 24<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(b)
		return b
	}()
)

func ok(body []byte) web.Response {
	return web.Response{Status: http.StatusOK, Type: "video/mp4", CacheControl: "max-age=5", ETag: `"tag"`, Body: body}
}

// site is a Handler with one path for each kind of response.
type site struct {
	file, closedFile atomic.Pointer[os.File]
	held             chan web.Replier
	work             atomic.Int64 // how long /slow takes
	copies           atomic.Int64 // bodies of /copy that have not been collected
}

func (s *site) copiesAlive() int64 {
	runtime.GC()
	time.Sleep(200 * time.Millisecond) // for the cleanups, and so that polling does not starve other tests
	return s.copies.Load()
}

func (s *site) Serve(r *web.Request, later web.Replier) web.Response {
	response := ok(large)
	switch string(r.Path) {
	case "/small":
		return ok(small)
	case "/licence":
		return ok([]byte("got " + r.Body))
	case "/large":
	case "/low":
		response.Low = true
	case "/slow":
		time.Sleep(time.Duration(s.work.Load()))
		return ok(small)
	case "/copy":
		response.Body = bytes.Clone(large)
		s.copies.Add(1)
		runtime.AddCleanup(&response.Body[0], func(n *atomic.Int64) { n.Add(-1) }, &s.copies)
	case "/low-copy":
		response.Body, response.Low = bytes.Clone(large), true
	case "/file":
		response.File = s.file.Load()
	case "/closed-file":
		response.File = s.closedFile.Load()
	case "/echo":
		response = ok(fmt.Appendf(nil, "%s gzip=%v shared=%v", r.Query, r.Gzip, r.SharedFor))
		response.Negotiated = true
	case "/hold":
		s.held <- later
		return web.Later
	case "/hasty":
		later.Reply(ok(small))
		return web.Later
	default:
		return web.Text(http.StatusNotFound, "no "+string(r.Path))
	}
	return response
}

// rig is one running server.
type rig struct {
	*testing.T
	*site
	server  *web.Server
	address string
	stop    func()
	secure  *tls.Config // the client's; nil for plain HTTP
}

const eventLoop, standard, overTLS, standardTLS = "event loop", "net/http", "TLS", "net/http with TLS"

// eachServer runs a test against every server, since viewers must not be able to tell them apart.
func eachServer(t *testing.T, limit func(*web.Limits), test func(*rig)) {
	t.Parallel()
	for _, kind := range []string{eventLoop, standard, overTLS, standardTLS} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			test(start(t, kind, limit))
		})
	}
}

func start(t *testing.T, kind string, limit func(*web.Limits)) *rig {
	return startWith(t, kind, func(s *web.Server) {
		if limit != nil {
			limit(&s.Limits)
		}
	})
}

func startWith(t *testing.T, kind string, edit func(*web.Server)) *rig {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	r := &rig{T: t, site: &site{held: make(chan web.Replier, 1000)}, address: listener.Addr().String()}
	r.server = &web.Server{Handler: r.site}
	r.server.Limits, err = web.DefaultLimits()
	must(t, err)
	edit(r.server)
	if kind == overTLS || kind == standardTLS {
		lender := httptest.NewTLSServer(nil) // only for its certificate
		lender.Close()
		r.server.TLS = &tls.Config{Certificates: lender.TLS.Certificates}
		r.secure = &tls.Config{RootCAs: lender.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "127.0.0.1"}
	}
	ctx, cancel := context.WithCancel(context.Background())
	r.stop = cancel
	ended := make(chan error)
	go func() {
		if kind == eventLoop || kind == overTLS {
			ended <- r.server.Serve(ctx, listener)
		} else {
			ended <- r.server.ServeStandard(ctx, listener)
		}
	}()
	t.Cleanup(func() {
		cancel()
		must(t, <-ended)
	})
	return r
}

// openFiles gives the site its files. Call it before the first request.
func (r *rig) openFiles() {
	path := filepath.Join(r.TempDir(), "large")
	must(r, os.WriteFile(path, large, 0o600))
	for _, place := range []*atomic.Pointer[os.File]{&r.file, &r.closedFile} {
		file, err := os.Open(path)
		must(r, err)
		r.Cleanup(func() { _ = file.Close() })
		place.Store(file)
	}
	must(r, r.closedFile.Load().Close())
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (r *rig) eventually(what string, is func() bool) {
	r.Helper()
	for deadline := time.Now().Add(patience); !is(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("it never happened that %s", what)
		}
	}
}

func (r *rig) awaitConnections(n int64) {
	r.Helper()
	r.eventually(fmt.Sprint(n, " connections are open"), func() bool { return r.server.Stats.Connections.Load() == n })
}

// viewer is one connection, spoken by hand.
type viewer struct {
	*rig
	conn net.Conn
	in   *bufio.Reader
}

func (r *rig) dial(protocols ...string) *viewer {
	conn, err := net.Dial("tcp", r.address)
	must(r, err)
	must(r, conn.SetDeadline(time.Now().Add(patience)))
	raw := conn
	r.Cleanup(func() { _ = raw.Close() })
	if r.secure != nil {
		config := r.secure.Clone()
		config.NextProtos = protocols
		conn = tls.Client(conn, config)
	}
	return &viewer{r, conn, bufio.NewReader(conn)}
}

func request(method, target string, headers ...string) string {
	text := method + " " + target + " HTTP/1.1\r\nHost: origin\r\n"
	for _, header := range headers {
		text += header + "\r\n"
	}
	return text + "\r\n"
}

func (v *viewer) send(text string) {
	v.Helper()
	_, err := io.WriteString(v.conn, text)
	must(v, err)
}

type answer struct {
	*http.Response
	body []byte
}

func (v *viewer) receive(method string) answer {
	v.Helper()
	response, err := http.ReadResponse(v.in, &http.Request{Method: method})
	must(v, err)
	got, err := readAnswer(response)
	must(v, errors.Join(err, response.Body.Close()))
	return got
}

func readAnswer(response *http.Response) (answer, error) {
	body := bytes.NewBuffer(make([]byte, 0, max(response.ContentLength, 0)+bytes.MinRead)) // growing is slow under -race
	_, err := body.ReadFrom(response.Body)
	return answer{response, body.Bytes()}, err
}

func (v *viewer) ask(method, target string, headers ...string) answer {
	v.Helper()
	v.send(request(method, target, headers...))
	return v.receive(method)
}

func (v *viewer) expect(status int, body []byte) {
	v.Helper()
	if got := v.receive(http.MethodGet); got.StatusCode != status || !bytes.Equal(got.body, body) {
		v.Fatalf("got %d with %d bytes %.40q, want %d with %d bytes %.40q", got.StatusCode, len(got.body), got.body, status, len(body), body)
	}
}

// expectEnd reads whatever is left, and fails unless the server then closes the connection.
func (v *viewer) expectEnd() []byte {
	v.Helper()
	rest, err := io.ReadAll(v.in)
	if os.IsTimeout(err) {
		v.Fatal("the server kept the connection open")
	}
	return rest
}
