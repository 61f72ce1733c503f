package object

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Track is the layout of a track object: the index of that track alone, then its segments in order.
type Track struct {
	Header   []byte
	Segments []Segment
	Size     int64
}

// MaxHeaderBytes returns the most that the index at the start of a track object can take.
func MaxHeaderBytes(span int64) int64 { return int64(encodedSize(newestVersion, int(span), 1)) }

// Segment is where one slot's bytes lie in a track object.
type Segment struct {
	outcome.Value
	Slot   timeline.Slot
	Offset int64
}

// Track lays out one track's object.
func (x *Index) Track(track int) Track {
	own := *x
	own.Rows = make([]outcome.Row, len(x.Rows))
	for i, row := range x.Rows {
		own.Rows[i] = outcome.Row{From: row.From, To: row.To, Tracks: row.Tracks[track : track+1]}
	}
	own.Rows = Append(own.Rows[:0], own.Rows, x.From, x.To)

	t := Track{Header: own.Encode(), Segments: make([]Segment, 0, len(own.Rows))}
	t.Size = int64(len(t.Header))
	for _, row := range own.Rows {
		if v := row.Tracks[0].Value; !v.IsGap() {
			t.Segments = append(t.Segments, Segment{Value: v, Slot: row.From, Offset: t.Size})
			t.Size += int64(v.Size)
		}
	}
	return t
}

// Find returns a slot's segment, or false for a gap.
func (t Track) Find(slot timeline.Slot) (Segment, bool) {
	if i := slices.IndexFunc(t.Segments, func(s Segment) bool { return s.Slot == slot }); i >= 0 {
		return t.Segments[i], true
	}
	return Segment{}, false
}

// Inits returns the digests of the init segments and presentation records that a track's object needs beside it. If it has any
// media they start with the zero digest, since the track's first init segment is kept for ever.
func (x *Index) Inits(track int) (digests []outcome.Digest) {
	add := func(digest outcome.Digest) {
		if !slices.Contains(digests, digest) {
			digests = append(digests, digest)
		}
	}
	for _, row := range x.Rows {
		if c := &row.Tracks[track]; !c.IsGap() {
			add(outcome.Digest{})
			add(c.Init)
		}
	}
	for _, row := range x.Rows {
		for digest := range row.Tracks[track].Names.Each {
			add(digest)
		}
	}
	return digests
}

// Names reports whether any of a track's outcomes names an init segment or record.
func (x *Index) Names(track int, init outcome.Digest) bool {
	return slices.ContainsFunc(x.Rows, func(row outcome.Row) bool {
		c := row.Tracks[track]
		return !c.IsGap() && c.Init == init || slices.Contains(slices.Collect(c.Names.Each), init)
	})
}

// Join rebuilds a span's index from the indexes at the start of its track objects.
func Join(tracks []*Index) (*Index, error) {
	x := *tracks[0]
	if x.To-x.From > x.Span || x.Span > MaxIndexBytes/int64(choiceBytes[newestVersion]) {
		return nil, fmt.Errorf("%w: a track object covers more than a span", ErrDamaged)
	}
	rows := make([]outcome.Row, x.To-x.From)
	for i := range rows {
		rows[i].From, rows[i].To = x.From+int64(i), x.From+int64(i)+1
	}
	for _, t := range tracks {
		if t.Fingerprint != x.Fingerprint || t.Span != x.Span || t.From != x.From || t.To != x.To || t.Tracks() != 1 {
			return nil, fmt.Errorf("%w: the track objects are of different spans", ErrDamaged)
		}
		for _, row := range t.Rows {
			for n := row.From; n < row.To; n++ {
				rows[n-x.From].Tracks = append(rows[n-x.From].Tracks, row.Tracks[0])
			}
		}
	}
	x.Rows = Append(nil, rows, x.From, x.To)
	return &x, nil
}

// ErrLost marks a segment that an operator has given up. A filler holds its place.
var ErrLost = errors.New("the segment was lost before it was archived")

// ErrTakenDown marks a segment that has been erased for good. It is an ErrLost, with a filler of its own.
var ErrTakenDown error = takenDown{}

type takenDown struct{}

func (takenDown) Error() string        { return "the segment has been taken down" }
func (takenDown) Is(target error) bool { return target == ErrLost }

// filler is a "free" box of the segment's size, so offsets stay true and players skip it.
func (s Segment) filler(why error) []byte {
	b, kind := make([]byte, s.Size), "freeLOST"
	if errors.Is(why, ErrTakenDown) {
		kind = "freeGONE"
	}
	copy(b, append(binary.BigEndian.AppendUint32(nil, s.Size), kind...))
	return b
}

// Check reports bytes that are not this segment's.
func (s Segment) Check(b []byte) error {
	switch {
	case s.Matches(b):
		return nil
	case bytes.Equal(b, s.filler(ErrTakenDown)):
		return fmt.Errorf("slot %d: %w", s.Slot, ErrTakenDown)
	case bytes.Equal(b, s.filler(ErrLost)):
		return fmt.Errorf("slot %d: %w", s.Slot, ErrLost)
	}
	return fmt.Errorf("%w: slot %d does not match its digest", ErrDamaged, s.Slot)
}

// Take reads the segment's bytes from r and checks them.
func (s Segment) Take(r io.Reader) ([]byte, error) { return s.TakeInto(nil, r) }

// TakeInto is Take into the memory of an earlier segment, if that is large enough.
func (s Segment) TakeInto(earlier []byte, r io.Reader) ([]byte, error) {
	b := slices.Grow(earlier[:0], int(s.Size))[:s.Size]
	n := 0
	for n < len(b) {
		more, err := r.Read(b[n:])
		// Unlike io.ReadFull, tell an object that ends from a connection that breaks.
		if n += more; errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
	}
	return b, s.Check(b[:n])
}

// Body streams the object, holding one segment at a time. It gives out no byte of a segment that
// it has not checked, so a write fails short rather than storing something wrong. Where fetch
// returns ErrLost it gives a filler.
func (t Track) Body(fetch func(Segment) ([]byte, error)) io.Reader {
	return &body{ready: t.Header, rest: t.Segments, fetch: fetch}
}

type body struct {
	ready []byte
	rest  []Segment
	fetch func(Segment) ([]byte, error)
}

func (b *body) fill() error {
	if len(b.ready) > 0 {
		return nil
	}
	if len(b.rest) == 0 {
		return io.EOF
	}
	next, err := b.fetch(b.rest[0])
	if errors.Is(err, ErrLost) {
		next, err = b.rest[0].filler(err), nil
	} else if err == nil {
		err = b.rest[0].Check(next)
	}
	if err != nil {
		// Not wrapped: a source's io.EOF must not pass for the end of the object.
		return fmt.Errorf("slot %d: %s", b.rest[0].Slot, err.Error())
	}
	b.ready, b.rest = next, b.rest[1:]
	return nil
}

func (b *body) Read(p []byte) (int, error) {
	if err := b.fill(); err != nil {
		return 0, err
	}
	n := copy(p, b.ready)
	b.ready = b.ready[n:]
	return n, nil
}
