package web_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"lockstep/internal/packager/web"
)

// eachMultiplexer runs a test against both servers of HTTP/2. These tests move much memory, so they
// run one at a time: beside the others they would hold up those that have timeouts.
func eachMultiplexer(t *testing.T, limit func(*web.Limits), test func(*rig)) {
	for _, kind := range []string{overTLS, standardTLS} {
		t.Run(kind, func(t *testing.T) { test(start(t, kind, limit)) })
	}
}

// player is net/http's client, on one HTTP/2 connection.
type player struct {
	*rig
	conn http.RoundTripper
}

func (r *rig) play() player {
	conn, err := (&http.Transport{TLSClientConfig: r.secure.Clone(), ForceAttemptHTTP2: true}).NewClientConn(r.Context(), "https", r.address)
	must(r, err)
	r.Cleanup(func() { _ = conn.Close() })
	return player{r, conn}
}

func (p player) ask(method, target string, body io.Reader, headers ...string) (answer, error) {
	request, err := http.NewRequestWithContext(p.Context(), method, "https://origin"+target, body)
	if err != nil {
		return answer{}, err
	}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Add(name, value)
	}
	response, err := p.conn.RoundTrip(request)
	if err != nil {
		return answer{}, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.ProtoMajor != 2 {
		return answer{}, fmt.Errorf("the answer came over %s", response.Proto)
	}
	return readAnswer(response)
}

func (p player) expect(target string, want []byte, headers ...string) {
	if got, err := p.ask("GET", target, nil, headers...); err != nil || !bytes.Equal(got.body, want) {
		p.Errorf("%s: got %d bytes %.40q, want %d: %v", target, len(got.body), got.body, len(want), err)
	}
}

func TestHTTP2AnswersAsHTTP1Does(t *testing.T) {
	eachMultiplexer(t, nil, func(r *rig) {
		p, v := r.play(), r.dial()
		for _, c := range [][]string{
			{"GET", "/small"}, {"HEAD", "/large"}, {"OPTIONS", "/small"}, {"DELETE", "/small"}, {"GET", "/" + strings.Repeat("x", 300)},
			{"GET", "/small", "Range: bytes=2-5"}, {"GET", "/small", "Range: bytes=20-"}, {"GET", "/large", "Range: bytes=70000-900000"},
			{"GET", "/small", `If-None-Match: "tag"`}, {"GET", "/small", `If-Match: "other"`}, {"GET", "/hasty"},
			{"GET", "/echo?a=b", "Accept-Encoding: gzip", "Lockstep-Period: 5.000-5.999"},
		} {
			headers := append(c[2:], "Accept-Encoding: br") // or else the client asks for gzip by itself
			want := v.ask(c[0], c[1], headers...)
			got, err := p.ask(c[0], c[1], nil, headers...)
			must(r, err)
			got.Header["Date"] = want.Header["Date"]
			if got.StatusCode != want.StatusCode || !bytes.Equal(got.body, want.body) || fmt.Sprint(got.Header) != fmt.Sprint(want.Header) {
				r.Errorf("%.60q: got %d %v %.40q\nwant %d %v %.40q", c, got.StatusCode, got.Header, got.body, want.StatusCode, want.Header, want.body)
			}
		}
	})
}

// A low-latency player has a reload and a hinted part held for each track, while it fetches others.
func TestHeldStreamsHoldUpNoOthersAndOutliveTheTimeouts(t *testing.T) {
	const holds, timeout = 90, time.Second
	eachMultiplexer(t, func(l *web.Limits) { l.Idle = timeout }, func(r *rig) {
		p := r.play()
		var waiting, fetching sync.WaitGroup
		var repliers []web.Replier
		for i := range holds {
			waiting.Go(func() { p.expect("/hold", fmt.Append(nil, i), "Range: bytes=1-") })
			repliers = append(repliers, <-r.held)
		}
		for _, target := range []string{"/large", "/low", "/large"} {
			fetching.Go(func() { p.expect(target, large) })
		}
		fetching.Wait()
		time.Sleep(timeout * 3 / 2)
		for i := holds - 1; i >= 0; i-- {
			repliers[i].Reply(ok(fmt.Append(nil, "x", i)))
		}
		waiting.Wait()
		r.awaitConnections(0)
	})
}

