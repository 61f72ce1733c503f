package archive_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/record"
	"lockstep/internal/base/inline"
	"lockstep/internal/base/socket"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/segments"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/test/rig"
)

// standInsVariable makes this program the store and the bucket of BenchmarkStoreToBucket, so that their time is not counted.
const standInsVariable = "LOCKSTEP_TEST_STAND_INS"

// BenchmarkStoreToBucket reports what a packager spends on one span of a channel, from asking a store to reading its index back.
func BenchmarkStoreToBucket(b *testing.B) {
	if os.Getenv(standInsVariable) != "" {
		rig.Must(b, serveStandIns())
		return
	}
	servers := startStandIns(b)
	for _, divisor := range []int{64, 1} {
		for _, endpoint := range []string{servers.plain, servers.secure} {
			scheme, _, _ := strings.Cut(endpoint, ":")
			b.Run(fmt.Sprintf("bitrate=1:%d/%s", divisor, scheme), func(b *testing.B) {
				recordSpan := servers.recorder(b, endpoint, divisor)
				recordSpan() // with the init segments and the handshakes
				b.ReportAllocs()
				before := servers.costSoFar(b)
				for b.Loop() {
					recordSpan()
				}
				for unit, amount := range servers.costSoFar(b) {
					b.ReportMetric((amount-before[unit])/float64(b.N), unit+"/op")
				}
			})
		}
	}
}

// standIns is the addresses of a server that is both a store and a bucket.
type standIns struct{ plain, secure string }

func startStandIns(b *testing.B) (s standIns) {
	b.Setenv("SSL_CERT_FILE", filepath.Join(b.TempDir(), "roots.pem"))
	b.Setenv("AWS_ACCESS_KEY_ID", "key")
	b.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	child := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench=^"+b.Name()+"$")
	child.Env, child.Stderr = append(os.Environ(), standInsVariable+"=1"), os.Stderr
	_, err := child.StdinPipe() // it ends when this is closed
	rig.Must(b, err)
	addresses, err := child.StdoutPipe()
	rig.Must(b, err)
	rig.Must(b, child.Start())
	b.Cleanup(func() { _ = child.Wait() }) // it is killed
	_, err = fmt.Fscanln(addresses, &s.plain, &s.secure)
	rig.Must(b, err)
	return s
}

func (s standIns) costSoFar(b *testing.B) map[string]float64 {
	var usage syscall.Rusage
	rig.Must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	self, err := procfs.Self()
	rig.Must(b, err)
	calls, err := self.IO()
	rig.Must(b, err)
	cost := map[string]float64{
		"cpu-µs": float64(processorTime(b).Microseconds()), "sleeps": float64(usage.Nvcsw), "reads": float64(calls.SyscR), "writes": float64(calls.SyscW),
	}
	counts, err := http.Get(s.plain + "/counts")
	rig.Must(b, err)
	defer counts.Body.Close()
	var runs, requests float64
	_, err = fmt.Fscan(counts.Body, &runs, &requests)
	rig.Must(b, err)
	cost["to-store"], cost["to-bucket"] = runs, requests
	return cost
}

// recorder returns a function that records the next span of a new channel. Its slots are so short that the pace holds nothing up.
func (s standIns) recorder(b *testing.B, endpoint string, divisor int) func() {
	x, _ := referenceSpan(1, divisor)
	ch := &config.Channel{Name: fmt.Sprint("ch", time.Now().UnixNano()), Segment: timeline.NewRatio(1, 10_000), End: config.Forever}
	for track := range x.Tracks() {
		ch.Tracks = append(ch.Tracks, config.Track{Name: fmt.Sprint("track", track)})
	}
	client := &http.Client{Transport: inline.Like(&http.Transport{
		TLSHandshakeTimeout: time.Minute, IdleConnTimeout: time.Minute, MaxIdleConnsPerHost: 2,
		DialContext:     func(ctx context.Context, _, address string) (net.Conn, error) { return socket.Dial(ctx, address) },
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, //nolint:gosec // it is the benchmark's own server
	})}
	live := endless{row: x.Rows[0].Tracks, cache: segments.NewCache(b.Context(), oneStore{store: segments.Holder{URL: s.secure, Low: client}}, segments.NoKeeper{}, 0)}
	store, err := blob.Open(config.Archive{S3: &config.S3{Endpoint: endpoint, Region: "here", Bucket: "recordings"}})
	rig.Must(b, err)
	w := &record.Writer{
		Store: store, Own: &reader.Reader{Reader: store}, Others: func() reader.Set { return reader.Set{} }, Span: 30, Live: live,
		Pace: record.NewPace(), Stats: new(record.Stats), Takedowns: func() config.Takedowns { return nil },
	}
	spans := 0
	recorder := w.NewRecorder(0, func(*object.Index) { spans++ })
	return func() {
		before := spans
		if _, err := recorder.Turn(b.Context(), ch); err != nil || spans != before+1 {
			b.Fatalf("it recorded %d spans: %v", spans-before, err)
		}
	}
}

