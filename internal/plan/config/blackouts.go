package config

import (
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

// BlackoutStart is the voters' word that a blackout has begun.
type BlackoutStart struct {
	Blackout
	// First is the first slot of the segment from which every one has it. That is To if it came too late for all.
	First timeline.Slot `json:"first"`
}

// BlackoutStart returns the first slot of one of the channel's blackouts, once the control log has recorded that.
func (ch *Channel) BlackoutStart(b Blackout) (first timeline.Slot, recorded bool) {
	for _, start := range ch.BlackoutStarts {
		// One that came too late may yet begin if it is prolonged.
		if start.SameStart(b) && (start.First < start.To || b.To <= start.To) {
			return min(start.First, b.To), true
		}
	}
	return 0, false
}
