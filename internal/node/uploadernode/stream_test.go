package uploadernode

import (
	"cmp"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/encoder/uploader"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
	"lockstep/internal/transport/uploads"
	"lockstep/test/rig"
)

// echoStore answers each upload with how it came and its body. On a stream, some bodies are orders.
type echoStore struct {
	acceptsStreams bool
	streams        atomic.Int32
	lastRun        atomic.Value // of an upload that came as a request
}

func (s *echoStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case wire.ProgressReportsPath:
		if s.acceptsStreams {
			w.Header().Set(uploads.Header, "1")
		}
		_, _ = w.Write(wire.AppendReplies(nil, nil))
	case uploads.Path:
		s.serveStream(w, r)
	default:
		s.lastRun.Store(r.Header.Get(wire.RunHeader))
		body, _ := io.ReadAll(r.Body)
		_, _ = io.WriteString(w, "request: "+string(body))
	}
}

func (s *echoStore) serveStream(w http.ResponseWriter, r *http.Request) {
	control, bodies, isFirst := http.NewResponseController(w), map[uint32]string{}, s.streams.Add(1) == 1
	_ = cmp.Or(control.EnableFullDuplex(), control.Flush())
	_ = uploads.Read(r.Body, func(f uploads.Frame) error {
		if f.Kind == uploads.Piece {
			bodies[f.Number] += string(f.Body)
		}
		switch body := bodies[f.Number]; {
		case body == "break always", body == "break once" && isFirst:
			return errors.New("broken")
		case f.Kind == uploads.End && body == "dawdle":
			for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				_, _ = w.Write(uploads.AppendAnswer(nil, 0, http.StatusOK, "")) // as if to an upload that was given up
				_ = control.Flush()
			}
			_, _ = w.Write(uploads.AppendAnswer(nil, f.Number, http.StatusOK, "at last"))
		case f.Kind == uploads.End && len(body) > 1<<20:
			_, _ = w.Write(uploads.AppendAnswer(nil, f.Number, http.StatusOK, "large"))
		case body == "alone":
			_, _ = w.Write(uploads.AppendAnswer(nil, f.Number, uploads.SendAlone, ""))
		case f.Kind == uploads.End && body != "ignore":
			_, _ = w.Write(uploads.AppendAnswer(nil, f.Number, http.StatusOK, "stream: "+body))
		}
		return control.Flush()
	}, func() {})
	_ = mtls.Accepted(r).Close()
}

// clientRig is a Client that has had an echoStore's first replies.
type clientRig struct {
	t       *testing.T
	mu      sync.Mutex
	client  *Client
	cluster *config.Cluster
	answers chan streamAnswer // by track
}

func startClient(t *testing.T, s *echoStore) *clientRig {
	t.Parallel()
	c, err := local.Generate(local.Plan{Layout: local.Loopback(local.Size{}.For(1)), Dir: t.TempDir(), Port: 1, Channels: 1, BitrateScale: 1, Start: time.Now()})
	rig.Must(t, err)
	rig.Must(t, pki.Issue(c.Credentials, c))
	store := &c.Sites[0].Stores[0]
	storeCreds, err := pki.Load(c.Credentials, store.Name)
	rig.Must(t, err)
	creds, err := pki.Load(c.Credentials, c.Sites[0].Encoders[0].Name)
	rig.Must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	rig.Must(t, err)
	store.Address = listener.Addr().String()
	server := mtls.Server{Credentials: storeCreds, Handler: s, Log: slog.New(slog.DiscardHandler)}
	go func() { _ = server.Serve(t.Context(), listener) }()

	r, replied := &clientRig{t: t, cluster: c, answers: make(chan streamAnswer, 8)}, make(chan struct{})
	r.client = NewClient(t.Context(), &r.mu, config.Fixed(c), creds)
	r.client.Replied = func(string, []wire.Reply) { close(replied) }
	r.client.Answered = func(u *uploader.Upload, status int, message string) {
		r.answers <- streamAnswer{uint32(u.Track), status, message}
	}
	r.mu.Lock()
	r.client.State(store.Name, nil)
	r.mu.Unlock()
	<-replied
	return r
}

// begin returns a function that sends the next part of an upload to a track.
func (r *clientRig) begin(track int) func(text string, last bool) {
	u := &uploader.Upload{Store: r.cluster.Sites[0].Stores[0].Name, Channel: r.cluster.Channels[0], Track: track}
	var body uploader.Chunks
	return func(text string, last bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		body = append(body, []byte(text))
		r.client.Send(uploader.Part{Upload: u, Body: body, From: len(body) - 1, Last: last})
	}
}

// expect takes the next answer. An empty message stands for uploader.NoAnswer.
func (r *clientRig) expect(track uint32, message string) {
	r.t.Helper()
	got := <-r.answers
	if got.status == uploader.NoAnswer && message == "" {
		got.message = ""
	}
	if got.number != track || got.message != message {
		r.t.Fatalf("got %+v; want track %d to get %q", got, track, message)
	}
}

func TestTracksShareAStreamAndEndOneByOne(t *testing.T) {
	store := &echoStore{acceptsStreams: true}
	r := startClient(t, store)
	late := r.begin(0)
	late("a", false)
	r.begin(1)("whole", true)
	r.expect(1, "stream: whole")
	late("b", false)
	late("c", true)
	r.expect(0, "stream: abc")
	if store.streams.Load() != 1 {
		t.Errorf("it opened %d streams", store.streams.Load())
	}
}

func TestAStoreOfAnOlderReleaseGetsRequests(t *testing.T) {
	r := startClient(t, &echoStore{})
	r.begin(0)("whole", true)
	r.expect(0, "request: whole")
}

func TestAnUploadThatMustGoAloneStartsAgainAsARequest(t *testing.T) {
	r := startClient(t, &echoStore{acceptsStreams: true})
	send := r.begin(0)
	send("alone", false)
	for range 2 { // the first may be written before it
		r.begin(1)("whole", true)
		r.expect(1, "stream: whole")
	}
	send(" at last", true)
	r.expect(0, "request: alone at last")
}

func TestUploadsOfABrokenStreamAreRepeatedOnceFromTheirStart(t *testing.T) {
	r := startClient(t, &echoStore{acceptsStreams: true})
	growing := r.begin(0)
	growing("a", false)
	r.begin(1)("whole", true)
	r.expect(1, "stream: whole")
	r.begin(1)("break once", true)
	r.expect(1, "stream: break once")
	growing("b", true)
	r.expect(0, "stream: ab")
	r.begin(2)("break always", true)
	r.expect(2, "")
}

func TestAStreamThatIsAnsweredLastsThoughItIsNotRead(t *testing.T) {
	r := startClient(t, &echoStore{acceptsStreams: true})
	r.begin(0)("dawdle", true)
	time.Sleep(100 * time.Millisecond)
	r.begin(0)(strings.Repeat("x", 8<<20), true)
	r.expect(0, "at last")
	r.expect(0, "large")
}

func TestASilentStreamIsReplaced(t *testing.T) {
	store := &echoStore{acceptsStreams: true}
	r := startClient(t, store)
	r.begin(0)("whole", true)
	r.expect(0, "stream: whole")
	r.begin(0)("ignore", true)
	r.expect(0, "")
	r.begin(1)("whole", true)
	r.expect(1, "stream: whole")
	if store.streams.Load() != 2 {
		t.Errorf("it opened %d streams", store.streams.Load())
	}
}
