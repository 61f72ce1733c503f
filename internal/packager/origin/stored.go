package origin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/segments"
	"lockstep/internal/plan/config"
)

const (
	storesWithin  = time.Second // to show what they have of the spans that the archives leave in doubt
	samplesAtOnce = 32

	// A slot that the stores have shown is read again after resightAfter, and counts for sightingLasts if that read is cut short.
	resightAfter  = 5 * time.Second
	sightingLasts = 30 * time.Second
)

// sample stands for one slot at the stores.
type sample struct {
	segments.Decided
	seenAt time.Duration // by timeline.Mono; 0 for never
}

// stillStored returns those of an ended channel's doubted slots that need no archive: gaps, and what the stores still have, since
// they keep what too few regions have recorded. No slot vouches for another, since a store that was away has only some.
func (c *channel) stillStored(ctx context.Context, ch *config.Channel, doubted span.Map[struct{}]) (stored span.Map[struct{}]) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), storesWithin) // a silent archive has used up ctx
	defer cancel()
	o := c.origin.options
	var before map[timeline.Slot]time.Duration
	seen := map[timeline.Slot]time.Duration{}
	if last := c.expiry.sightings.Load(); last != nil {
		before = *last
	}
	defer c.expiry.sightings.Store(&seen)
	var samples []sample
	for _, doubt := range doubted {
		from, to := max(doubt.From, o.Core.LowWatermark(ch)), min(doubt.To, ch.End)
		if from >= to {
			continue
		}
		rows, _ := readRows(ctx, o.Core, ch, from, to) // with no rows the doubt stays
		for _, row := range rows {
			if least, found := smallest(ch, row); found {
				samples = append(samples, sample{least, before[row.From]})
			} else {
				stored.Set(row.From, row.To, struct{}{})
			}
		}
	}
	c.sight(ctx, samples)
	for _, s := range samples {
		if s.seenAt != 0 && o.Now().Mono-s.seenAt < sightingLasts {
			seen[s.Slot] = s.seenAt
			stored.Set(s.Slot, s.Slot+1, struct{}{})
		}
	}
	return stored
}

// sight brings samples, which come oldest first, up to date as far as ctx allows. The stores let go in order, so the oldest
// that they have shown is read every time, and if that fails no earlier sighting counts.
func (c *channel) sight(ctx context.Context, samples []sample) {
	o := c.origin.options
	read := func(s *sample) {
		if o.Reader.AtStores(ctx, s.Decided) {
			s.seenAt = o.Now().Mono
		} else if ctx.Err() == nil {
			s.seenAt = 0
		}
	}
	if i := slices.IndexFunc(samples, func(s sample) bool { return s.seenAt != 0 }); i >= 0 {
		samples[i].seenAt = 0
		if read(&samples[i]); samples[i].seenAt == 0 {
			for i := range samples {
				samples[i].seenAt = 0
			}
		}
	}
	// If time runs out, the last window has come first, and the next round begins with what is left.
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Or(cmp.Compare(a.seenAt, b.seenAt), cmp.Compare(b.Slot, a.Slot)) })
	var reads errgroup.Group
	reads.SetLimit(samplesAtOnce)
	for i := range samples {
		if s := &samples[i]; ctx.Err() == nil && (s.seenAt == 0 || o.Now().Mono-s.seenAt >= resightAfter) {
			reads.Go(func() error {
				read(s)
				return nil
			})
		}
	}
	_ = reads.Wait() // none fails
}

// smallest returns a slot's smallest segment, unless it is a gap in every track.
func smallest(ch *config.Channel, row outcome.Row) (least segments.Decided, found bool) {
	for track, choice := range row.Tracks {
		if !choice.IsGap() && (!found || choice.Size < least.Choice.Size) {
			least, found = segments.Decided{Ref: segments.Ref{Channel: ch, Track: track, Slot: row.From}, Choice: choice}, true
		}
	}
	return least, found
}
