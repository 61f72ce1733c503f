// Package anchor ties the timestamps of a channel's feeds to its timeline, and says which feed is on air.
//
// An encoder judges nothing. It divides each input into time bases, which are stretches with no jump of the timestamps,
// and describes the present one in each progress report (Report). Its store answers with the anchors that place that
// time base (Answer). Follower is the encoder's side of that exchange.
//
// For example, a head end restarts during slot 100:
//
//	encoder  "time base 7 began at timestamp 126000, and is now at 144000"    it keeps the frames
//	store    "time base 7 has no anchor"                                     the voters compare their sites' words
//	store    "time base 7: add 5123456789, from slot 101 on"                 it encodes what it kept
//
// A restarted encoder asks in just the same way, and is answered at once.
//
// Everything here is a pure state machine, with no I/O and no clock of its own.
package anchor

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Input is one of a channel's feeds.
type Input uint8

// The inputs.
const (
	Primary Input = iota
	Backup
	Inputs // how many there are
)

func (i Input) String() string {
	if i >= Inputs {
		return fmt.Sprint("input ", uint8(i))
	}
	return [...]string{"primary", "backup"}[i]
}

// Other returns the input that this is not.
func (i Input) Other() Input { return Backup - i }

// Anchor places an input's frames in the slots [From, Until).
type Anchor struct {
	From  timeline.Slot `json:"from"`
	Until timeline.Slot `json:"-"` // config.Forever until another anchor follows
	// Offset is added to a timestamp to give the time since the channel's epoch, modulo 2^33.
	Offset timeline.PTS `json:"offset"`
	// Series is shared by the anchors of one time base of the source, which differ only by corrections. It is never 0.
	Series uint64 `json:"series"`
}

// ID returns the name by which a copy's evidence gives the anchor.
func (a Anchor) ID() outcome.AnchorID {
	return outcome.AnchorID{Series: a.Series, From: a.From, Offset: int64(wrapped(a.Offset))}
}

// Place returns a timestamp's time since the epoch. The channel's present time only picks the turn of the 33-bit counter.
func (a Anchor) Place(t timeline.PTS, now time.Duration) time.Duration {
	return (t + a.Offset).Unwrap(now)
}

// Switch makes an input the active one, from a slot that starts a segment. That slot may be just past.
type Switch struct {
	From  timeline.Slot
	Input Input
}

// Switches are in order. Before the first, the primary is active.
type Switches []Switch

// At returns the input that is active in a slot.
func (all Switches) At(n timeline.Slot) Input {
	for _, s := range slices.Backward(all) {
		if s.From <= n {
			return s.Input
		}
	}
	return Primary
}

// Selection is what a channel takes from an input. The voters record it, so that an encoder
// which restarts while its programme or a sound is away does not take another for it.
type Selection struct {
	Source  uint32   // a digest of the input's addresses in the plan; a record of others says nothing of this feed
	Program uint16   // 0 if nothing has been taken yet
	PIDs    []uint16 // by track; 0 for one that has had no stream
	Listed  []Stream // the programme's streams while those played, in order of PID
}

// Stream is an entry of a programme's table.
type Stream struct {
	PID   uint16
	Label string // whatever the encoder tells streams apart by, in at most MaxLabel bytes; voters only compare it
}

// Equal reports whether two selections are the same.
func (s Selection) Equal(o Selection) bool {
	return s.Source == o.Source && s.Program == o.Program && slices.Equal(s.PIDs, o.PIDs) && slices.Equal(s.Listed, o.Listed)
}

// between returns how far the timestamp b is after a, the short way round.
func between(a, b timeline.PTS) time.Duration { return (b - a).Unwrap(0) }

// advanced returns the timestamp that is d after t.
func advanced(t timeline.PTS, d time.Duration) timeline.PTS { return wrapped(t + timeline.PTSOf(d)) }

func wrapped(t timeline.PTS) timeline.PTS { return t & (timeline.PTSWrap - 1) }
