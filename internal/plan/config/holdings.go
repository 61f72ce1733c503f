package config

import (
	"errors"
	"fmt"
	"time"

	"lockstep/internal/media/timeline"
)

// Holding is how far a store knows a channel to have come. CheckChange goes by the clock, but a source
// may be ahead of that, and the archives any time behind.
type Holding struct {
	Channel  string
	Archived timeline.Slot // enough archives have every slot below this for the stores to free it
	Decided  timeline.Slot // one past the newest slot with an outcome
}

// CheckHoldings returns why a store may not go from old to next, though CheckChange allows it, or nil.
func CheckHoldings(old, next *Cluster, now time.Time, all []Holding) error {
	c := change{old: old.placedCopy(), next: next.placedCopy(), kept: now.Add(-old.Retention)}
	for _, h := range all {
		if was := c.old.Channel(h.Channel); was != nil && h.Decided > was.First {
			if err := c.checkHolding(was, c.next.Channel(h.Channel), h); err != nil {
				return fmt.Errorf("channel %s: %w", h.Channel, err)
			}
		}
	}
	return nil
}

func (c change) checkHolding(was, is *Channel, h Holding) error {
	from := max(h.Archived, was.First)
	switch {
	case is == nil && was.End == Forever, is != nil && is.Fingerprint() != was.Fingerprint():
		return errors.New("it has started by its source's clock, so it stays as it is; give it an `end`")
	case is == nil && from < h.Decided:
		return errors.New("too few archives have all of it yet, so it cannot be removed; see `lockstep status`")
	case is != nil && c.checkVoters(was, is, from, min(h.Decided, was.SlotFrom(c.kept))) != nil:
		return errors.New("too few archives have the slots of its earlier stores yet, so those must stay in the file; see `lockstep status`")
	}
	return nil
}
