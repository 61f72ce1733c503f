package layout

import (
	"math/big"
	"time"
)

// Channel is a timeline of slots.
type Channel struct {
	Name, Ladder string
	Epoch        time.Time
	First        int64
	External     bool // real encoders feed it
	Feed         bool // it is made from MPEG-TS
	Pushed       bool // its feed is a venue's push
	Protected    bool
	Tracks       []*Track
	Parts        int64 // in a segment; 0 if it has none
	segment      *big.Rat
}

// Track is a grid of frames: frame k lies at epoch + phase + k/rate.
type Track struct {
	Name, Kind  string
	Timescale   int64
	Height      int
	Parted      *Track // the same frames, on a timeline whose slots are the parts
	channel     *Channel
	rate, phase *big.Rat
}

// Cut is what promise 1 makes of one slot of a track.
type Cut struct {
	Name, Frames, FrameTicks int64
	Start                    time.Time
}

func whole(n int64) *big.Rat     { return new(big.Rat).SetInt64(n) }
func mul(a, b *big.Rat) *big.Rat { return new(big.Rat).Mul(a, b) }
func quo(a, b *big.Rat) *big.Rat { return new(big.Rat).Quo(a, b) }
func floor(r *big.Rat) int64     { return new(big.Int).Div(r.Num(), r.Denom()).Int64() }
func ceil(r *big.Rat) int64      { return -floor(new(big.Rat).Neg(r)) }

func (c *Channel) seconds(t time.Time) *big.Rat { return big.NewRat(int64(t.Sub(c.Epoch)), 1e9) }

func (c *Channel) time(seconds *big.Rat) time.Time {
	return c.Epoch.Add(time.Duration(floor(mul(seconds, whole(1e9)))))
}

// Segment is the length of a slot.
func (c *Channel) Segment() time.Duration { return c.Start(1).Sub(c.Epoch) }

// Start is when a slot starts, and the one before ends.
func (c *Channel) Start(slot int64) time.Time { return c.time(mul(whole(slot), c.segment)) }

// SlotAt is the slot that holds t.
func (c *Channel) SlotAt(t time.Time) int64 { return floor(quo(c.seconds(t), c.segment)) }

// frameFrom is the first frame at or after so many seconds from the epoch.
func (t *Track) frameFrom(seconds *big.Rat) int64 {
	return ceil(mul(new(big.Rat).Sub(seconds, t.phase), t.rate))
}

// Cut works out a slot's segment.
func (t *Track) Cut(slot int64) Cut {
	first := t.frameFrom(mul(whole(slot), t.channel.segment))
	next := t.frameFrom(mul(whole(slot+1), t.channel.segment))
	at := new(big.Rat).Add(t.phase, quo(whole(first), t.rate))
	return Cut{
		Name:       floor(mul(at, whole(t.Timescale))),
		Frames:     next - first,
		FrameTicks: floor(quo(whole(t.Timescale), t.rate)),
		Start:      t.channel.time(at),
	}
}

// FrameTime is how long a frame lasts.
func (t *Track) FrameTime() time.Duration { return time.Duration(ceil(quo(whole(1e9), t.rate))) }

// Span is when a slot starts and ends.
func (t *Track) Span(slot int64) (start, end time.Time) {
	return t.channel.Start(slot), t.channel.Start(slot + 1)
}

// Grid is the track's slots, or its parts.
func (t *Track) Grid(parts bool) *Track {
	if parts {
		return t.Parted
	}
	return t
}

// divide gives a channel parts of a length.
func (c *Channel) divide(part *big.Rat) {
	c.Parts = floor(quo(c.segment, part))
	fine := &Channel{Epoch: c.Epoch, segment: part}
	for _, t := range c.Tracks {
		parted := *t
		parted.channel, t.Parted = fine, &parted
	}
}

// SlotAround is the slot that holds the middle of a run of ticks.
func (t *Track) SlotAround(start, ticks int64) int64 {
	return floor(quo(big.NewRat(start+ticks/2, t.Timescale), t.channel.segment))
}

// HasFrameIn reports whether one of a slot's frames lies in [from, to).
func (t *Track) HasFrameIn(slot int64, from, to time.Time) bool {
	c := t.channel
	low := max(t.frameFrom(c.seconds(from)), t.frameFrom(mul(whole(slot), c.segment)))
	high := min(t.frameFrom(c.seconds(to)), t.frameFrom(mul(whole(slot+1), c.segment)))
	return low < high
}
