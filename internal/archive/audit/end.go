package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// verifyEnd checks the note of the channel's end against the last index, once the chain has been followed to a.To.
// The note must be there if the plan or another region's note ends the channel at that slot.
func (a *audit) verifyEnd(ctx context.Context) error {
	noted, problem := a.own.End(ctx, a.ch)
	if problem == nil && (noted == a.To || noted == a.ch.End && noted > a.To) {
		return nil
	}
	theirs, _ := reader.Each(ctx, a.peers, func(ctx context.Context, s *reader.Reader) (timeline.Slot, error) {
		end, err := s.End(ctx, a.ch)
		if reader.NeedsRewrite(err) {
			return config.Forever, nil
		}
		return end, err
	}) // a silent region is reported with the indexes
	others := slices.Collect(maps.Values(theirs))
	endsHere := a.To > a.ch.First && (a.To == a.ch.End || slices.Contains(others, a.To))
	switch {
	case problem == nil && noted > a.To && slices.Contains(others, noted): // the chain has yet to come so far
		return nil
	case problem == nil:
		problem = fmt.Errorf("%w: it says slot %d, and the last index ends at %d", object.ErrDamaged, noted, a.To)
	case errors.Is(problem, blob.ErrNotFound) && !endsHere:
		return nil
	}
	return a.judge(object.EndKey(a.ch), problem, func() error {
		if !endsHere {
			return errors.New("neither the plan nor another region ends the channel where its last index does")
		}
		return blob.Write(ctx, a.store.Replace, object.EndKey(a.ch), object.EndNote(a.To))
	})
}
