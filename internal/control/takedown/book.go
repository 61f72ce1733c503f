// Package takedown decides which recordings are withdrawn for good, and spreads the word.
//
// A takedown is decided as an end is, by two seals. An operator asks the channel's voters. Each that agrees
// syncs a seal, and a store that has sealed and hears of a seal at another site knows that it is decided. From
// then on it is a fact, which any store may pass on. Two takedowns never conflict and none is ever lifted, so
// there are no ballots: what nodes know only grows, and news may come in any order.
package takedown

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Max is the most takedowns that a store seals and knows, over all channels.
const Max = 10_000

// Book is what one node knows. It does no I/O, and its methods leave it as it is.
type Book struct {
	Sealed  config.Takedowns `json:"sealed,omitempty"` // by this store, and not yet known to be decided
	Decided config.Takedowns `json:"decided,omitempty"`
}

// Digest stands for the book in a node's report. It is "" for an empty one.
func (b Book) Digest() string {
	if len(b.Sealed)+len(b.Decided) == 0 {
		return ""
	}
	sum := sha256.Sum256(fmt.Append(nil, b))
	return hex.EncodeToString(sum[:16])
}

// Seal returns the book with this store's consent to a takedown.
func (b Book) Seal(t config.Takedown) (Book, error) {
	switch {
	case b.Decided.Has(t) || b.Sealed.Has(t):
	case len(b.Sealed)+len(b.Decided) >= Max:
		return b, fmt.Errorf("a cluster can have at most %d takedowns", Max)
	default:
		b.Sealed = b.Sealed.With(t)
	}
	return b, nil
}

// Hear returns what follows from a store's book. Its seals count only if it is at another site.
func (b Book) Hear(theirs Book, otherSite bool) Book {
	b.Decided = b.Decided.With(theirs.Decided...)
	if otherSite {
		b.Decided = b.Decided.With(slices.DeleteFunc(slices.Clone(theirs.Sealed), func(t config.Takedown) bool { return !b.Sealed.Has(t) })...)
	}
	b.Sealed = slices.DeleteFunc(slices.Clone(b.Sealed), b.Decided.Has)
	return b
}

// Over returns the takedown of the whole segments that overlap [start, end).
func Over(ch *config.Channel, start, end time.Time) (config.Takedown, error) {
	from, to := max(ch.SlotAt(start), ch.First), min(ch.SlotFrom(end), ch.End)
	switch {
	case !end.After(start):
		return config.Takedown{}, errors.New("the end must be after the start")
	case from >= to:
		return config.Takedown{}, fmt.Errorf("channel %s has no slot in that range", ch.Name)
	}
	return config.Takedown{Channel: ch.Name, From: ch.SegmentOf(from), To: ch.SegmentFrom(to)}, nil
}

// Check returns why a store may not seal a takedown, or nil. The live window starts at liveFrom.
func Check(ch *config.Channel, t config.Takedown, liveFrom timeline.Slot) error {
	when := func(n timeline.Slot) string { return ch.Start(n).UTC().Format(time.RFC3339) }
	if t.From < ch.SegmentOf(ch.First) || t.To <= t.From {
		return fmt.Errorf("channel %s has no segments %d to %d", ch.Name, t.From, t.To)
	}
	if t.To > ch.SegmentOf(liveFrom) {
		return fmt.Errorf("a takedown covers only what is older than the live window, so it must end by %s", when(ch.SegmentStart(liveFrom)))
	}
	from, to := t.Slots(ch)
	for _, hold := range ch.Holds {
		if first, end := hold.Slots(ch); max(first, from) < min(end, to) {
			return fmt.Errorf("the hold from %s keeps some of it; take that out of the cluster file first", hold.From.Format(time.RFC3339))
		}
	}
	return nil
}
