package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/config"
	"lockstep/internal/outcome"
)

// stallTimeout ends a write that has not moved on by one segment or small object for this long.
const stallTimeout = time.Minute

// fetch returns one segment of a track, from wherever the caller can get it.
type fetch func(ctx context.Context, seg object.Segment) ([]byte, error)

// putFunc is a Store's Put or Replace.
type putFunc func(ctx context.Context, key string, size int64, body io.Reader) error

// writeTrack streams a track object. It takes as long as it needs while segments keep flowing.
func writeTrack(ctx context.Context, put putFunc, key string, t object.Track, get fetch) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(stallTimeout, cancel)
	defer watchdog.Stop()
	return put(ctx, key, t.Size, t.Body(func(seg object.Segment) ([]byte, error) {
		watchdog.Reset(stallTimeout)
		return get(ctx, seg)
	}))
}

func writeSmall(ctx context.Context, put putFunc, key string, b []byte) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	return put(ctx, key, int64(len(b)), bytes.NewReader(b))
}

func initDigest(init []byte) []byte { return []byte(outcome.Of(init).Digest.String() + "\n") }

// ensure makes an object that starts with head durable, by calling write unless it is there
// already. wrote is false if another packager, or an earlier try, wrote it.
func (a *Archive) ensure(ctx context.Context, key string, head []byte, write func() error) (wrote bool, err error) {
	if err := a.adopt(ctx, key, head); !errors.Is(err, blob.ErrNotFound) {
		return false, err
	}
	if err := write(); errors.Is(err, blob.ErrExists) {
		return false, a.adopt(ctx, key, head)
	} else if err != nil {
		return false, fmt.Errorf("writing %s: %w", key, err)
	}
	a.counts.objects.Add(1)
	return true, nil
}

// adopt accepts an object that exists as the one that starts with head. A track object's head
// holds the digest of every segment in it.
func (a *Archive) adopt(ctx context.Context, key string, head []byte) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	found, err := blob.Read(ctx, a.store, key, 0, int64(len(head)))
	if err != nil {
		return err
	}
	if !bytes.Equal(found, head) {
		return fmt.Errorf("%s exists and differs from what was decided; it is never replaced, so move it away", key)
	}
	return a.store.Settle(ctx, key)
}

func (a *Archive) ensureSmall(ctx context.Context, key string, b []byte) (wrote bool, err error) {
	return a.ensure(ctx, key, b, func() error { return writeSmall(ctx, a.store.Put, key, b) })
}

// ensureInit archives a track's init segment.
func (a *Archive) ensureInit(ctx context.Context, ch *config.Channel, track int) (err error) {
	var init []byte
	if inits := a.live.Inits(ch); track < len(inits) && len(inits[track]) > 0 {
		init = inits[track]
	} else if init, err = a.Init(ctx, ch, track); err != nil {
		return fmt.Errorf("the init segment of %s: %w", ch.Tracks[track].Name, err)
	}
	if _, err = a.ensureSmall(ctx, object.InitDigestKey(ch, track), initDigest(init)); err == nil {
		_, err = a.ensureSmall(ctx, object.InitKey(ch, track), init)
	}
	return err
}

// ensureTrack archives one track of a span: from the stores, or else from another region.
func (a *Archive) ensureTrack(ctx context.Context, ch *config.Channel, x *object.Index, track int, stored *storeCopy) error {
	t, key := x.Track(track), object.TrackKey(ch, track, x.From, x.To)
	own := *stored // a write that has failed may still read its body
	wrote, err := a.ensure(ctx, key, t.Header, func() error {
		copied := &regionCopy{others: *a.others.Load(), ch: ch, index: x, track: track}
		defer copied.close()
		fromStores := x.From >= a.live.Floor(ch)
		return writeTrack(ctx, a.store.Put, key, t, func(ctx context.Context, seg object.Segment) ([]byte, error) {
			var storeErr error
			if fromStores {
				b, err := own.next(ctx, track, seg)
				if storeErr = err; err == nil {
					return b, nil
				}
			}
			if err := a.pace.wait(ctx, 1); err != nil {
				return nil, err
			}
			b, err := copied.next(ctx, seg)
			if err != nil {
				if storeErr != nil {
					err = fmt.Errorf("%w; %w (if its stores' disks are lost, see lockstep archive salvage)", storeErr, err)
				}
				return nil, err
			}
			fromStores = false
			a.counts.copiedBytes.Add(uint64(len(b)))
			return b, nil
		})
	})
	if wrote {
		*stored = own
		a.counts.bytes.Add(uint64(t.Size))
	}
	return err
}

// regionCopy reads a track's segments, in order, from other regions. It streams the rest of the
// object, to spare a round trip for each segment, and changes region where a stream fails.
type regionCopy struct {
	others shelves
	ch     *config.Channel
	index  *object.Index
	track  int

	mu     sync.Mutex // an HTTP client may still read the body after its request has failed
	stream io.ReadCloser
	stop   context.CancelFunc
}

func (c *regionCopy) next(ctx context.Context, seg object.Segment) ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stream != nil {
		if b, err := c.take(seg); err == nil {
			return b, nil
		}
	}
	return first(ctx, c.others, func(attempt context.Context, s *shelf) ([]byte, error) {
		// The stream outlives this attempt, so the attempt's deadline applies only to opening it.
		streaming, stop := context.WithCancel(ctx)
		opened := context.AfterFunc(attempt, stop)
		key := object.TrackKey(c.ch, c.track, c.index.From, c.index.To)
		stream, err := s.Get(streaming, key, seg.Offset, c.index.Track(c.track).Size-seg.Offset)
		if opened(); err != nil {
			stop()
			return nil, s.explain(attempt, c.ch, seg.Slot, err)
		}
		c.stream, c.stop = stream, stop
		return c.take(seg)
	})
}

func (c *regionCopy) take(seg object.Segment) ([]byte, error) {
	defer time.AfterFunc(stallTimeout/4, c.stop).Stop()
	b, err := seg.Take(c.stream)
	if err != nil {
		c.drop()
	}
	return b, err
}

func (c *regionCopy) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drop()
}

func (c *regionCopy) drop() {
	if c.stream != nil {
		_ = c.stream.Close() // only read
		c.stop()
		c.stream = nil
	}
}
