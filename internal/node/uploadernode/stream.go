package uploadernode

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"time"

	"lockstep/internal/encoder/uploader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/transport/uploads"
)

const (
	// sweepEvery is how often a stream looks for uploads that have waited too long.
	sweepEvery = 250 * time.Millisecond
	// maxQueued is how much longer an upload waits on a stream on which others are being answered. It is in a queue,
	// and to send it again would throw away what the store has read of it, and put it at the end of the same queue.
	maxQueued = 30 * time.Second
	// maxIdle is how long a stream with no uploads stays open.
	maxIdle = time.Minute
)

var (
	errUnanswered = fmt.Errorf("the store has not answered in time: %w", os.ErrDeadlineExceeded)
	errUnused     = errors.New("the stream is no longer needed")
)

// stream is the encoder's end of an upload stream: see package uploads. It lasts as long as its one connection.
type stream struct {
	client *Client
	pool   *pool
	ctx    context.Context
	fail   context.CancelCauseFunc
	news   chan struct{} // wakes the writer

	// These are guarded by the host's lock.
	open      map[uint32]*turn // by number, until they are answered
	waiting   queue            // those with something to write
	cancelled []uint32         // the store has yet to be told
	numbered  uint32
	usedAt    time.Time
	heardAt   time.Time // zero until the store has accepted the stream
	retired   bool      // its connection has expired, so it gets no more uploads
}

// carriage is how far an upload has got on a stream. It is guarded by the host's lock.
type carriage struct {
	stream   *stream
	number   uint32
	queued   bool
	begun    bool
	sent     int  // pieces
	repeated bool // an earlier stream has broken under it
}

// sendOnStream starts an upload, from its first byte.
func (c *Client) sendOnStream(p *pool, r *request, repeated bool) {
	newest := &p.streams.newest[p.streams.place(r.part)]
	s := *newest
	if s == nil || s.retired || s.ctx.Err() != nil {
		s = &stream{client: c, pool: p, news: make(chan struct{}, 1), open: map[uint32]*turn{}, usedAt: time.Now()}
		s.ctx, s.fail = context.WithCancelCause(c.ctx)
		*newest = s
		go s.run()
	}
	s.numbered++
	t := newTurn(r)
	t.carriage = carriage{stream: s, number: s.numbered, repeated: repeated}
	s.open[t.number], c.carried[r.part.Upload] = t, t
	s.enqueue(t)
}

// enqueue has an upload's newest part written.
func (s *stream) enqueue(t *turn) {
	if t.queued {
		return
	}
	t.queued, t.until = true, time.Now().Add(t.patience())
	s.waiting.waiting.Push(t)
	s.wake()
}

func (s *stream) wake() {
	select {
	case s.news <- struct{}{}:
	default:
	}
}

// run carries uploads until the stream fails, and then ends those that are left.
func (s *stream) run() {
	go timeline.Every(s.ctx, sweepEvery, s.sweep)
	s.fail(s.converse())
	cause := context.Cause(s.ctx)

	s.client.lock.Lock()
	defer s.client.lock.Unlock()
	// The store may have closed a connection that had worked because this process was paused, or have restarted since.
	mayPass := !s.heardAt.IsZero() && !errors.Is(cause, os.ErrDeadlineExceeded) && s.client.ctx.Err() == nil
	for _, number := range slices.Sorted(maps.Keys(s.open)) {
		t := s.remove(number)
		if mayPass && !t.repeated {
			s.client.sendOnStream(s.pool, t.request, true)
		} else {
			s.client.answered(t.request, uploader.NoAnswer, cause.Error())
		}
	}
}

// remove takes an upload off the stream, and returns it. It returns nil if that has been done.
func (s *stream) remove(number uint32) *turn {
	t := s.open[number]
	if t != nil {
		delete(s.open, number)
		delete(s.client.carried, t.part.Upload)
	}
	return t
}

// converse connects, starts the writer, and reads answers.
func (s *stream) converse() error {
	c, err := s.pool.dial(s.ctx) // for as long as sweep lets an upload wait
	if err != nil {
		return err
	}
	context.AfterFunc(s.ctx, c.hangUp)
	_, err = fmt.Fprintf(c, "POST %s HTTP/1.1\r\nHost: %s\r\n%s: %s\r\nTransfer-Encoding: chunked\r\n\r\n", uploads.Path, c.host, wire.RunHeader, s.client.run)
	if err != nil {
		return err
	}
	go func() { s.fail(s.keepWriting(c)) }()
	response, err := http.ReadResponse(c.answers, nil) //nolint:bodyclose // it ends with the connection
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the store refused an upload stream: %s", response.Status)
	}
	var batch []streamAnswer
	take := func(f uploads.Frame) error {
		status, message, err := f.Status()
		batch = append(batch, streamAnswer{f.Number, status, message})
		return err
	}
	return uploads.Read(response.Body, take, func() {
		s.hear(batch)
		batch = batch[:0]
	})
}

type streamAnswer struct {
	number  uint32
	status  int
	message string
}

func (s *stream) hear(batch []streamAnswer) {
	s.client.lock.Lock()
	defer s.client.lock.Unlock()
	s.heardAt = time.Now()
	for _, a := range batch {
		t := s.remove(a.number)
		switch {
		case t == nil: // it has been given up
		case a.status == uploads.SendAlone:
			s.client.sendAlone(s.pool, new(*t.request)) // the queue may still read this one
		default:
			s.client.answered(t.request, a.status, a.message)
		}
	}
}

// sweep gives up the uploads that have waited too long, to be written or answered. If the store has said nothing
// in that time it gives up the stream too, since after a partition a new connection is quicker than TCP's next try.
func (s *stream) sweep() {
	s.client.lock.Lock()
	defer s.client.lock.Unlock()
	now := time.Now()
	if len(s.open) > 0 {
		s.usedAt = now
	} else if s.retired || now.Sub(s.usedAt) > maxIdle {
		s.fail(errUnused)
	}
	for number, t := range s.open {
		waits := t.queued || t.part.Last
		switch {
		case !waits || now.Before(t.until):
		case now.Sub(s.heardAt) > t.patience():
			s.fail(errUnanswered)
			return
		case now.Sub(t.until) > maxQueued:
			s.remove(number)
			s.cancelled = append(s.cancelled, number)
			s.wake()
			s.client.answered(t.request, uploader.NoAnswer, errUnanswered.Error())
		}
	}
}