func TestAnUploadIsRefusedAndSparesTheConnection(t *testing.T) {
	t.Parallel()
	p := start(t, overTLS, nil).play()
	for range 5 {
		if got, err := p.ask("POST", "/small", bytes.NewReader(large)); err != nil || got.StatusCode != http.StatusMethodNotAllowed {
			t.Fatal(got.Response, err)
		}
	}
	p.expect("/small", small)
}

// framing is one HTTP/2 connection, spoken frame by frame.
type framing struct {
	*viewer
	*http2.Framer
	id uint32
}

// frame connects with the given window for each stream, and the widest for the connection.
func (r *rig) frame(window uint32) *framing {
	v := r.dial(http2.NextProtoTLS)
	f := &framing{viewer: v, Framer: http2.NewFramer(v.conn, v.in)}
	f.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	v.send(http2.ClientPreface)
	must(r, f.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window}))
	must(r, f.WriteWindowUpdate(0, 1<<30))
	return f
}

func packed(target string, more ...string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	fields := append([]string{":method", "GET", ":scheme", "https", ":authority", "origin", ":path", target}, more...)
	for i := 0; i < len(fields); i += 2 {
		_ = encoder.WriteField(hpack.HeaderField{Name: fields[i], Value: fields[i+1]})
	}
	return block.Bytes()
}

// open makes a request, in frames of 1,000 bytes.
func (f *framing) open(target string, more ...string) uint32 {
	f.id += 1 + f.id%2
	block := packed(target, more...)
	n := min(len(block), 1000)
	must(f, f.WriteHeaders(http2.HeadersFrameParam{StreamID: f.id, BlockFragment: block[:n], EndStream: true, EndHeaders: n == len(block)}))
	for block = block[n:]; len(block) > 0; block = block[n:] {
		n = min(len(block), 1000)
		must(f, f.WriteContinuation(f.id, n == len(block), block[:n]))
	}
	return f.id
}

// expectNext reads the next frame that concerns a stream or ends the connection.
func (f *framing) expectNext(format string, values ...any) {
	f.Helper()
	got := ""
	for got == "" {
		frame, err := f.ReadFrame()
		must(f, err)
		switch frame := frame.(type) {
		case *http2.MetaHeadersFrame:
			got = fmt.Sprint(frame.StreamID, " status ", frame.PseudoValue("status"))
		case *http2.DataFrame:
			got = fmt.Sprintf("%d data %s", frame.StreamID, frame.Data())
		case *http2.RSTStreamFrame:
			got = fmt.Sprint(frame.StreamID, " reset ", frame.ErrCode)
		case *http2.GoAwayFrame:
			got = fmt.Sprint("away ", frame.ErrCode)
		}
	}
	if want := fmt.Sprintf(format, values...); got != want {
		f.Fatalf("got %.80q, want %q", got, want)
	}
}

func TestWindowsAreKeptAndAStalledStreamIsCut(t *testing.T) {
	f := startLoop(t, func(l *web.Limits) { l.Stall = 2 * time.Second }).frame(3)
	id := f.open("/small")
	f.expectNext("%d status 200", id)
	f.expectNext("%d data 012", id)
	must(t, f.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1})) // the stream's is now -2
	must(t, f.WriteWindowUpdate(id, 4))
	f.expectNext("%d data 34", id)
	f.expectNext("%d reset CANCEL", id)
	f.expectNext("%d status 200", f.open("/small"))
}

func TestResetStreamsTakeNoPlaceOfOpenOnes(t *testing.T) {
	f := startLoop(t, nil).frame(1 << 20)
	for range 249 {
		must(t, f.WriteRSTStream(f.open("/hold"), http2.ErrCodeCancel))
		f.open("/hold")
	}
	id := f.open("/small")
	f.expectNext("%d status 200", id)
	f.expectNext("%d data %s", id, small)
	f.open("/hold")
	f.expectNext("%d reset REFUSED_STREAM", f.open("/hold"))
}

type dropper chan struct{}

func (d dropper) DropCancelled() { close(d) }

