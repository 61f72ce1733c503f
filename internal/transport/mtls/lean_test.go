package mtls

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// leanRig is a connection that has been taken from net/http.
type leanRig struct {
	*testing.T
	conn    net.Conn
	answers *bufio.Reader
	stop    func()
}

func leanHandler(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/stay":
		_, _ = io.Copy(io.Discard, r.Body)
		AnswerAndStay(w, r, http.StatusAccepted)
	case "/echo":
		text, err := io.ReadAll(r.Body)
		fmt.Fprint(w, pki.Peer(r).Name, " ", string(text), " ", err)
	case "/sized":
		w.Header().Set("Content-Length", strconv.Itoa(3*maxHeld))
		fallthrough
	case "/unsized":
		for range 3 {
			_, _ = io.WriteString(w, strings.Repeat("x", maxHeld))
		}
	default:
		http.Error(w, "no", http.StatusNotFound)
	}
}

const stay = "PUT /stay HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nhi"

// withLean sends pipelined together with the first request.
func withLean(t *testing.T, dir, pipelined string, test func(leanRig)) {
	synctest.Test(t, func(t *testing.T) {
		must(t, pki.Issue(dir, &config.Cluster{Source: &config.Source{Name: "source"}}))
		own, err := pki.Load(dir, "source")
		must(t, err)
		operator, err := pki.Load(dir, pki.OperatorName)
		must(t, err)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		rig := leanRig{T: t, stop: stop}
		listener := pipes{conns: make(chan net.Conn), ctx: ctx}
		var served atomic.Pointer[connections]
		server := Server{Credentials: own, Log: slog.New(slog.DiscardHandler), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			served.Store(connectionOf(r).among)
			leanHandler(w, r)
		})}
		go func() { _ = server.Serve(ctx, listener) }()
		conn, _ := listener.dial(ctx, "", "")
		rig.conn = tls.Client(conn, operator.ClientTLS("source"))
		rig.answers = bufio.NewReader(rig.conn)
		rig.send(stay + pipelined)
		rig.expect("202 ")
		test(rig)
		conn.Close()
		time.Sleep(idleTimeout / 2)
		for range served.Load().open.Range {
			t.Error("the server has not noticed the connection's end")
		}
	})
}

func (r leanRig) send(text string) { go func() { _, _ = io.WriteString(r.conn, text) }() }

func (r leanRig) expect(want string) {
	r.Helper()
	response, err := http.ReadResponse(r.answers, nil)
	must(r.T, err)
	text, err := io.ReadAll(response.Body)
	must(r.T, err)
	if got := fmt.Sprint(response.StatusCode, " ", string(text)); !strings.HasPrefix(got, want) {
		r.Fatalf("got %.80q; expected %.80q", got, want)
	}
}

func (r leanRig) expectEnd(within time.Duration) {
	r.Helper()
	began := time.Now()
	if rest, _ := io.ReadAll(r.answers); len(rest) > 0 || time.Since(began) > within {
		r.Fatalf("the connection ended after %v, with %q", time.Since(began), rest)
	}
}

func TestALeanConnectionAnswersEveryKindOfRequest(t *testing.T) {
	const echo, smuggled = "POST /echo HTTP/1.1\r\nHost: a\r\n", "GET /echo HTTP/1.1\r\n\r\n"
	long := "200 " + strings.Repeat("x", 3*maxHeld)
	for name, c := range map[string]struct {
		request, want string
		ends          bool
	}{
		"another upload":       {stay, "202 ", false},
		"after an empty line":  {"\r\n" + echo + "Content-Length: 2\r\n\r\nab", "200 operator ab <nil>", false},
		"chunks and a trailer": {echo + "Transfer-Encoding: chunked\r\n\r\n1;x=y\r\na\r\n1\r\nb\r\n0\r\nA: b\r\n\r\n", "200 operator ab <nil>", false},
		"a body past the limit of a head": {
			echo + "Content-Length: 100000\r\n\r\n" + strings.Repeat("y", 100000), "200 operator yyy", true,
		},
		"an unread body":       {fmt.Sprintf("PUT /none HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s", len(smuggled), smuggled), "404 no", false},
		"a long answer":        {"GET /sized HTTP/1.1\r\n\r\n", long, false},
		"one of no length":     {"GET /unsized HTTP/1.1\r\n\r\n", long, true},
		"the last":             {echo + "Connection: close\r\n\r\n", "200 operator", true},
		"HTTP/1.0":             {"GET /echo HTTP/1.0\r\nConnection: keep-alive\r\n\r\n", "200 operator", true},
		"a broken chunk":       {echo + "Transfer-Encoding: chunked\r\n\r\nzz\r\n" + smuggled, "200 operator  invalid", true},
		"a body never invited": {"PUT /none HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n", "404 no", true},
		"another expectation":  {echo + "Expect: more\r\n\r\n", "417 ", true},
		"two lengths":          {echo + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nab", "400 ", true},
		"a spaced name":        {echo + "Content-Length : 2\r\n\r\nab", "400 ", true},
		"a bad path":           {"GET /%zz HTTP/1.1\r\n\r\n", "400 ", true},
		"a huge head":          {echo + "A: " + strings.Repeat("b", 2*maxHeadBytes) + "\r\n\r\n", "431 ", true},
	} {
		t.Run(name, func(t *testing.T) {
			withLean(t, t.TempDir(), "", func(r leanRig) {
				r.send(c.request)
				if r.expect(c.want); c.ends {
					r.expectEnd(lingerTimeout)
					return
				}
				r.send(stay)
				r.expect("202 ")
			})
		})
	}
}

func TestALeanConnectionKeepsWhatCameEarlyAndInvitesABody(t *testing.T) {
	withLean(t, t.TempDir(), "PUT /echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n", func(r leanRig) {
		r.expect("100 ")
		time.Sleep(2 * idleTimeout) // only the handler bounds a body
		r.send("ab")
		r.expect("200 operator ab <nil>")
	})
}

func TestALeanConnectionEnds(t *testing.T) {
	t.Run("when idle", func(t *testing.T) {
		withLean(t, t.TempDir(), "", func(r leanRig) { r.expectEnd(idleTimeout) })
	})
	t.Run("within a slow head", func(t *testing.T) {
		withLean(t, t.TempDir(), "PUT /echo HTTP/1.1\r\n", func(r leanRig) { r.expectEnd(headTimeout) })
	})
	t.Run("with the server", func(t *testing.T) {
		withLean(t, t.TempDir(), "", func(r leanRig) { r.stop(); r.expectEnd(0) })
	})
	t.Run("with its authority", func(t *testing.T) {
		dir := t.TempDir()
		withLean(t, dir, "", func(r leanRig) {
			cluster := &config.Cluster{Source: &config.Source{Name: "source"}}
			must(r.T, pki.AddAuthority(dir, ""))
			must(r.T, pki.Renew(dir, cluster))
			must(r.T, pki.RetireAuthority(dir, cluster))
			r.expectEnd(reverifyEvery)
		})
	})
}
