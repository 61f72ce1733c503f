package anchor

import (
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Limits of what is recorded and sent. Of anchors and switches, the newest are kept.
const (
	MaxAnchors  = 16 // of one input, unless more pushes are placed at once
	MaxSwitches = 16
	MaxListed   = 64
	MaxLabel    = 32
)

// Report is what an encoder observes of a channel's inputs. It goes in each progress report.
type Report [Inputs]Observation

// Observation describes an input's present time base at one site. No host's wall clock has a part in it.
type Observation struct {
	// TimeBase is the encoder's own name for it. It is 0 until a picture has come, and then so is all the rest but Held and Unrecorded.
	TimeBase uint64
	Jumped   bool         // the encoder had another before it, so the feed's timing changed at First
	Series   uint64       // of the anchors that the encoder has been given for it, or 0; so a store that restarts need not judge again
	Offset   timeline.PTS // of the newest of those; so the channel's time outlasts the loss of every store's disk

	First  timeline.PTS  // the decode time of its first picture
	Now    timeline.PTS  // the decode time that is due as the report is made, going by the least delayed of the last pictures
	Shown  timeline.PTS  // the presentation time of a recent picture; a new anchor puts that on a frame of the channel's grid; see Follower.ByKeyframe
	Silent time.Duration // since the last picture came

	// Selection is what the encoder takes, once that has made a slot. It includes streams that are away just now.
	Selection Selection
	Marks     Marks // the newest
	Faults    Faults
	// Held is 0, or how far back the encoder keeps the input because no store has been answering.
	Held time.Duration
	// Behind is 0, or how far the pictures have fallen behind their usual timing, as they do on a congested link.
	Behind time.Duration
	Join   Join // while it has no anchor
	// Gained is by how much Now has leapt ahead as the time base caught up. It falls again as the feed gets late.
	Gained time.Duration
	// Unrecorded is zero, or a move that the pictures of either input need. Only the primary's has it. See leaps.go.
	Unrecorded Move
}

func (o *Observation) lags() bool { return o.Behind > 0 }

// Answer is what a voter tells its site's encoder in reply to a Report.
type Answer struct {
	Number uint64 // of the voters' newest decision that the store knows
	// Now is the channel's time since its epoch, as the voters have it. The encoder uses it wherever it would use its host's clock.
	Now      time.Duration
	Inputs   [Inputs]Placement
	Switches Switches
	// Waits says that an input's time base has been waiting for other sites, so its frames are kept for WaitsFor.
	Waits [Inputs]bool
	// Alone says that neither other voter is in touch. It is said only of a channel that is pushed.
	Alone bool
	// Replaced has the anchors of the pushes that each input's Join lists.
	Replaced [Inputs][]Anchor
	// Missed is how many of those pushes, from the oldest, another site may have aired by anchors that this one never had.
	Missed [Inputs]int64
	Moves  Moves
	// Clocks is Now less the channel's lead on the hosts' clocks, or 0 if the voters record no moves.
	Clocks time.Duration
}

// Placement is the part of an Answer about one input.
type Placement struct {
	TimeBase uint64 // from the report; 0 if the store has nothing to say of it yet
	// Anchors place that time base, and no other. They are in order. While there are none, the encoder keeps its frames.
	// A correction of drift is a further anchor, and is announced at least ten seconds before its first slot.
	Anchors   []Anchor
	Selection Selection // as the voters have recorded it; it is given even before a picture has come
}

// Code writes or reads the report.
func (r *Report) Code(c *codec.Coder) {
	for i := range r {
		r[i].code(c)
	}
}

func (o *Observation) code(c *codec.Coder) {
	defer c.EndFrame(c.BeginFrame())
	codec.Uint(c, &o.TimeBase)
	codec.Bool(c, &o.Jumped)
	codec.Uint(c, &o.Series)
	codeTimestamp(c, &o.Offset)
	codeTimestamp(c, &o.First)
	codeTimestamp(c, &o.Now)
	codeTimestamp(c, &o.Shown)
	codec.Int(c, &o.Silent)
	c.Check(o.Silent >= 0, "an input's silence is negative")
	o.Selection.code(c)
	hasGained := o.Gained > 0 || o.Unrecorded != Move{}
	hasBehind := c.Reading() || o.lags() || o.Join.isStated() || hasGained
	if c.Later() && (hasBehind || len(o.Marks) > 0 || o.Faults != Faults{} || o.Held > 0) {
		o.Marks.code(c)
		o.Faults.code(c)
	}
	if c.Later() && (hasBehind || o.Held > 0) {
		codec.Int(c, &o.Held)
		c.Check(o.Held >= 0, "an input is held for a negative time")
	}
	if c.Later() && hasBehind {
		codec.Int(c, &o.Behind)
		c.Check(o.Behind >= 0, "an input is behind by a negative time")
	}
	if c.Later() && (c.Reading() || o.Join.isStated() || hasGained) {
		o.Join.code(c, hasGained)
	}
	if c.Later() && (c.Reading() || hasGained) {
		codec.Int(c, &o.Gained)
		c.Check(0 <= o.Gained && o.Gained <= mostAhead, "an input has gained a negative time, or too much")
	}
	if c.Later() && (c.Reading() || o.Unrecorded != Move{}) {
		codeMove(c, &o.Unrecorded)
	}
}

// Code writes or reads the answer.
func (a *Answer) Code(c *codec.Coder) {
	defer c.EndFrame(c.BeginFrame())
	codec.Uint(c, &a.Number)
	codec.Int(c, &a.Now)
	for i := range a.Inputs {
		p := &a.Inputs[i]
		codec.Uint(c, &p.TimeBase)
		codeAnchors(c, &p.Anchors)
		p.Selection.code(c)
	}
	a.Switches.code(c)
	hasMoves := c.Reading() || len(a.Moves) > 0 || a.Clocks != 0
	hasReplaced := hasMoves || len(a.Replaced[Primary])+len(a.Replaced[Backup]) > 0 || a.Missed != [Inputs]int64{}
	if c.Later() && (hasReplaced || a.Alone || a.Waits != [Inputs]bool{}) {
		for i := range a.Waits {
			codec.Bool(c, &a.Waits[i])
		}
	}
	if c.Later() && (hasReplaced || a.Alone) {
		codec.Bool(c, &a.Alone)
	}
	if c.Later() && hasReplaced {
		for i := range a.Replaced {
			codeAnchors(c, &a.Replaced[i])
			codec.Int(c, &a.Missed[i])
		}
	}
	if c.Later() && hasMoves {
		a.Moves.code(c)
	}
	if c.Later() && (c.Reading() || a.Clocks != 0) {
		codec.Int(c, &a.Clocks)
	}
}

func codeAnchors(c *codec.Coder, all *[]Anchor) {
	codeList(c, all, MaxReplaced+1, func(c *codec.Coder, a *Anchor) {
		codec.Int(c, &a.From)
		codec.Int(c, &a.Until)
		codeTimestamp(c, &a.Offset)
		codec.Uint(c, &a.Series)
		c.Check(0 <= a.From && a.From <= a.Until && a.Series != 0, "an anchor has no slots or no series")
	})
}

func (all *Switches) code(c *codec.Coder) {
	codeList(c, all, MaxSwitches, func(c *codec.Coder, s *Switch) {
		codec.Int(c, &s.From)
		codec.Uint(c, &s.Input)
		c.Check(s.Input < Inputs, "a switch names no input")
	})
}

func (s *Selection) code(c *codec.Coder) {
	codec.Uint(c, &s.Source)
	codeUint16(c, &s.Program)
	codeList(c, &s.PIDs, config.MaxTracks, codeUint16)
	codeList(c, &s.Listed, MaxListed, func(c *codec.Coder, listed *Stream) {
		codeUint16(c, &listed.PID)
		codec.Bytes(c, &listed.Label)
		c.Check(len(listed.Label) <= MaxLabel, "a stream's label is too long")
	})
}

// codeList reads an empty list as nil, so that what is read equals what was written.
func codeList[S ~[]T, T any](c *codec.Coder, list *S, limit int, each func(*codec.Coder, *T)) {
	codec.Slice(c, list, limit, each)
	if c.Reading() && len(*list) == 0 {
		*list = nil
	}
}

func codeTimestamp(c *codec.Coder, t *timeline.PTS) {
	codec.Int(c, t)
	c.Check(*t == wrapped(*t), "a timestamp has more than 33 bits")
}

func codeUint16(c *codec.Coder, v *uint16) {
	wide := uint32(*v)
	codec.Uint(c, &wide)
	c.Check(wide == uint32(uint16(wide)), "a number has more than 16 bits")
	if c.Reading() {
		*v = uint16(wide)
	}
}
