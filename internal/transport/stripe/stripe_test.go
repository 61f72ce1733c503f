package stripe

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/base/socket"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// onePercent is the window that a loss of 1% leaves: 290 kB a second.
var onePercent = socket.Window{Packets: 12, PacketSize: 1448, RoundTrip: 60 * time.Millisecond}

var media = func() []byte {
	b := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// rig is a Sender that answers every request with what write gives, and a client of it.
type rig struct {
	Sender
	address string
	plain   http.RoundTripper
	stripes atomic.Int32 // that were asked for
	write   func(io.Writer) error
	// serveStripe stands between a stripe's request and the Sender.
	serveStripe func(http.ResponseWriter, *http.Request)
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	dir := t.TempDir()
	must(0, pki.Issue(dir, &config.Cluster{Source: &config.Source{Name: "peer"}}))
	creds, listener := must(pki.Load(dir, "peer")), must(socket.Listen("127.0.0.1:0", 1000))
	r := &rig{address: listener.Addr().String(), plain: creds.Client("peer").Transport}
	r.serveStripe = r.ServeHTTP
	r.write = func(w io.Writer) error {
		_, err := w.Write(media)
		return err
	}
	serve := func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path == Path {
			r.stripes.Add(1)
			r.serveStripe(w, request)
		} else if r.SendBody(w, request, len(media), time.Second, r.write) != nil {
			panic(http.ErrAbortHandler)
		}
	}
	go func() {
		_ = mtls.Server{Credentials: creds, Log: slog.New(slog.DiscardHandler), Handler: http.HandlerFunc(serve)}.Serve(t.Context(), listener)
	}()
	return r
}

func (r *rig) loses() { r.linkTo("peer").note(onePercent, time.Now()) }

func (r *rig) get(by http.RoundTripper) (body []byte, isPlain bool, _ error) {
	response, err := (&http.Client{Transport: by, Timeout: time.Minute}).Get("https://" + r.address)
	if err != nil {
		return nil, false, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return body, response.ContentLength >= 0, err
}

func (r *rig) expect(t *testing.T, by http.RoundTripper, wantPlain bool) {
	t.Helper()
	if body, isPlain, err := r.get(by); err != nil || !bytes.Equal(body, media) || isPlain != wantPlain {
		t.Fatalf("got %d bytes, plain %v, and error %v; want the media, plain %v", len(body), isPlain, err, wantPlain)
	}
}

// awaitStripes has the sender write a little at a time until so many stripes have been asked for, and then the rest.
func (r *rig) awaitStripes(count int32) {
	r.write = func(w io.Writer) (err error) {
		rest := media
		for ; r.stripes.Load() < count && len(rest) > 1<<20 && err == nil; time.Sleep(50 * time.Millisecond) {
			_, err = w.Write(rest[:4*maxChunk])
			rest = rest[4*maxChunk:]
		}
		_, last := w.Write(rest)
		return errors.Join(err, last)
	}
}

func TestOnlyALossyLinkToAReceiverThatAcceptsThemGetsStripes(t *testing.T) {
	r := newRig(t)
	r.expect(t, Transport{r.plain}, true)
	r.loses()
	r.expect(t, r.plain, true) // as an earlier release asks
	if r.stripes.Load() != 0 {
		t.Fatal("a plain answer had stripes")
	}
	const needed = 14 // beside the first, for 4 MiB a second
	r.awaitStripes(needed)
	r.expect(t, Transport{r.plain}, false)
	if r.stripes.Load() != needed {
		t.Errorf("%d stripes were opened; want %d", r.stripes.Load(), needed)
	}
}

func TestTheFirstConnectionCarriesAllIfNoStripeOpens(t *testing.T) {
	r := newRig(t)
	r.loses()
	r.serveStripe = http.NotFound // as a relay of an earlier release answers
	r.awaitStripes(1)
	r.expect(t, Transport{r.plain}, false)
}

// breaking is a connection that fails at its first chunk.
type breaking struct{ http.ResponseWriter }

func (breaking) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }

func TestABodyWithAPieceMissingEndsInAnError(t *testing.T) {
	for name, spoil := range map[string]func(*rig){
		"a stripe breaks": func(r *rig) {
			r.awaitStripes(14)
			r.serveStripe = func(w http.ResponseWriter, request *http.Request) { r.ServeHTTP(breaking{w}, request) }
		},
		"its source fails": func(r *rig) {
			r.write = func(w io.Writer) error {
				_, err := w.Write(media[:1<<20])
				return errors.Join(err, io.ErrNoProgress)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.loses()
			spoil(r)
			if body, _, err := r.get(Transport{r.plain}); err == nil {
				t.Errorf("%d bytes passed for all", len(body))
			}
		})
	}
}

func TestAPlainBodyGoesOnInStripesOnceItsLinkTurnsOutLossy(t *testing.T) {
	r := newRig(t)
	var asked atomic.Int32
	write := r.write
	r.write = func(w io.Writer) error {
		if asked.Add(1) > 1 {
			return write(w)
		}
		_, err := w.Write(media[:1<<20])
		r.loses()
		<-t.Context().Done() // the rest never comes
		return err
	}
	r.expect(t, Transport{r.plain}, true)
}

func TestALinkGetsConnectionsByItsWindowsUpToABoundAndForAMinute(t *testing.T) {
	var l link
	now, window := time.Now(), onePercent
	expect := func(what string, least, most int) {
		t.Helper()
		if got := l.connectionsFor(6e6, now); got < least || got > most {
			t.Errorf("%s, 6 MB a second get %d connections; want %d to %d", what, got, least, most)
		}
	}
	note := func(packets, times int) {
		for window.Packets = packets; times > 0; times-- {
			l.note(window, now)
		}
	}
	expect("with no loss", 1, 1)
	note(2000, 1)
	expect("after one loss in a wide window", 1, 1)
	note(12, 1)
	expect("as soon as a window has shrunk", 10, 21)
	note(12, 200)
	expect("at 1% loss", 21, 21)
	note(1, 200)
	expect("on a full link", 32, 32)
	now = now.Add(lossCountsFor)
	expect("once the loss has ended", 1, 1)
}

type noStripes struct{}

func (noStripes) RoundTrip(*http.Request) (*http.Response, error) { return nil, errors.ErrUnsupported }

func framesOf(frames ...frame) (b []byte) {
	for _, f := range frames {
		b = append(b, f.encode()...)
	}
	return b
}

var twoChunks = framesOf(frame{chunk, 1, 1, []byte("b")}, frame{kind: invitation, number: 7, size: 2}, frame{chunk, 0, 1, []byte("a")}, frame{kind: end, number: 2})

func TestChunksAreReadInOrderAndWhatFollowsTheStreamIsLeft(t *testing.T) {
	first := bytes.NewReader(append(bytes.Clone(twoChunks), "rest"...))
	got, err := io.ReadAll(Join(t.Context(), noStripes{}, "", first))
	if string(got) != "ab" || err != nil || first.Len() != len("rest") {
		t.Errorf("read %q with error %v, and left %d bytes", got, err, first.Len())
	}
}

func FuzzJoin(f *testing.F) {
	f.Add(twoChunks)
	f.Add(twoChunks[:len(twoChunks)-1])
	f.Add(framesOf(frame{chunk, maxAhead, 1, []byte("a")}))
	f.Fuzz(func(t *testing.T, first []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond) // a missing chunk is waited for
		defer cancel()
		if got, _ := io.ReadAll(Join(ctx, noStripes{}, "", bytes.NewReader(first))); len(got) > len(first) {
			t.Errorf("%d bytes came of %d", len(got), len(first))
		}
	})
}
