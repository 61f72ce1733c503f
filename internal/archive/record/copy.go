package record

import (
	"context"
	"io"
	"time"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/base/hedge"
	"lockstep/internal/plan/config"
)

// regionCopy reads a track's segments, in order, from other regions. It streams the rest of the
// object, to spare a round trip for each segment, and changes region where a stream fails.
type regionCopy struct {
	others reader.Set
	ch     *config.Channel
	index  *object.Index
	track  int

	stream *stream
}

func (c *regionCopy) next(ctx context.Context, seg object.Segment) ([]byte, error) {
	if c.stream != nil {
		if b, err := c.stream.take(seg); err == nil {
			return b, nil
		}
		c.stream = nil
	}
	opened, err := reader.First(ctx, c.others, func(attempt context.Context, s *reader.Reader) (*stream, error) {
		return c.open(ctx, attempt, s, seg)
	})
	if err != nil {
		return nil, err
	}
	c.stream = opened
	return opened.last, nil
}

// open starts a stream at a segment. The stream outlives the attempt, whose deadline applies only to
// that segment. One that loses its race ends with ctx.
func (c *regionCopy) open(ctx, attempt context.Context, s *reader.Reader, seg object.Segment) (*stream, error) {
	streaming, stop := context.WithCancel(ctx)
	defer context.AfterFunc(attempt, stop)()
	key := object.TrackKey(c.ch, c.track, c.index.From, c.index.To)
	body, err := s.Get(streaming, key, seg.Offset, c.index.Track(c.track).Size-seg.Offset)
	if err != nil {
		stop()
		return nil, err
	}
	hedge.Answering(attempt)
	context.AfterFunc(streaming, func() { _ = body.Close() }) // only read
	opened := &stream{body: body, stop: stop}
	_, err = opened.take(seg)
	return opened, err
}

// stream is the rest of a track object in one region.
type stream struct {
	body io.Reader
	stop context.CancelFunc
	last []byte // the segment that was last taken, whose memory the next takes over
}

func (s *stream) take(seg object.Segment) (_ []byte, err error) {
	defer time.AfterFunc(StallTimeout/4, s.stop).Stop()
	s.last, err = seg.TakeInto(s.last, s.body)
	if err != nil {
		s.stop()
	}
	return s.last, err
}
