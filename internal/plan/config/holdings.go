package config

import (
	"errors"
	"fmt"
	"sort"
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
// unproved has the channels whose unarchived slots would change stores, each with the Archived that it needs.
func CheckHoldings(old, next *Cluster, now time.Time, all []Holding) (unproved []Holding, err error) {
	c := change{old: old.placedCopy(), next: next.placedCopy(), kept: now.Add(-old.Retention)}
	for _, h := range all {
		was, is := c.old.Channel(h.Channel), c.next.Channel(h.Channel)
		if was == nil || h.Decided <= was.First {
			continue
		}
		err = checkHolding(was, is, h)
		if err != nil {
			return nil, fmt.Errorf("channel %s: %w", h.Channel, err)
		}
		from, to := max(h.Archived, was.First), min(h.Decided, was.SlotFrom(c.kept))
		if is != nil && c.checkVoters(was, is, from, to) != nil {
			staysFrom := func(i int) bool { return c.checkVoters(was, is, from+timeline.Slot(i), to) == nil }
			h.Archived = from + timeline.Slot(sort.Search(int(to-from), staysFrom))
			unproved = append(unproved, h)
		}
	}
	return unproved, nil
}

func checkHolding(was, is *Channel, h Holding) error {
	from := max(h.Archived, was.First)
	switch {
	case is == nil && was.End == Forever, is != nil && is.Fingerprint() != was.Fingerprint():
		return errors.New("it has started by its source's clock, so it stays as it is; give it an `end`")
	case is == nil && from < h.Decided:
		return errors.New("too few archives have all of it yet, so it cannot be removed; see `lockstep status`")
	}
	return nil
}
