package trunk

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/transport/stripe"
)

var errSilent = fmt.Errorf("the peer has sent nothing for %v", silenceLimit)

// Trunk is the receiving end of a trunk. It is safe for concurrent use. Once it has failed, so does every order.
type Trunk struct {
	ctx     context.Context
	fail    context.CancelCauseFunc
	ordered chan struct{}
	load    atomic.Int64  // bytes that its transfers are expected to bring
	frames  atomic.Int64  // heartbeats included
	brought *atomic.Int64 // bytes, with those of the peer's other trunks
	// progress counts pieces, and is odd while one is being written to a Sink.
	progress atomic.Int64

	mu        sync.Mutex
	unsent    []byte // frames
	transfers map[uint32]*Transfer
	numbered  uint32
}

func newTrunk(ctx context.Context, brought *atomic.Int64) *Trunk {
	t := &Trunk{brought: brought, ordered: make(chan struct{}, 1), transfers: map[uint32]*Transfer{}}
	t.ctx, t.fail = context.WithCancelCause(ctx)
	return t
}

// run connects, and hands out pieces until the trunk fails.
func (t *Trunk) run(client *http.Client, address string, class Class) {
	t.fail(t.receive(client, address, class))
	t.mu.Lock()
	transfers := t.transfers
	t.transfers = nil
	t.mu.Unlock()
	for _, x := range transfers {
		x.finish(outcome.Digest{}, context.Cause(t.ctx))
	}
}

func (t *Trunk) receive(client *http.Client, address string, class Class) error {
	request, err := http.NewRequestWithContext(t.ctx, http.MethodPost, "https://"+address+Path, orders{t})
	if err != nil {
		return err
	}
	request.ContentLength = -1
	request.Header.Set(classHeader, strconv.Itoa(int(class)))
	stripe.Accept(request)
	watchdog := time.AfterFunc(2*silenceLimit, func() { t.fail(errSilent) })
	defer watchdog.Stop()
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the peer refused a trunk: %s", response.Status)
	}
	var body io.Reader = response.Body
	in, buffer := bufio.NewReaderSize(watched{body, watchdog}, readAhead), make([]byte, maxBatch)
	for {
		f, err := readFrame(in, buffer)
		if err != nil {
			return err
		}
		t.frames.Add(1)
		if f.kind == striped {
			early, _ := in.Peek(in.Buffered())
			rest := io.MultiReader(bytes.NewReader(bytes.Clone(early)), body)
			body = io.MultiReader(stripe.Join(t.ctx, client.Transport, address, rest), rest)
			in.Reset(watched{body, watchdog})
			continue
		}
		t.mu.Lock()
		x := t.transfers[f.number]
		t.mu.Unlock()
		if x != nil { // otherwise it is a heartbeat, or was cancelled
			t.brought.Add(int64(len(f.body)))
			t.progress.Add(1)
			x.take(f)
			t.progress.Add(1)
		}
	}
}

// watched runs a watchdog only during reads, so that a slow disk here is not blamed on the peer.
type watched struct {
	io.Reader
	watchdog *time.Timer
}

func (w watched) Read(p []byte) (int, error) {
	w.watchdog.Reset(silenceLimit)
	defer w.watchdog.Stop()
	return w.Reader.Read(p)
}

// orders is the body of a trunk's request.
type orders struct{ *Trunk }

func (o orders) Read(p []byte) (int, error) {
	for {
		o.mu.Lock()
		size := copy(p, o.unsent)
		o.unsent = o.unsent[size:]
		o.mu.Unlock()
		if size > 0 {
			return size, nil
		}
		select {
		case <-o.ordered:
		case <-o.ctx.Done():
			return 0, context.Cause(o.ctx)
		}
	}
}

func (t *Trunk) send(f frame) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unsent = f.appendTo(t.unsent)
	wake(t.ordered)
}

// start sends an order of either kind. It never blocks.
func (t *Trunk) start(k kind, body []byte, expected int64, sink Sink) *Transfer {
	x := &Transfer{trunk: t, sink: sink, expected: expected, done: make(chan struct{})}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.ctx.Err() != nil:
		x.err = context.Cause(t.ctx)
	case len(t.transfers) >= maxOrders/2: // the sender still counts those that were just cancelled
		x.err = errors.New("too many segments are on their way from the peer")
	default:
		t.numbered = max(t.numbered+1, 1) // 0 is a heartbeat's
		x.number, t.transfers[t.numbered] = t.numbered, x
		t.unsent = frame{k, x.number, body}.appendTo(t.unsent)
		t.load.Add(expected)
		wake(t.ordered)
		return x
	}
	close(x.done)
	return x
}
