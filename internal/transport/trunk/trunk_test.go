package trunk

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"lockstep/internal/base/socket"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
	"lockstep/internal/transport/stripe"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// rig is a sender, and a Pool that reaches it. An order's slot is the size of its bytes; slot 0 never comes.
type rig struct {
	*Pool
	peer   Peer
	stop   func()
	closed chan Order
}

func bytesOf(o Order) []byte {
	b := make([]byte, o.Slot)
	_, _ = rand.NewChaCha8([32]byte{o.Track}).Read(b)
	return b
}

type source struct {
	*bytes.Reader
	order  Order
	closed chan Order
}

func (s source) Read(p []byte) (int, error) {
	if s.order.Slot == 0 {
		return 0, nil
	}
	n, _ := s.Reader.Read(p)
	if s.Len() == 0 {
		return n, io.EOF
	}
	return n, nil
}

func (s source) Close() error           { s.closed <- s.order; return nil }
func (s source) Digest() outcome.Digest { return outcome.Digest{s.order.Track} }

func newRig(t *testing.T) *rig {
	t.Parallel()
	dir := t.TempDir()
	must(0, pki.Issue(dir, &config.Cluster{Source: &config.Source{Name: "source"}}))
	creds, listener := must(pki.Load(dir, "source")), must(socket.Listen("127.0.0.1:0", 100))
	r := &rig{Pool: NewPool(creds), peer: Peer{Name: "source", Address: listener.Addr().String()}, closed: make(chan Order, 1000)}
	open := func(o Order, _ func()) Source { return source{bytes.NewReader(bytesOf(o)), o, r.closed} }
	serve := func(w http.ResponseWriter, request *http.Request) {
		Serve(w, request, new(stripe.Sender), func() Peer { return Peer{} }, open, func(int) {})
	}
	var ctx context.Context
	ctx, r.stop = context.WithCancel(t.Context())
	go func() {
		_ = mtls.Server{Credentials: creds, Log: slog.New(slog.DiscardHandler), Handler: http.HandlerFunc(serve)}.Serve(ctx, listener)
	}()
	t.Cleanup(r.Close)
	return r
}

type sink struct {
	io.Writer
	ended func()
}

func (s sink) End() error {
	if s.ended != nil {
		s.ended()
	}
	return nil
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func TestManyOrdersComeWholeAndApart(t *testing.T) {
	r := newRig(t)
	r.peer.Rate = 2 * ratePerTrunk
	var all sync.WaitGroup
	for track := range uint8(200) {
		o, got := Order{Track: track, Slot: 1 + int64(track)*int64(track)*20, Standby: track%3 == 0}, new(bytes.Buffer)
		x := r.Ask(r.peer, Live, o, o.Slot, sink{Writer: got})
		all.Go(func() {
			if digest, err := x.Wait(t.Context(), time.Minute); err != nil || digest[0] != track || !bytes.Equal(got.Bytes(), bytesOf(o)) {
				t.Errorf("order %d brought %d of %d bytes, digest %v and error %v", track, got.Len(), o.Slot, digest, err)
			}
		})
	}
	all.Wait()
}

// expectToPass has a small order follow a large one that is under way, and checks that it ends first.
func (r *rig) expectToPass(t *testing.T, small, large Order) {
	small.Slot, large.Slot = 1000, 96<<20
	ended := make(chan string, 2)
	var once sync.Once
	slowly := writerFunc(func(p []byte) (int, error) {
		once.Do(func() { r.Ask(r.peer, Live, small, 1, sink{io.Discard, func() { ended <- "small" }}) })
		time.Sleep(2 * time.Millisecond)
		return len(p), nil
	})
	r.Ask(r.peer, Live, large, 1, sink{slowly, func() { ended <- "large" }})
	if first := <-ended; first != "small" {
		t.Errorf("the %s order ended first", first)
	}
}

func TestLiveBytesPassStandbyOnesAndBackgroundWorkHoldsUpNeither(t *testing.T) {
	r := newRig(t)
	stuck := writerFunc(func(p []byte) (int, error) { <-t.Context().Done(); return len(p), nil })
	r.Ask(r.peer, Background, Order{Slot: 1 << 20}, 1, sink{Writer: stuck})
	r.expectToPass(t, Order{}, Order{Standby: true})
}

// The rig's sources of track 0 have no digest, like drafts that are still being made.
func TestACompleteCopyPassesOneThatIsGrowing(t *testing.T) {
	newRig(t).expectToPass(t, Order{Track: 1}, Order{Track: 0})
}

func TestAnOrderThatBringsNothingStallsAndIsCancelled(t *testing.T) {
	r := newRig(t)
	must(r.Ask(r.peer, Live, Order{Slot: 1}, 1, sink{Writer: io.Discard}).Wait(t.Context(), time.Minute))
	<-r.closed
	if _, err := r.Ask(r.peer, Live, Order{}, 1, sink{Writer: io.Discard}).Wait(t.Context(), 100*time.Millisecond); !errors.Is(err, ErrStalled) {
		t.Errorf("it ended with %v", err)
	}
	<-r.closed
	must(r.Ask(r.peer, Live, Order{Slot: 1}, 1, sink{Writer: io.Discard}).Wait(t.Context(), time.Minute))
}

func TestAFailingSinkSpoilsOnlyItsOwnOrder(t *testing.T) {
	r := newRig(t)
	full := errors.New("full")
	bad := r.Ask(r.peer, Live, Order{Slot: 1 << 20}, 1, sink{Writer: writerFunc(func([]byte) (int, error) { return 0, full })})
	good := r.Ask(r.peer, Live, Order{Slot: 1 << 20}, 1, sink{Writer: io.Discard})
	if _, err := bad.Wait(t.Context(), time.Minute); !errors.Is(err, full) {
		t.Errorf("it ended with %v", err)
	}
	must(good.Wait(t.Context(), time.Minute))
}

func TestOrdersFailWhenTheSenderStops(t *testing.T) {
	r := newRig(t)
	waiting := r.Ask(r.peer, Live, Order{}, 1, sink{Writer: io.Discard})
	must(r.Ask(r.peer, Live, Order{Slot: 1}, 1, sink{Writer: io.Discard}).Wait(t.Context(), time.Minute))
	r.stop()
	if _, err := waiting.Wait(t.Context(), time.Minute); err == nil || errors.Is(err, ErrStalled) || errors.Is(err, ErrNotHeld) {
		t.Errorf("it ended with %v", err)
	}
}
