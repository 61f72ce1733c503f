package gatewaynode

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"lockstep/internal/encoder/gateway"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// maxEntry is above all that a remuxer can hold back.
const maxEntry = 1 << 30

// Fetch gives take the packets of whichever push with a wanted key is on air, until ctx ends. take must not keep the slice.
// Their pictures are on the grid of the rate, unless that is zero. It calls ended after the last packets of a push that is known to be over.
func (c *Client) Fetch(ctx context.Context, key gateway.Digest, rate timeline.Ratio, take func([]byte), ended func()) {
	fetches, _ := lru.New[source, *fetch](maxPushes) // a push that is chosen again goes on from where it was
	for ctx.Err() == nil {
		c.mu.Lock()
		state := c.keys[key]
		if state == nil {
			c.mu.Unlock()
			return
		}
		onAir, changed := state.onAir, state.changed
		c.mu.Unlock()
		if onAir != (source{}) {
			fetches.ContainsOrAdd(onAir, &fetch{Client: c, source: onAir, rate: rate, take: take, ended: ended})
			f, _ := fetches.Get(onAir)
			f.run(ctx, changed)
			f.buffer = nil
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// fetch is the reading of one push.
type fetch struct {
	*Client
	source
	rate   timeline.Ratio
	take   func([]byte)
	ended  func()
	next   uint64
	isOpen bool // packets have come since ended was last called
	buffer []byte
}

// run goes on from where it was after each break, until the push has ended or has been replaced.
func (f *fetch) run(ctx context.Context, replaced <-chan struct{}) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-ctx.Done():
		case <-replaced:
			time.AfterFunc(noticeEvery, cancel) // its last packets may be on their way
		}
	}()
	for {
		err := f.read(ctx)
		isOver := err == nil || errors.Is(err, errGone) || ctx.Err() != nil
		// A refusal nearly always shows that the gateway has died. It may come from a firewall, so the calls go on.
		if f.isOpen && (isOver || errors.Is(err, syscall.ECONNREFUSED)) {
			f.isOpen = false
			f.ended()
		}
		if isOver {
			return
		}
		time.Sleep(retryEvery)
	}
}

// read returns nil at the push's end.
func (f *fetch) read(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(answerWithin, cancel) // a new connection finds a path that has come back sooner than TCP's retries would
	defer silence.Stop()
	response, err := f.call(ctx, http.MethodGet, f.peer, fmt.Sprintf("/pushes/%s?rate=%s&from=%d", f.id, f.rate, f.next), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for in := bufio.NewReader(response.Body); ; silence.Reset(answerWithin) {
		var h header
		if err := binary.Read(in, binary.BigEndian, &h); err != nil || h.Size == 0 {
			return err
		}
		if h.Size > maxEntry {
			return errGone
		}
		f.buffer = slices.Grow(f.buffer[:0], int(h.Size))[:h.Size]
		if _, err := io.ReadFull(in, f.buffer); err != nil {
			return err
		}
		if h.Number != f.next {
			f.take(mpegts.Hole(math.MaxInt64))
		}
		f.take(f.buffer)
		f.next, f.isOpen = h.Number+1, true
	}
}
