package web_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"lockstep/internal/packager/web"
)

func TestPipelinedResponsesKeepTheirOrder(t *testing.T) {
	eachServer(t, nil, func(r *rig) {
		v := r.dial()
		text := request("GET", "/hold", "Range: bytes=3-4")
		for i := range 1000 { // more than one read's worth
			text += request("GET", fmt.Sprint("/echo?", i))
		}
		v.send(text)
		(<-r.held).Reply(ok(small))
		v.expect(206, []byte("34"))
		for i := range 1000 {
			v.expect(200, fmt.Append(nil, i, " gzip=false shared=0s"))
		}
	})
}

func TestARequestMayComeByteByByte(t *testing.T) {
	eachServer(t, nil, func(r *rig) {
		v := r.dial()
		for range 2 {
			for _, c := range request("GET", "/small", "Range: bytes=1-1") {
				v.send(string(c))
				time.Sleep(200 * time.Microsecond)
			}
			v.expect(206, []byte("1"))
		}
	})
}

func TestHeldRequestsOutliveTheTimeouts(t *testing.T) {
	const timeout = 500 * time.Millisecond
	eachServer(t, func(l *web.Limits) { l.Idle, l.Stall = timeout, timeout }, func(r *rig) {
		viewers := make([]*viewer, 20)
		for i := range viewers {
			viewers[i] = r.dial()
			viewers[i].send(request("GET", "/hold"))
		}
		must(r, viewers[0].conn.Close())
		time.Sleep(2 * timeout)
		for range viewers {
			(<-r.held).Reply(ok(small))
		}
		for _, v := range viewers[1:] {
			v.expect(200, small)
		}
		r.awaitConnections(0)
	})
}

func TestAViewerThatStopsSendingStillGetsItsAnswer(t *testing.T) {
	eachServer(t, nil, func(r *rig) {
		v := r.dial()
		v.send(request("GET", "/large"))
		must(r, v.conn.(interface{ CloseWrite() error }).CloseWrite())
		v.expect(200, large)
		v.expectEnd()
	})
}

func TestClosingAndOldViewers(t *testing.T) {
	eachServer(t, nil, func(r *rig) {
		for _, text := range []string{request("GET", "/small", "Connection: close"), "GET /small HTTP/1.0\r\n\r\n"} {
			v := r.dial()
			v.send(text + request("GET", "/small"))
			v.expect(200, small)
			if rest := v.expectEnd(); len(rest) > 0 {
				r.Errorf("after %q came %q", text, rest)
			}
		}
		v := r.dial()
		for range 2 {
			v.send("GET /small HTTP/1.0\r\nConnection: keep-alive\r\n\r\n")
			v.expect(200, small)
		}
	})
}

func TestABodyIsNeverTakenForARequest(t *testing.T) {
	eachServer(t, nil, func(r *rig) {
		inner := request("GET", "/echo")
		for _, text := range []string{
			request("GET", "/small", fmt.Sprint("Content-Length: ", len(inner))) + inner,
			request("GET", "/small", "Transfer-Encoding: chunked") + fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(inner), inner),
		} {
			v := r.dial()
			v.send(text)
			v.expect(200, small)
			if rest := v.expectEnd(); len(rest) > 0 {
				r.Errorf("after %q came %q", text, rest)
			}
		}
	})
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	cases := []struct {
		text   string
		status int
	}{
		{"GET /small\r\n\r\n", 400},
		{"GET  /small HTTP/1.1\r\nHost: a\r\n\r\n", 400},
		{"GET /sm\x00all HTTP/1.1\r\nHost: a\r\n\r\n", 400},
		{"GET small HTTP/1.1\r\nHost: a\r\n\r\n", 400},
		{"GET /small HTTP/1.1\r\n\r\n", 400},
		{"GET /small HTTP/3.0\r\nHost: a\r\n\r\n", 505},
		{request("GET", "/small", "Host: again"), 400},
		{request("GET", "/small", "No colon"), 400},
		{request("GET", "/small", "Name : value"), 400},
		{request("GET", "/small", "Name: a\rb"), 400},
		{request("GET", "/small", "Content-Length: -1"), 400},
		{request("GET", "/small", "Content-Length: 0", "Content-Length: 5"), 400},
		{request("GET", "/small", "Transfer-Encoding: gzip"), 501},
		{request("GET", "/small", "Transfer-Encoding: chunked", "Transfer-Encoding: chunked"), 501},
		{request("GET", "/small", "Name: "+strings.Repeat("a", 2*web.MaxHead)), 431},
	}
	eachServer(t, nil, func(r *rig) {
		for _, c := range cases {
			v := r.dial()
			v.send(c.text)
			if got := v.receive("GET"); got.StatusCode != c.status || len(got.body) == 0 {
				r.Errorf("%.60q: got %d %q, want %d and a reason", c.text, got.StatusCode, got.body, c.status)
			}
			v.expectEnd()
		}
		v := r.dial()
		v.send(request("GET", "/small"))
		v.expect(200, small)
	})
}

