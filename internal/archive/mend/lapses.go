package mend

import (
	"context"
	"errors"
	"time"

	"lockstep/internal/archive/claim"
	"lockstep/internal/archive/record"
	"lockstep/internal/archive/shelf"
	"lockstep/internal/cluster/config"
	"lockstep/internal/media/timeline"
)

// Onlooker notes how far the other regions have expired a channel: when it starts, and when their retention changes. An empty
// place in one of those regions can then tell what its predecessor lost from what it had deleted under a shorter retention.
type Onlooker struct {
	Mender

	noted map[string]time.Duration // by region, the retention at the last note
}

// Step sees to the regions that are due. One that is silent stays due.
func (o *Onlooker) Step(ctx context.Context, ch *config.Channel, regions []config.Region) (err error) {
	due := map[string]time.Duration{}
	for _, region := range regions {
		if noted, ok := o.noted[region.Name]; !ok || noted != ch.RetentionIn(region) {
			due[region.Name] = ch.RetentionIn(region)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	isDue := func(region string) bool { _, ok := due[region]; return ok }
	marks, _ := shelf.Each(ctx, o.Others().Only(isDue), func(ctx context.Context, s *shelf.Shelf) (lapse, error) { return lapseOf(ctx, s, ch) })
	if o.noted == nil {
		o.noted = map[string]time.Duration{}
	}
	for region, mark := range marks {
		if mark.below > ch.First {
			if failed := claim.NoteLapsed(ctx, o.Store, region, ch, mark.id, mark.below); failed != nil {
				err = errors.Join(err, failed)
				continue
			}
		}
		o.noted[region] = due[region]
	}
	return err
}

type lapse struct {
	id    claim.ID
	below timeline.Slot
}

func lapseOf(ctx context.Context, s *shelf.Shelf, ch *config.Channel) (lapse, error) {
	below, err := s.Oldest(ctx, ch)
	if err != nil || below == ch.First {
		return lapse{below: below}, err
	}
	theirs, err := claim.Read(ctx, s)
	return lapse{theirs.ID, below}, err
}