func TestWhoeverHoldsAStreamHearsThatItIsReset(t *testing.T) {
	f := startLoop(t, nil).frame(1 << 20)
	id, told := f.open("/hold"), make(dropper)
	request := <-f.held
	web.HeldBy(request, told)
	before := web.IsCancelled(request)
	must(t, f.WriteRSTStream(id, http2.ErrCodeCancel))
	<-told
	if before || !web.IsCancelled(request) {
		t.Errorf("it was cancelled before the reset: %v, and after it: %v", before, web.IsCancelled(request))
	}
	request.Reply(web.Cancelled)
}

func TestResetStreamsCountUntilTheyAreAnswered(t *testing.T) {
	f := startLoop(t, nil).frame(1 << 20)
	for range 250 {
		must(t, f.WriteRSTStream(f.open("/hold"), http2.ErrCodeCancel))
	}
	f.expectNext("%d reset REFUSED_STREAM", f.open("/hold"))
	for range 250 {
		(<-f.held).Reply(ok(small))
	}
	f.eventually("all are let go", func() bool { return f.server.Stats.Responses[2].Load() == 250 })
	f.expectNext("%d status 404", f.open("/nothing"))
}

func TestABadRequestEndsOnlyItsStream(t *testing.T) {
	f := startLoop(t, nil).frame(0)
	for _, more := range [][]string{{"Name", "a"}, {"name", "a\r\nb"}, {"connection", "close"}, {":path", "/again"}, {"a", "b", ":status", "200"}} {
		f.expectNext("%d reset PROTOCOL_ERROR", f.open("/small", more...))
	}
	f.expectNext("%d reset PROTOCOL_ERROR", f.open("small"))
	f.expectNext("%d status 431", f.open("/small", "name", strings.Repeat("a", 2*web.MaxHead)))
	f.expectNext("%d status 200", f.open("/small", "name", strings.Repeat("a", web.MaxHead/2)))
}

func TestHeadersThatNeverEndAreCutOff(t *testing.T) {
	r := startLoop(t, func(l *web.Limits) { l.Head = 2 * time.Second })
	for pieces, code := range map[int]http2.ErrCode{0: http2.ErrCodeProtocol, 5: http2.ErrCodeEnhanceYourCalm} {
		f := r.frame(0)
		must(t, f.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: packed("/small")}))
		for range pieces {
			must(t, f.WriteContinuation(1, false, make([]byte, 16<<10)))
		}
		f.expectNext("away %v", code)
		f.expectEnd()
	}
}

// Whether a viewer shuts its window or stops reading the socket, the bodies must be let go.
func TestStalledStreamsKeepBoundedMemory(t *testing.T) {
	stall := func(kind string) *rig {
		r := start(t, kind, func(l *web.Limits) { l.Unsent, l.Stall = 3*len(large)/2, time.Hour })
		for _, window := range []uint32{0, 0, 1 << 30, 1 << 30} {
			f := r.frame(window)
			f.expectNext("%d status 200", f.open("/copy"))
		}
		return r
	}
	stall(standardTLS).awaitConnections(1) // when net/http forgets a closed connection is not up to us
	if runtime.GOOS == "linux" {
		r := stall(overTLS)
		r.eventually("all but one of the bodies are let go", func() bool { return r.copiesAlive() <= 1 })
	}
}

func TestTLS12AndResumedSessions(t *testing.T) {
	eachMultiplexer(t, nil, func(r *rig) {
		for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
			r.secure.MaxVersion, r.secure.ClientSessionCache = version, tls.NewLRUClientSessionCache(1)
			r.play().expect("/large", large)
			v := r.dial()
			v.send(request("GET", "/large"))
			v.expect(200, large)
			if state := v.conn.(*tls.Conn).ConnectionState(); !state.DidResume || state.Version != version {
				r.Errorf("version %x, resumed %v", state.Version, state.DidResume)
			}
		}
	})
}

func TestAServerThatStopsSaysSoOnEachConnection(t *testing.T) {
	r := startLoop(t, nil)
	f := r.frame(100)
	id := f.open("/small")
	f.expectNext("%d status 200", id)
	f.expectNext("%d data %s", id, small)
	r.stop()
	f.expectNext("away NO_ERROR")
}
