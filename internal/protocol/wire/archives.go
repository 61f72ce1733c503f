package wire

import (
	"slices"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/fields"
)

const (
	// Lasting is a retention that stores count as long as any: a region that was away has that long to copy what it missed.
	Lasting = 24 * time.Hour
	// ReportEvery is how often an owner repeats its Archived or its Claimed.
	ReportEvery = 5 * time.Second
	// MaxRanges is the most ranges that a sender puts in a set of kept or verified slots.
	MaxRanges = 128
)

// Archived says which archive the sender's region has, and that it holds every slot below the mark that can still be had.
// What the region has said of any other archive is void, on every channel.
// From a store it has no id, and says that the reports which that store has itself allow those slots to expire.
type Archived struct {
	outcome.Bookmark
	Archive uint64 // its id; 0 if the region has none that it can vouch for on this channel

	// Keeps and Holds stand in for Terms while the sender has no catalog.
	Keeps time.Duration // the retention under which all this was found: slots that are older may be gone. Zero is for ever
	Holds uint64        // the channel's HoldsID at the time: what those keep is there, however old

	// Verified is what the archive has been seen to have whole. Unlike the mark it passes over no hole, so a store
	// that alone has a copy keeps it.
	Verified span.Set[timeline.Slot]
	Terms    Terms
}

func (*Archived) kind() kind { return 10 }
func (m *Archived) code(c *codec.Coder) {
	fields.Bookmark(c, &m.Bookmark)
	codec.Fixed(c, &m.Archive)
	codec.Int(c, new(int64)) // two retired fields
	codec.Int(c, new(int64))
	codec.Int(c, &m.Keeps)
	codec.Fixed(c, &m.Holds)
	codec.Bool(c, new(true)) // tells c35a30af to go by Verified
	fields.Slots(c, &m.Verified)
	m.Terms.Code(c)
}

// Terms is what the catalog asks of every region's archive for one channel, in slots. So a store needs neither the
// control log nor a word from a region that is down. The zero Terms is that of a cluster with no catalog yet.
type Terms struct {
	Mark   int64 // the catalog's deletion mark; it and then Serial say which of two Terms is newer
	Serial uint64
	Duties []Duty
}

// Duty is one region's part of Terms. Package catalog explains the fields.
type Duty struct {
	Region       string
	Keeps        time.Duration // up to Lasting
	Wanted, Owed span.Set[timeline.Slot]
	Widened      uint64
}

// Equal reports whether two Terms are the same.
func (t Terms) Equal(other Terms) bool {
	return t.Mark == other.Mark && t.Serial == other.Serial && slices.EqualFunc(t.Duties, other.Duties, func(a, b Duty) bool {
		return a.Region == b.Region && a.Keeps == b.Keeps && a.Widened == b.Widened && slices.Equal(a.Wanted, b.Wanted) && slices.Equal(a.Owed, b.Owed)
	})
}

// maxDuties is far more regions than a cluster has.
const maxDuties = 1 << 10

// Code writes or reads Terms.
func (t *Terms) Code(c *codec.Coder) {
	codec.Int(c, &t.Mark)
	codec.Uint(c, &t.Serial)
	if t.Serial == 0 {
		return
	}
	codec.Slice(c, &t.Duties, maxDuties, func(c *codec.Coder, d *Duty) {
		defer c.EndFrame(c.BeginFrame())
		codec.Bytes(c, &d.Region)
		codec.Int(c, &d.Keeps)
		fields.Slots(c, &d.Wanted)
		fields.Slots(c, &d.Owed)
		codec.Uint(c, &d.Widened)
	})
}

// Claimed takes the place of Archived from an owner that has no report to make on the channel. What its region has
// reported of any other archive does not count, unless another packager there goes on reporting it.
type Claimed struct {
	Archive uint64 // the id of the one that the sender finds; 0 if it finds none that it can vouch for
}

func (*Claimed) kind() kind            { return 17 }
func (m *Claimed) code(c *codec.Coder) { codec.Fixed(c, &m.Archive) }

// LowWatermark says that every slot below the mark is decided, and that nobody votes there any more.
type LowWatermark struct {
	outcome.Bookmark
	// Kept is the spans below the mark of which a store still has outcomes or copies, for want of proof that the archives have them.
	Kept span.Set[timeline.Slot]
}

func (*LowWatermark) kind() kind { return 4 }
func (m *LowWatermark) code(c *codec.Coder) {
	fields.Bookmark(c, &m.Bookmark)
	fields.Slots(c, &m.Kept)
}
