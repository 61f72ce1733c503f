package anchor

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Decision is all that the voters have decided of a channel's inputs. Each is made from the one before and replaces it,
// so a store catches up in one message, and what it keeps does not grow. It is never changed in place.
type Decision struct {
	Number   uint64 // 0 before the first
	VoterSet uint64 // the number of the one in which it was proposed

	Anchors    [Inputs][]Anchor
	Firsts     [Inputs]timeline.PTS // the first timestamp of the time base that each newest series was decided for
	Selections [Inputs]Selection
	Switches   Switches

	// Lead is how far ahead of the hosts' clocks the channel's time is kept. It is 0 unless an offset of the plan put it elsewhere.
	Lead time.Duration
	// Planned is the newest of the plan's offsets that has been followed or passed over.
	Planned config.FeedOffset
	// Room is how much further ahead it may be, since pictures have been put off. See ahead.go.
	Room time.Duration
	// Moves say how far from when they came pictures air. See blackouts.go.
	Moves Moves
}

// Version names a Decision.
type Version struct{ VoterSet, Number, Digest uint64 }

// Compare orders versions by age. Two lines of decisions can exist once votes were lost, as after `lockstep recover`.
// The order is total, so all stores then end on one of them.
func (v Version) Compare(o Version) int {
	return cmp.Or(cmp.Compare(v.VoterSet, o.VoterSet), cmp.Compare(v.Number, o.Number), cmp.Compare(v.Digest, o.Digest))
}

// Version returns the decision's. It is zero before the first.
func (d *Decision) Version() Version {
	if d.Number == 0 {
		return Version{}
	}
	return Version{d.VoterSet, d.Number, xxh3.Hash(d.encode())}
}

func (d *Decision) encode() []byte {
	var c codec.Coder
	d.code(&c)
	return c.Buf
}

func (d *Decision) code(c *codec.Coder) {
	defer c.EndFrame(c.BeginFrame())
	codec.Uint(c, &d.Number)
	codec.Uint(c, &d.VoterSet)
	for i := range Inputs {
		codeAnchors(c, &d.Anchors[i])
		codeTimestamp(c, &d.Firsts[i])
		d.Selections[i].code(c)
	}
	d.Switches.code(c)
	codec.Int(c, &d.Lead)
	codec.Int(c, &d.Planned.From)
	codeTimestamp(c, &d.Planned.Ticks)
	if c.Later() && (c.Reading() || d.Room != 0 || len(d.Moves) > 0) {
		codec.Int(c, &d.Room)
	}
	if c.Later() && (c.Reading() || len(d.Moves) > 0) {
		d.Moves.code(c)
	}
}

// addAnchor is appendAnchor, and drops the oldest if the input has no room for more.
func (d *Decision) addAnchor(input Input, next Anchor) {
	most := max(MaxAnchors, len(d.Anchors[input]))
	d.appendAnchor(input, next)
	d.Anchors[input] = newest(d.Anchors[input], most)
}

// appendAnchor ends an input's anchors where a new one starts, and drops any that would have started later.
func (d *Decision) appendAnchor(input Input, next Anchor) {
	kept := slices.DeleteFunc(slices.Clone(d.Anchors[input]), func(a Anchor) bool { return a.From >= next.From })
	if len(kept) > 0 {
		kept[len(kept)-1].Until = min(kept[len(kept)-1].Until, next.From)
	}
	next.Until = config.Forever
	d.Anchors[input] = append(kept, next)
}

// addSwitch does the same for the active input.
func (d *Decision) addSwitch(next Switch) {
	d.Switches = slices.DeleteFunc(slices.Clone(d.Switches), func(s Switch) bool { return s.From >= next.From })
	if d.Switches.At(next.From) != next.Input {
		d.Switches = newest(append(d.Switches, next), MaxSwitches)
	}
}

func newest[S ~[]T, T any](all S, most int) S { return all[max(len(all)-most, 0):] }

// lastAnchor returns an input's newest anchor, which is zero if it has none.
func (d *Decision) lastAnchor(input Input) Anchor {
	all := d.Anchors[input]
	if len(all) == 0 {
		return Anchor{}
	}
	return all[len(all)-1]
}

// AnchorAt returns an input's anchor in slot n, which is zero if none is known.
func (d *Decision) AnchorAt(input Input, n timeline.Slot) Anchor {
	for _, a := range slices.Backward(d.Anchors[input]) {
		if a.From <= n {
			return a
		}
	}
	return Anchor{}
}

// series returns the anchors of one.
func (d *Decision) series(input Input, series uint64) (anchors []Anchor) {
	for _, a := range d.Anchors[input] {
		if a.Series == series {
			anchors = append(anchors, a)
		}
	}
	return anchors
}

// inForce returns the first of a series that has yet to make its last slot, when the feed is at a timestamp.
// If the feed has outrun them all, it returns the last, and false.
func inForce(series []Anchor, t timeline.PTS, s *Scene) (anchor Anchor, ok bool) {
	for _, anchor = range series {
		if s.slotAt(anchor.Place(t, s.Host)) < anchor.Until {
			return anchor, true
		}
	}
	return anchor, false
}
