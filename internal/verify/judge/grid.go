package judge

import (
	"math/big"
	"time"
)

var billion = big.NewRat(1e9, 1)

// Grid is promise 1 written out in big rationals. Its methods are safe for concurrent use, but for Bounds.
type Grid struct {
	epoch                Time
	segment, rate, phase *big.Rat
	timescale            *big.Rat
	length               time.Duration
	known                map[int64]Bounds
}

// Bounds is what a complete segment of one slot must be.
type Bounds struct {
	Start, End Time // of the slot
	Name       int64
	Frames     int64
	Date       Time // of the first frame
	Length     time.Duration
}

// NewGrid returns a track's grid. The fractions must be valid.
func NewGrid(ch *Channel, t *Track) *Grid {
	exact := func(s string) *big.Rat {
		r, _ := new(big.Rat).SetString(s)
		return r
	}
	return &Grid{ch.Epoch, exact(ch.Segment), exact(t.Rate), exact(t.Phase), whole(t.Timescale), time.Duration(floor(mul(exact(ch.Segment), mul(whole(ch.Slots(1)), billion)))), map[int64]Bounds{}}
}

// Bounds returns slot n's.
func (g *Grid) Bounds(n int64) Bounds {
	b, ok := g.known[n]
	if ok {
		return b
	}
	start, end := mul(whole(n), g.segment), mul(whole(n+1), g.segment)
	first := g.frameFrom(start)
	at := g.frameAt(first)
	b = Bounds{
		Start: g.time(start), End: g.time(end),
		Name: g.Name(n), Frames: g.frameFrom(end) - first, Date: g.time(at),
	}
	b.Length = time.Duration(floor(mul(quo(whole(b.Frames), g.rate), billion)))
	g.known[n] = b
	return b
}

// Name returns the decode time of slot n's first frame.
func (g *Grid) Name(n int64) int64 {
	return floor(mul(g.frameAt(g.frameFrom(mul(whole(n), g.segment))), g.timescale))
}

// SlotAt returns the slot that t lies in.
func (g *Grid) SlotAt(t Time) int64 { return floor(quo(g.seconds(t), g.segment)) }

// SlotAtTick returns the slot that a decode time lies in.
func (g *Grid) SlotAtTick(tick int64) int64 {
	return floor(quo(whole(tick), mul(g.timescale, g.segment)))
}

// Segment returns the length of a segment, in which the promises count even where slots are parts.
func (g *Grid) Segment() time.Duration { return g.length }

// Middle returns the moment half way through a slot.
func (g *Grid) Middle(n int64) Time { return g.time(mul(big.NewRat(2*n+1, 2), g.segment)) }

// FrameTime returns when a frame lies, rounded down.
func (g *Grid) FrameTime(frame int64) Time { return g.time(g.frameAt(frame)) }

func (g *Grid) frameAt(frame int64) *big.Rat {
	return new(big.Rat).Add(g.phase, quo(whole(frame), g.rate))
}

func (g *Grid) time(seconds *big.Rat) Time { return g.epoch + floor(mul(seconds, billion)) }

func (g *Grid) frameTicks() int64 { return floor(quo(g.timescale, g.rate)) }

// hit reports whether a frame of slot n lies in [from, to).
func (g *Grid) hit(n int64, from, to Time) bool {
	first := max(g.frameFrom(mul(whole(n), g.segment)), g.frameFrom(g.seconds(from)))
	return first < min(g.frameFrom(mul(whole(n+1), g.segment)), g.frameFrom(g.seconds(to)))
}

// frameFrom returns the first frame at or after so many seconds from the epoch.
func (g *Grid) frameFrom(seconds *big.Rat) int64 {
	return -floor(mul(new(big.Rat).Sub(g.phase, seconds), g.rate))
}

func (g *Grid) seconds(t Time) *big.Rat {
	return quo(new(big.Rat).Sub(whole(t), whole(g.epoch)), billion)
}

func whole(n int64) *big.Rat     { return new(big.Rat).SetInt64(n) }
func mul(a, b *big.Rat) *big.Rat { return new(big.Rat).Mul(a, b) }
func quo(a, b *big.Rat) *big.Rat { return new(big.Rat).Quo(a, b) }
func floor(r *big.Rat) int64     { return new(big.Int).Div(r.Num(), r.Denom()).Int64() }