// endless is a channel whose every slot is decided, and has the same segments.
type endless struct {
	record.Live
	row   []outcome.Choice
	cache *segments.Cache
}

func (e endless) Rows(_ *config.Channel, from, to timeline.Slot) ([]outcome.Row, bool) {
	rows := make([]outcome.Row, 0, to-from)
	for n := from; n < to; n++ {
		rows = append(rows, outcome.Row{From: n, To: n + 1, Tracks: e.row})
	}
	return rows, true
}
func (endless) LowWatermark(*config.Channel) timeline.Slot    { return 0 }
func (endless) Stored(*config.Channel) reconcile.Slots        { return reconcile.Range(0, config.Forever) }
func (endless) Init(*config.Channel, outcome.InitName) []byte { return []byte("init") }
func (e endless) Segments(ctx context.Context, run []segments.Decided, scratch *segments.Scratch) ([][]byte, error) {
	return e.cache.Record(ctx, run, scratch)
}

type oneStore struct {
	segments.Sources
	store segments.Holder
}

func (oneStore) Overloaded() bool { return false }
func (s oneStore) Holders(segments.Ref, outcome.Choice) []segments.Holder {
	return []segments.Holder{s.store}
}

// standIn answers as a store that has the reference segments, and as a bucket that keeps only the ends of objects.
type standIn struct {
	segments       map[outcome.Digest][]byte
	tails          sync.Map // by path
	runs, requests atomic.Int64
}

func serveStandIns() error {
	s := &standIn{segments: map[outcome.Digest][]byte{}}
	for _, divisor := range []int{64, 1} {
		_, all := referenceSpan(1, divisor)
		for value, segment := range all {
			s.segments[value.Digest] = segment
		}
	}
	plain, secure := httptest.NewServer(s), httptest.NewUnstartedServer(s)
	listener, err := socket.Listen("127.0.0.1:0", 100)
	if err != nil {
		return err
	}
	secure.Listener = listener
	secure.Config.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		return context.WithValue(ctx, s, c.(*tls.Conn).NetConn())
	}
	secure.StartTLS()
	if err := os.WriteFile(os.Getenv("SSL_CERT_FILE"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw}), 0o600); err != nil {
		return err
	}
	fmt.Println(plain.URL, secure.URL)
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

func (s *standIn) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/counts":
		_, _ = fmt.Fprintln(w, s.runs.Load(), s.requests.Load())
	case "/runs":
		s.runs.Add(1)
		s.serveRun(w, r)
	default:
		s.requests.Add(1)
		s.serveBucket(w, r)
	}
}

func (s *standIn) serveRun(w http.ResponseWriter, r *http.Request) {
	run, _ := wire.ParseRun(r.FormValue("copies")) // the packager checks the answer
	size := 0
	for _, c := range run {
		size += len(s.segments[c.Digest])
	}
	w.Header().Set("Content-Length", strconv.Itoa(size))
	_ = r.Context().Value(s).(*socket.Conn).Gather(func() error {
		for _, c := range run {
			_, _ = w.Write(s.segments[c.Digest])
		}
		return http.NewResponseController(w).Flush()
	})
}

func (s *standIn) serveBucket(w http.ResponseWriter, r *http.Request) {
	switch kept, has := s.tails.Load(r.URL.Path); {
	case r.URL.Query().Has("prefix"):
		_, _ = io.WriteString(w, "<ListBucketResult></ListBucketResult>")
	case r.Method == http.MethodPut:
		s.tails.Store(r.URL.Path, tailOf(r))
	case has:
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.WriteHeader(http.StatusPartialContent)
		_, _ = w.Write(kept.([]byte))
	default:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}
}

// tailOf returns the last 64 bytes of an upload, plain or in aws-chunked framing.
func tailOf(r *http.Request) (tail []byte) {
	body := bufio.NewReaderSize(r.Body, 256<<10)
	take := func(size int64) {
		_, _ = body.Discard(int(max(0, size-64)))
		end, _ := io.ReadAll(io.LimitReader(body, min(size, 64)))
		tail = append(tail, end...)
		tail = bytes.Clone(tail[max(0, len(tail)-64):])
	}
	if r.Header.Get("X-Amz-Decoded-Content-Length") == "" {
		take(r.ContentLength)
		return tail
	}
	for {
		var size int64
		if head, _ := body.ReadString('\n'); head != "" {
			_, _ = fmt.Sscanf(head, "%x", &size)
		}
		if size == 0 {
			return tail
		}
		take(size)
		_, _ = body.Discard(len("\r\n"))
	}
}
