package record

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
)

// Prior is what a caller knows of a span's objects before it asks for them to be archived.
type Prior int

const (
	// Absent objects are written at once. Any that turn out to exist are taken as Unindexed.
	Absent Prior = iota
	// Unindexed objects may lie there, from a writer or a restore that did not finish. Every byte is checked.
	Unindexed
	// Indexed objects were whole when this archive got their index. Only their two ends are checked, which
	// finds one that is missing, or that a copy of the archive has cut off.
	Indexed
)

// ErrDiffers marks an object that is not what was decided, nor a damaged form of it. It is never replaced unasked.
var ErrDiffers = errors.New("it exists and differs from what was decided")

func differs(key string) error {
	return Unobtainable{fmt.Errorf("%s: %w; move it away, or run lockstep archive repair", key, ErrDiffers)}
}

// ensure makes an object durable, by calling write unless check accepts what is there. wrote is false if another
// packager, or an earlier try, wrote it.
func (w *Writer) ensure(ctx context.Context, key string, lookFirst bool, check func() error, write func(blob.PutFunc) error) (wrote bool, err error) {
	found := blob.ErrNotFound
	if lookFirst {
		found = check()
	}
	if errors.Is(found, blob.ErrNotFound) {
		if err := write(w.Store.Put); !errors.Is(err, blob.ErrExists) {
			return w.written(key, err)
		}
		found = check()
	}
	switch {
	case reader.NeedsRewrite(found):
		return w.written(key, write(w.Store.Replace))
	case found != nil:
		return false, found
	}
	ctx, cancel := context.WithTimeout(ctx, StallTimeout)
	defer cancel()
	return false, w.Store.Settle(ctx, key)
}

func (w *Writer) written(key string, err error) (bool, error) {
	switch {
	case errors.As(err, new(Unobtainable)):
		return false, err
	case err != nil:
		return false, fmt.Errorf("writing %s: %w", key, err)
	}
	w.Stats.Objects.Add(1)
	return true, nil
}

func (w *Writer) ensureSmall(ctx context.Context, key string, b []byte) (wrote bool, err error) {
	check := func() error {
		found, err := w.read(ctx, key, 0, int64(len(b))+1)
		switch {
		case err != nil || bytes.Equal(found, b):
			return err
		case bytes.HasPrefix(b, found):
			return object.ErrDamaged
		}
		return differs(key)
	}
	return w.ensure(ctx, key, false, check, func(put blob.PutFunc) error { return blob.Write(ctx, put, key, b) })
}

func (w *Writer) read(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, StallTimeout)
	defer cancel()
	return blob.Read(ctx, w.Store, key, offset, length)
}

// checkTrack checks a track object's own index, its size, and all its segments or else the last.
func (w *Writer) checkTrack(ctx context.Context, key string, t object.Track, all bool) error {
	head, err := w.read(ctx, key, 0, int64(len(t.Header)))
	last := t.Segments[max(len(t.Segments)-1, 0):]
	switch {
	case err != nil:
		return err
	case bytes.Equal(head, t.Header) && all:
		return w.checkSegments(ctx, key, t, t.Segments)
	case bytes.Equal(head, t.Header):
		return w.checkSegments(ctx, key, t, last)
	case bytes.HasPrefix(t.Header, head):
		return object.ErrDamaged
	}
	if _, _, err := object.Decode(head); !errors.Is(err, object.ErrDamaged) {
		return differs(key)
	}
	// Its end tells whether it is this object with a damaged start.
	switch err := w.checkSegments(ctx, key, t, last); {
	case err == nil:
		return object.ErrDamaged
	case !errors.Is(err, object.ErrDamaged):
		return err
	}
	return differs(key)
}

// checkSegments reads an object from the first of the segments that end it. A filler counts as its segment.
func (w *Writer) checkSegments(ctx context.Context, key string, t object.Track, segments []object.Segment) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(StallTimeout, cancel)
	defer watchdog.Stop()
	from := t.Size - 1
	if len(segments) > 0 {
		from = segments[0].Offset
	}
	body, err := w.Store.Get(ctx, key, from, t.Size-from+1)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	var last []byte
	for _, seg := range segments {
		if err := w.Pace.wait(ctx, 1); err != nil {
			return err
		}
		watchdog.Reset(StallTimeout)
		if last, err = seg.TakeInto(last, body); err != nil && !errors.Is(err, object.ErrLost) {
			return err
		}
		from += int64(seg.Size)
	}
	rest, err := io.Copy(io.Discard, body)
	if err == nil && from+rest != t.Size {
		return object.ErrDamaged
	}
	return err
}
