package ownership

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const inspectAtOnce = 16

// Outcomes returns what this cluster decided for as much of [from, to) as it can tell.
type Outcomes func(ctx context.Context, ch *config.Channel, from, to timeline.Slot) []outcome.Row

// Inspect returns an error unless a place with no ownership record may be claimed: it has no media, or its
// newest indexes agree with this cluster's outcomes. It returns the channels that have any index.
func Inspect(ctx context.Context, place *reader.Reader, channels []*config.Channel, decided Outcomes) (recorded []*config.Channel, err error) {
	var (
		mu            sync.Mutex
		media, proved bool
	)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(inspectAtOnce)
	for _, ch := range channels {
		reads.Go(func() error {
			x, err := place.Newest(ctx, ch)
			if reader.NeedsRewrite(err) {
				mu.Lock()
				defer mu.Unlock()
				recorded = append(recorded, ch)
				return nil // it shows nothing either way, and is repaired later
			} else if errors.Is(err, reader.ErrForeign) {
				return fmt.Errorf("%w: %w", ErrRefused, err)
			} else if x == nil {
				return err
			}
			agreed, slot, differ := x.Compare(decided(ctx, ch, x.From, x.To))
			if differ {
				return fmt.Errorf("%w: its slot %d of %s is not what this cluster decided, so another cluster wrote it", ErrRefused, slot, ch.Name)
			}
			mu.Lock()
			defer mu.Unlock()
			recorded, media, proved = append(recorded, ch), media || !x.Blank(), proved || agreed > 0
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return recorded, err
	}
	if media && !proved {
		return recorded, errors.New("the archive has no claim, and no store or region can yet show that its recordings are this cluster's; " +
			"if they are, run lockstep archive confirm --owner")
	}
	return recorded, nil
}
