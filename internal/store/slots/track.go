package slots

import (
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/paxos"
)

// Track is one rendition's slots.
//
// Invariant: a slot is open or in the ledger, never both, and is not open below the channel's low watermark.
type Track struct {
	Channel *Channel
	Index   uint8
	Differs bool // the site's last copy was unlike another site's; see Compare

	// Most calls find a track out of the processor's cache, and read only these.
	text   bool
	top    timeline.Slot // where the ledger ends, or BeforeAll
	clear  timeline.Slot
	open   span.Map[Range]
	folded span.Map[page] // see folded.go
	ledger span.Map[Entry]

	listedAt     int // see Retain
	inits        inits
	oldGaps      span.Set[timeline.Slot] // see old_gaps.go
	unknownBelow timeline.Slot           // likewise
}

// Open returns the ranges that are not folded. Callers may change a range's exported fields, and nothing else.
// What the site has or has said of an old slot needs Peek or Ranges.
func (t *Track) Open() span.Map[Range] { return t.open }

// Ledger returns the decided slots, for reading.
func (t *Track) Ledger() span.Map[Entry] { return t.ledger }

// Decided returns slot n's entry in the ledger, or nil.
func (t *Track) Decided(n timeline.Slot) *span.Span[Entry] {
	if n >= t.top {
		return nil
	}
	return t.ledger.At(n)
}

// noteTop follows every change of the ledger.
func (t *Track) noteTop() {
	if t.top = BeforeAll; len(t.ledger) > 0 {
		t.top = t.ledger[len(t.ledger)-1].To
	}
}

// Clear returns the slot from which the store has neither voted nor learned an outcome.
func (t *Track) Clear() timeline.Slot { return t.clear }

// NoteVoted says that the store has voted on a slot just before to.
func (t *Track) NoteVoted(to timeline.Slot) { t.clear = max(t.clear, to) }

// RecallVoted works Clear out from what the disk had.
func (t *Track) RecallVoted() { t.clear = t.VotedBelow() }

// IsLead reports whether this is the channel's Lead.
func (t *Track) IsLead() bool { return t == t.Channel.lead }

// IsText reports whether the track has subtitles.
func (t *Track) IsText() bool { return t.text }

// Awaits reports whether slot n is this store's, and it has still to learn the outcome.
func (t *Track) Awaits(n timeline.Slot) bool {
	return n >= t.Channel.LowWatermark.Below && t.Channel.MembershipAt(n).Mine && t.Decided(n) == nil
}

// LacksOutcome reports whether any slot of [from, to) is not in the ledger.
func (t *Track) LacksOutcome(from, to timeline.Slot) bool {
	start, end := t.ledger.Hole(from, to)
	return start < end
}

// Completed reports whether this site's encoder delivered a complete copy of slot n.
func (t *Track) Completed(n timeline.Slot) bool {
	e, r := t.Decided(n), t.Peek(n)
	return e != nil && e.Val.own >= OwnComplete || r != nil && r.Val.own >= OwnComplete
}

// Reach returns one past the highest slot that is decided, or is in a range that counts.
func (t *Track) Reach(counts func(*Range) bool) timeline.Slot {
	for sp := range t.Backward(t.top, config.Forever) {
		if counts(&sp.Val) {
			return sp.To
		}
	}
	return t.top
}

// VotedBelow returns one past the highest slot that is decided, or that this store has voted on.
func (t *Track) VotedBelow() timeline.Slot {
	for i := len(t.open) - 1; i >= 0 && t.open[i].To > t.top; i-- {
		if t.open[i].Val.Mine().Voted {
			return t.open[i].To
		}
	}
	return t.top
}

// highest returns the highest of a slot of each track, and at least the low watermark.
func (ch *Channel) highest(of func(*Track) timeline.Slot) timeline.Slot {
	reach := ch.LowWatermark.Below
	for _, t := range ch.Tracks {
		reach = max(reach, of(t))
	}
	return reach
}

// MediaEnd returns one past the highest slot that is decided for media, or n if that is higher.
func (t *Track) MediaEnd(n timeline.Slot) timeline.Slot {
	for i := len(t.ledger) - 1; t.top > n && i >= 0 && t.ledger[i].To > n; i-- {
		if !t.ledger[i].Val.IsGap() {
			return t.ledger[i].To
		}
	}
	return n
}

// Horizon is the channel's, or the end of the media if this site's clock is behind that. A slot that
// has a vote also stays in play when the source jumps back: until it is decided, no packager may be
// able to prove that it is current.
func (t *Track) Horizon() timeline.Slot {
	horizon := t.MediaEnd(t.Channel.Horizon())
	for i := len(t.open) - 1; i >= 0 && t.open[i].To > horizon; i-- {
		if slices.ContainsFunc(t.open[i].Val.Records[:], func(r paxos.Record) bool { return r.Voted }) {
			return t.open[i].To
		}
	}
	return horizon
}

// Compare notes whether the site's own copy of a slot is like the one that another site offered or that was chosen.
// Once this site has offered its copy, a like one says nothing: it may have come from here.
//
// With a tiebreaker, copies always count as differing. To wait for a match would be to wait for the later of only two encoders.
func (t *Track) Compare(own, other outcome.Value, offered bool) {
	if !own.IsGap() && !other.IsGap() && (own != other || !offered) {
		t.Differs = own != other || t.Channel.Cluster.HasTiebreaker()
	}
}

// Differing has a bit for each track whose copies differ.
func (ch *Channel) Differing() (tracks uint32) {
	for i, t := range ch.Tracks {
		if t.Differs {
			tracks |= 1 << i
		}
	}
	return tracks
}
