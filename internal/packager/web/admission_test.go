package web_test

import (
	"crypto/tls"
	"net"
	"net/http"
	"runtime"
	"testing"
	"time"

	"lockstep/internal/packager/web"
)

// startLoop is for what only the event loop does under TLS.
func startLoop(t *testing.T, limit func(*web.Limits)) *rig {
	if runtime.GOOS != "linux" {
		t.Skip("there is no event loop")
	}
	t.Parallel()
	return start(t, overTLS, limit)
}

func TestABusyServerRefusesHandshakesAndServesThoseInside(t *testing.T) {
	r := startLoop(t, func(l *web.Limits) { l.Share, l.Assured, l.Admission = 0, 2, 300*time.Millisecond })
	first, second := r.dial(), r.dial()
	first.ask("GET", "/small")
	second.ask("GET", "/small")
	if err := r.dial().conn.(*tls.Conn).Handshake(); err == nil || r.server.Stats.Refused.Load() != 1 {
		t.Fatalf("the third handshake ended with %v, after %d refusals", err, r.server.Stats.Refused.Load())
	}
	first.send(request("GET", "/large"))
	first.expect(200, large)
	must(t, second.conn.Close())
	r.awaitConnections(1)
	r.dial().ask("GET", "/small")
}

func TestAServerWithTimeToSpareLetsInMoreThanAreAssured(t *testing.T) {
	r := startLoop(t, func(l *web.Limits) { l.Share, l.Assured = 100, 0 }) // whatever the other tests use
	for range 20 {
		r.dial().ask("GET", "/small")
	}
}

func TestAbandonedHandshakesGiveUpTheirPlaces(t *testing.T) {
	r := startLoop(t, func(l *web.Limits) { l.Handshakes, l.Head, l.Admission = 1, time.Hour, patience })
	for range runtime.GOMAXPROCS(0) { // one for each loop
		_, err := r.dial().conn.(*tls.Conn).NetConn().Write([]byte{22, 3, 1}) // a record begins
		must(t, err)
	}
	time.Sleep(500 * time.Millisecond)
	r.dial().ask("GET", "/small")
	r.awaitConnections(int64(runtime.GOMAXPROCS(0)))
}

// dripping writes a byte at a time.
type dripping struct{ net.Conn }

func (d dripping) Write(b []byte) (int, error) {
	for i := range b {
		if _, err := d.Conn.Write(b[i : i+1]); err != nil {
			return i, err
		}
		runtime.Gosched()
	}
	return len(b), nil
}

func TestRecordsMayComeByteByByte(t *testing.T) {
	r := startLoop(t, nil)
	v := r.dial()
	v.conn = tls.Client(dripping{v.conn.(*tls.Conn).NetConn()}, r.secure)
	v.in.Reset(v.conn)
	for range 3 {
		v.send(request("GET", "/small"))
		v.expect(200, small)
	}
}

func TestPlainHTTPToATLSAddressIsToldSo(t *testing.T) {
	eachMultiplexer(t, nil, func(r *rig) {
		r.secure = nil
		if got := r.dial().ask("GET", "/small"); got.StatusCode != http.StatusBadRequest || len(got.body) == 0 {
			r.Errorf("got %d %q", got.StatusCode, got.body)
		}
	})
}
