package repair

import (
	"context"
	"errors"
	"time"

	"lockstep/internal/archive/expire"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/record"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Onlooker notes how far the other regions have expired a channel: when it starts, and when their retention changes. An empty
// place in one of those regions can then tell what its predecessor lost from what it had deleted under a shorter retention.
// A region that is to keep more than it has may get some back at any time, so its note is renewed at every step.
type Onlooker struct {
	Repairer

	noted map[string]time.Duration // by region, the retention at the last note
	short map[string]bool          // the regions that have been seen to lack what they are to keep
}

// Step sees to the regions that are due. One that is silent stays due.
func (o *Onlooker) Step(ctx context.Context, ch *config.Channel, regions []config.Region) (err error) {
	due := map[string]time.Duration{}
	for _, region := range regions {
		if noted, ok := o.noted[region.Name]; !ok || o.short[region.Name] || noted != ch.RetentionIn(region) {
			due[region.Name] = ch.RetentionIn(region)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	isDue := func(region string) bool { _, ok := due[region]; return ok }
	marks, _ := reader.Each(ctx, o.Others().Only(isDue), func(ctx context.Context, s *reader.Reader) (lapse, error) { return lapseOf(ctx, s, ch) })
	if o.noted == nil {
		o.noted, o.short = map[string]time.Duration{}, map[string]bool{}
	}
	for region, mark := range marks {
		if mark.below > expire.Reach(ch, o.Span, due[region], time.Now()) {
			o.short[region] = true
		}
		if mark.id != 0 {
			if failed := ownership.NoteLapsed(ctx, o.Store, region, ch, mark.id, mark.below); failed != nil {
				err = errors.Join(err, failed)
				continue
			}
		}
		o.noted[region] = due[region]
	}
	return err
}

// lapse is the slot below which an archive has expired everything.
type lapse struct {
	id    ownership.ID // 0 if it has no mark of expiry
	below timeline.Slot
}

func lapseOf(ctx context.Context, s *reader.Reader, ch *config.Channel) (lapse, error) {
	below, err := s.Oldest(ctx, ch)
	if err != nil || below == ch.First {
		return lapse{below: below}, err
	}
	// The mark excuses only what is not there: it stays above what is held or regained, and above an abandoned hole.
	media, err := s.MediaFrom(ctx, ch, ch.First)
	if err != nil {
		return lapse{}, err
	}
	theirs, err := ownership.Read(ctx, s)
	return lapse{theirs.ID, min(below, media)}, err
}