func TestSlowSendersAreDropped(t *testing.T) {
	eachServer(t, func(l *web.Limits) { l.Head = time.Second }, func(r *rig) {
		r.dial() // says nothing at all
		dripping := r.dial()
		dripping.send("GET /small HTTP/1.1\r\n")
		r.eventually("the dripping viewer is cut off", func() bool {
			_, err := io.WriteString(dripping.conn, "A: b\r\n")
			return err != nil
		})
		r.awaitConnections(0)
	})
}

func TestIdleViewersAreDropped(t *testing.T) {
	eachServer(t, func(l *web.Limits) { l.Idle = 200 * time.Millisecond }, func(r *rig) {
		v := r.dial()
		v.ask("GET", "/small")
		v.expectEnd()
	})
}

func TestAStalledReaderIsDroppedAndHoldsUpNobody(t *testing.T) {
	eachServer(t, func(l *web.Limits) { l.Stall = time.Second }, func(r *rig) {
		stalled := r.dial()
		stalled.send(request("GET", "/large"))
		for range runtime.GOMAXPROCS(0) { // one of them shares its loop
			v := r.dial()
			v.send(request("GET", "/small", "Connection: close"))
			v.expect(200, small)
			must(r, v.conn.Close())
		}
		r.awaitConnections(0)
		if got := stalled.expectEnd(); len(got) >= len(large) {
			r.Error("the whole body fitted in the socket, so nothing was tested")
		}
	})
}

func TestConnectionsOverTheLimitAreRefused(t *testing.T) {
	eachServer(t, func(l *web.Limits) { l.Connections = 2 }, func(r *rig) {
		first, second := r.dial(), r.dial()
		first.ask("GET", "/small")
		second.ask("GET", "/small")
		if got := r.dial().expectEnd(); len(got) > 0 && !bytes.HasPrefix(got, []byte("HTTP/1.1 503")) {
			r.Errorf("the third viewer got %q", got)
		}
		must(r, first.conn.Close())
		r.awaitConnections(1)
		if got := r.dial().ask("GET", "/small"); got.StatusCode != http.StatusOK || r.server.Stats.Refused.Load() != 1 {
			r.Errorf("got %d after %d refusals", got.StatusCode, r.server.Stats.Refused.Load())
		}
	})
}

func TestSlowViewersKeepBoundedMemory(t *testing.T) {
	eachServer(t, func(l *web.Limits) { l.Unsent, l.Stall = 5*len(large)/2, time.Hour }, func(r *rig) {
		var sharing []*viewer
		for range 8 {
			v := r.dial()
			v.send(request("GET", "/large"))
			sharing = append(sharing, v)
		}
		time.Sleep(2 * time.Second)
		for _, v := range sharing {
			v.expect(200, large) // one body among them all is within the limit
			must(r.T, v.conn.Close())
		}
		r.awaitConnections(0)
		for range 4 {
			v := r.dial()
			v.send(request("GET", "/copy"))
			_, err := v.in.Peek(1)
			must(r.T, err)
		}
		r.eventually("two of four distinct bodies are let go", func() bool { return r.server.Stats.Connections.Load() <= 2 })
		r.eventually("nothing refers to them", func() bool { return r.copiesAlive() <= 2 })
	})
}

// roomForOne holds a large body, and the records that TLS has sealed of it.
var roomForOne = 5 * len(large) / 4

func TestARushOfStalledRewindsIsRefusedBeforeItCanBeCutOff(t *testing.T) {
	eachServer(t, func(l *web.Limits) { l.Unsent, l.Stall = roomForOne, time.Hour }, func(r *rig) {
		refused := 0
		for range 8 {
			v := r.dial()
			v.send(request("GET", "/low-copy"))
			status, err := v.in.Peek(len("HTTP/1.1 503"))
			must(r.T, err)
			if strings.HasSuffix(string(status), "503") {
				refused++
			}
		}
		if refused == 0 {
			r.Error("eight bodies were begun with room for one")
		}
		if got := r.dial().ask("GET", "/copy"); got.StatusCode != http.StatusOK {
			r.Errorf("a live viewer got %d", got.StatusCode)
		}
	})
}

func TestALowResponseGivesWayToOthers(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only the event loop has priorities")
	}
	t.Parallel()
	r := start(t, eventLoop, nil)
	const backlog = 1000 // requests for each loop
	r.work.Store(int64(10 * time.Millisecond))
	rewinding := r.dial()
	live := make([]*viewer, runtime.GOMAXPROCS(0))
	for i := range live {
		live[i] = r.dial()
		live[i].send(strings.Repeat(request("GET", "/slow"), backlog))
	}
	for _, v := range live {
		v.expect(200, small)
	}
	if got := rewinding.ask("GET", "/low"); got.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("a busy server answered %d", got.StatusCode)
	}
	r.work.Store(0)
	for _, v := range live {
		for range backlog - 1 {
			v.expect(200, small)
		}
	}
	rewinding.send(request("GET", "/low"))
	rewinding.expect(200, large)
}
