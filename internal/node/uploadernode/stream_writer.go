package uploadernode

import (
	"time"

	"lockstep/internal/transport/uploads"
)

const (
	// gatherFor is how long a part waits for others. A channel's tracks end their chunks together.
	gatherFor = time.Millisecond
	// maxRound is how many parts are taken from the queue at once.
	maxRound = 64
	// batchSize is how many bytes are gathered before a write. About as many may wait in the kernel. The rest
	// wait in the queue, where an earlier slot's can pass them.
	batchSize = 192 << 10
)

// streamWriter turns parts into frames, and those into the chunks of a request's body.
type streamWriter struct {
	conn  *conn
	chunk []byte // after beginHTTPChunk
	err   error  // the first
}

// outgoing is a part on its way to the writer.
type outgoing struct {
	request
	number uint32
	first  bool
}

// keepWriting writes what is queued, until the stream fails.
func (s *stream) keepWriting(c *conn) error {
	c.socket.LimitUnsent(batchSize)
	w := streamWriter{conn: c, chunk: beginHTTPChunk(nil)}
	heartbeat := time.NewTicker(uploads.HeartbeatEvery)
	defer heartbeat.Stop()
	var round []outgoing
	for w.err == nil {
		select {
		case <-s.ctx.Done():
			return nil
		case <-heartbeat.C:
			w.chunk = uploads.Append(w.chunk, uploads.Heartbeat, 0, nil)
		case <-s.news:
			time.Sleep(gatherFor)
		}
		for full := true; full && w.err == nil; full = len(round) == maxRound {
			round = s.takeRound(round[:0], &w)
			for i := range round {
				w.add(&round[i])
			}
			clear(round)
		}
		w.flush()
	}
	return w.err
}

// takeRound appends the parts whose turn it is, and gives the writer the cancellations.
func (s *stream) takeRound(round []outgoing, w *streamWriter) []outgoing {
	s.client.lock.Lock()
	defer s.client.lock.Unlock()
	select {
	case <-s.news: // it is taken here
	default:
	}
	s.retired = time.Now().After(w.conn.expires)
	for _, number := range s.cancelled {
		w.chunk = uploads.Append(w.chunk, uploads.Cancel, number, nil)
	}
	s.cancelled = nil
	for len(round) < maxRound {
		t := s.waiting.take()
		if t == nil {
			break
		}
		if s.open[t.number] != t {
			continue
		}
		o := outgoing{request: *t.request, number: t.number, first: !t.begun}
		o.part.From = t.sent
		t.queued, t.begun, t.sent, t.until = false, true, t.part.Body.Pieces(), time.Now().Add(t.patience())
		round = append(round, o)
	}
	return round
}

func (w *streamWriter) add(o *outgoing) {
	if o.first {
		w.chunk = uploads.Append(w.chunk, uploads.Begin, o.number, o.part.AppendPath)
	}
	body, from := o.part.Body, o.part.From
	for from < body.Pieces() && w.err == nil {
		if len(w.chunk) >= batchSize {
			w.flush()
		}
		w.chunk = uploads.Append(w.chunk, uploads.Piece, o.number, func(b []byte) []byte {
			for more := true; more; more = from < body.Pieces() && len(b) < batchSize {
				b, from = body.AppendChunk(b, from)
			}
			return b
		})
	}
	if o.part.Last {
		w.chunk = uploads.AppendEnd(w.chunk, o.number, o.part.Plain)
	}
}

// flush has no deadline. A store that is behind may open its window seldom and still answer, and sweep ends a silent stream.
func (w *streamWriter) flush() {
	chunk := endHTTPChunk(w.chunk, 0)
	if len(chunk) > 0 && w.err == nil {
		w.err = w.conn.gather(chunk)
	}
	w.chunk = beginHTTPChunk(chunk[:0])
}
