package wire

import (
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/cue"
)

// ProgressReportsPath is where an encoder posts its progress reports to a store.
const ProgressReportsPath = "/statements"

// Limits of one post.
const (
	MaxProgressReportsSize = 16 << 20
	MaxPending             = 256 // ranges of one track
	maxProgressReports     = 1 << 16
	maxPendingSlotsTracks  = 64
)

// ProgressReport is what a site's encoder tells the store of one channel, several times a second, so that
// the store need not guess it from uploads. Each replaces the one before.
type ProgressReport struct {
	Channel, Fingerprint uint64
	Timed                bool          // the encoder has had input, and so knows Now
	Now                  time.Duration // the source's time, since the channel's epoch
	// Pending lists, for each track and in order, the slots that the encoder is still making, or has
	// complete and no store has taken. It is a set and not a mark, since uploads overtake each other.
	Pending [][]Pending
	// Incomplete lists the slots that have frames missing so far. They may still be pending.
	Incomplete []Incomplete
	// Signals is the SCTE-35 that the encoder has heard, until it is past.
	Signals []cue.Signal
	// OnlyHereFrom is the slot from which the encoder has sent nothing to another store of the site. It is 0 if that is not stated.
	OnlyHereFrom timeline.Slot
	Input        InputState
	// Feeds is what the encoder observes of the channel's inputs. It is nil if the channel has no feed.
	Feeds *anchor.Report
	// Standby is as Signals, for the input that is not on air. A store that cannot tell the inputs apart does not read it.
	Standby []cue.Signal
	// Former says that the channel is now another encoder's, so that only Pending and the signals count. It needs outcome.Corrected.
	Former bool
	// Asks is slots that the encoder has input for, and has not made. The reply says what became of them.
	Asks []Pending
	// Held needs outcome.Recorded.
	Held []HeldEvidence
	// Kept has, like Pending, the slots that a store has taken and the encoder still has. It is nil if there are none. The reply says which are safe.
	Kept [][]Pending
}

// Pending is the slots [From, To).
type Pending struct{ From, To timeline.Slot }

// AppendProgressReports appends the body of a post.
func AppendProgressReports(dst []byte, all []ProgressReport) []byte {
	c := codec.Coder{Buf: dst}
	codec.Slice(&c, &all, maxProgressReports, codeProgressReport)
	return c.Buf
}

// ParseProgressReports reads the body of a post.
func ParseProgressReports(body []byte) (all []ProgressReport, err error) {
	c := codec.Reader(body)
	codec.Slice(c, &all, maxProgressReports, codeProgressReport)
	return all, c.Err()
}

func codeProgressReport(c *codec.Coder, s *ProgressReport) {
	frame := c.BeginFrame()
	codec.Fixed(c, &s.Channel)
	codec.Fixed(c, &s.Fingerprint)
	codec.Bool(c, &s.Timed)
	codec.Int(c, &s.Now)
	codePending(c, &s.Pending)
	codec.Slice(c, &s.Incomplete, 2*maxPendingSlotsTracks, func(c *codec.Coder, m *Incomplete) { m.code(c) })
	cue.CodeSignals(c, &s.Signals)
	codec.Int(c, &s.OnlyHereFrom)
	s.Input.code(c)
	codec.Optional(c, &s.Feeds, (*anchor.Report).Code)
	cue.CodeSignals(c, &s.Standby)
	goesOn := s.Input.OnlyThrough != "" || s.Kept != nil
	if s.Former || s.Asks != nil || s.Held != nil || goesOn || c.Reading() && c.More() {
		codec.Bool(c, &s.Former)
	}
	if s.Asks != nil || s.Held != nil || goesOn || c.Reading() && c.More() {
		codeRanges(c, &s.Asks)
	}
	if s.Held != nil || goesOn || c.Reading() && c.More() {
		codeHeldEvidence(c, &s.Held)
	}
	if goesOn || c.Reading() && c.More() {
		codec.Bytes(c, &s.Input.OnlyThrough)
	}
	if s.Kept != nil || c.Reading() && c.More() {
		codePending(c, &s.Kept)
	}
	c.EndFrame(frame)
}

func codePending(c *codec.Coder, tracks *[][]Pending) {
	codec.Slice(c, tracks, maxPendingSlotsTracks, codeRanges)
}

func codeRanges(c *codec.Coder, ranges *[]Pending) {
	codec.Slice(c, ranges, MaxPending, func(c *codec.Coder, o *Pending) {
		codec.Int(c, &o.From)
		codec.Int(c, &o.To)
		c.Check(0 <= o.From && o.From < o.To, "a range of owed slots")
	})
}

// SetOf returns the slots of some ranges.
func SetOf(ranges []Pending) (all span.Set[timeline.Slot]) {
	for _, r := range ranges {
		all = all.Union(span.Range(r.From, min(r.To, config.Forever)))
	}
	return all
}

// RangesOf returns the first MaxPending ranges of some slots.
func RangesOf(slots span.Set[timeline.Slot]) (ranges []Pending) {
	for from, to := range slots[:min(len(slots), 2*MaxPending)].Ranges() {
		ranges = append(ranges, Pending{From: from, To: to})
	}
	return ranges
}
