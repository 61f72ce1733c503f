package config

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
)

// Limits of one channel's blackouts.
const (
	MaxBlackouts       = 256
	MaxBlackoutOutputs = 64
)

// Blackout puts the slate in place of the slots [From, To), which are whole segments, on some outputs.
// It is what an operator intends. What a slot has is in its presentation record.
type Blackout struct {
	From    timeline.Slot `json:"from"`
	To      timeline.Slot `json:"to"`                // Forever until an end is set
	Outputs []string      `json:"outputs,omitempty"` // in order; none stands for all
}

// Covers reports whether slot n lies in the blackout.
func (b Blackout) Covers(n timeline.Slot) bool { return b.From <= n && n < b.To }

// Hides reports whether the blackout applies to an output.
func (b Blackout) Hides(output string) bool {
	return len(b.Outputs) == 0 || slices.Contains(b.Outputs, output)
}

// Equal reports whether two blackouts are alike in every field.
func (b Blackout) Equal(other Blackout) bool {
	return b.To == other.To && b.SameStart(other)
}

// readBlackouts rounds outwards, so that nothing between `from` and `until` is shown.
func readBlackouts(ch *Channel, v value) (all []Blackout) {
	for _, item := range v.list(0, MaxBlackouts) {
		field := item.fields("from", "until", "outputs")
		from := field("from").required().time(ch.Epoch)
		b := Blackout{From: max(ch.SlotAt(from), 0), To: field("until").slot(ch, Forever)}
		if until := field("until"); until.present() && !until.time(from).After(from) {
			until.failf("must be after from")
		}
		if outputs := field("outputs"); outputs.present() {
			for _, output := range outputs.list(1, MaxBlackoutOutputs) {
				b.Outputs = append(b.Outputs, output.name())
			}
		}
		slices.Sort(b.Outputs)
		b.Outputs = slices.Compact(b.Outputs)
		all = append(all, b)
	}
	return all
}

func marshalBlackouts(ch *Channel) (list []mapping) {
	for _, b := range ch.Blackouts {
		var until time.Time
		if b.To != Forever {
			until = ch.Start(b.To)
		}
		from := ch.Start(b.From)
		if ch.SlotAt(from) < b.From { // a slot may start between two nanoseconds
			from = from.Add(1)
		}
		list = append(list, line().set("from", from).set("until", until).set("outputs", words(b.Outputs)))
	}
	return list
}

// SameStart reports whether two blackouts differ at most in their ends, and so are one that has been edited.
func (b Blackout) SameStart(other Blackout) bool {
	return b.From == other.From && slices.Equal(b.Outputs, other.Outputs)
}

// BlackoutStart is the voters' word that a blackout has begun, and holds until To.
type BlackoutStart struct {
	Blackout
	// First is the first slot of the segment from which every one has it. That is To if it came too late for all.
	First timeline.Slot `json:"first"`
	// LapsedAt, unless it is 0, is an earlier end that the voters may have gone by, until First.
	LapsedAt timeline.Slot `json:"lapsed_at,omitempty"`
}

// BlackoutStart returns what the control log has recorded of one of the channel's blackouts. That ends sooner than the blackout
// while the voters have yet to confirm a later end.
func (ch *Channel) BlackoutStart(b Blackout) (_ BlackoutStart, recorded bool) {
	for _, start := range ch.BlackoutStarts {
		// One that came too late may yet begin if it is prolonged.
		if start.SameStart(b) && (start.First < start.To || b.To <= start.To) {
			return start, true
		}
	}
	return BlackoutStart{}, false
}

// IsConfirmed reports whether the control log has the voters' word on a blackout, right up to its end.
func (ch *Channel) IsConfirmed(b Blackout) bool {
	start, recorded := ch.BlackoutStart(b)
	return recorded && start.To >= b.To
}

func checkBlackoutOutputs(c *Cluster, ch *Channel, where value) {
	for _, b := range ch.Blackouts {
		for _, name := range b.Outputs {
			_, exists := c.Output(name)
			if !exists && name != "" && name != LiveOutput && !where.r.recorded {
				where.failf("there is no output %q", name)
			}
		}
	}
}

// checkBlackouts refuses what could only seem to hide something. A new blackout needs no notice, since the voters fix its first segment.
func (c change) checkBlackouts(was, is *Channel) error {
	now, horizon := was.SlotAt(c.now), was.SlotFrom(c.horizon)
	for _, b := range is.Blackouts {
		includes := func(old Blackout) bool { return old.SameStart(b) && old.To >= b.To }
		goesOn := func(old Blackout) bool { return old.SameStart(b) && old.To >= horizon }
		from := is.Start(b.From).UTC().Format(time.RFC3339Nano)
		switch {
		case slices.ContainsFunc(was.Blackouts, includes):
		case min(b.To, is.End) <= now:
			return fmt.Errorf("the blackout from %s is already over; what is published can only be taken down", from)
		case slices.ContainsFunc(was.Blackouts, b.SameStart) && !slices.ContainsFunc(was.Blackouts, goesOn) && b.From < was.SegmentStart(now):
			return fmt.Errorf("the blackout from %s has ended, or ends within %s, so it cannot be prolonged; add another", from, MinNotice)
		}
	}
	return nil
}

// Overlaps reports whether a blackout covers any slot that the channel has, or that a push may yet give it.
func (ch *Channel) Overlaps(b Blackout) bool {
	return max(b.From, ch.EarliestSlot()) < min(b.To, ch.End)
}

// checkBlackoutsOverlap refuses a blackout for the wrong day, and a new start that takes a match out of its blackout.
// One may still be ended before the match starts, or be left over by an early end or a late push.
func checkBlackoutsOverlap(was, is *Channel) error {
	for _, b := range is.Blackouts {
		leftOver := func(old Blackout) bool {
			return old.SameStart(b) && (was.First == is.First || !was.Overlaps(old) || was.AwaitsPush() && !is.AwaitsPush())
		}
		if !is.Overlaps(b) && (was == nil || !slices.ContainsFunc(was.Blackouts, leftOver)) {
			return fmt.Errorf("the blackout from %s would hide nothing, since the channel starts at %s and is not on air then; move the blackout, or take it out",
				is.Start(b.From).UTC().Format(time.RFC3339Nano), is.EarliestStart().UTC().Format(time.RFC3339Nano))
		}
	}
	return nil
}

// checkBookedBlackouts is checkBlackoutsOverlap for a new channel. A recording that is put back comes as it was.
func (c change) checkBookedBlackouts(is *Channel) error {
	if c.old.Channel(is.Name) != nil || is.First < is.SlotAt(c.now) {
		return nil
	}
	return checkBlackoutsOverlap(nil, is)
}
