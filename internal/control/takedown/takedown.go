// Package takedown has the rules for withdrawing recordings for good. None is ever lifted, so what nodes know only grows.
package takedown

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
)

const (
	// Max is the most takedowns that a cluster has, over all channels.
	Max = 10_000
	// Path is where a store or packager lists those that it obeys. That needs no quorum.
	Path = "/control/takedowns"

	askWithin = 3 * time.Second
)

// Ask returns the takedowns that the node at an address obeys.
func Ask(ctx context.Context, client *http.Client, address string) (all config.Takedowns, err error) {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	err = mtls.Call(ctx, client, http.MethodGet, "https://"+address+Path, nil, &all)
	return all, err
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

// Check returns why a takedown may not be made, or nil. The live window starts at liveFrom.
func Check(ch *config.Channel, t config.Takedown, liveFrom timeline.Slot) error {
	when := func(n timeline.Slot) string { return ch.Start(n).UTC().Format(time.RFC3339Nano) }
	if t.From < ch.SegmentOf(ch.First) || t.To <= t.From {
		return fmt.Errorf("channel %s has no segments %d to %d", ch.Name, t.From, t.To)
	}
	if t.To > ch.SegmentOf(liveFrom) {
		return fmt.Errorf("a takedown covers only what is older than the live window, so it must end by %s", when(ch.SegmentStart(liveFrom)))
	}
	from, to := t.Slots(ch)
	for _, hold := range ch.Holds {
		if first, end := hold.Slots(ch); max(first, from) < min(end, to) {
			return fmt.Errorf("the hold from %s keeps some of it; take that out first", hold.From.Format(time.RFC3339))
		}
	}
	return nil
}
