package audit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/expire"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Abandon tells a region's packagers to stop missing a channel's slots before a time, and returns the slot that it
// took for that: the start of a span, and never past what the stores have freed. It deletes nothing. It fails, and
// does nothing, if the region misses nothing of the span before that slot.
func Abandon(ctx context.Context, cluster *config.Cluster, region config.Region, creds Credentials, ch *config.Channel, before time.Time) (timeline.Slot, error) {
	if before.After(time.Now()) {
		return 0, fmt.Errorf("%s is in the future", before.Format(time.RFC3339))
	}
	store, _, err := openClaimed(ctx, cluster, region, creds)
	if err != nil {
		return 0, err
	}
	lowWatermark, silent := (&lowWatermarks{cluster: cluster, creds: creds}).of(ctx, ch)
	below := min(ch.SlotAt(before), lowWatermark)
	if below <= ch.First {
		return 0, errors.Join(errors.New("no store says that it has freed anything before that time"), silent)
	} else if below < ch.End {
		below = object.SpanStart(ch, cluster.ArchiveSpan, below)
	}
	switch err := lookUp(ctx, &reader.Reader{Reader: store}, ch, below-1); {
	case err == nil || errors.Is(err, reader.ErrExpired) || below == ch.First:
		return 0, fmt.Errorf("it misses nothing just before %s, and the stores have what follows %s; give the time at which the hole ends, "+
			"or if a segment is lost, run lockstep archive salvage", ch.Start(below).UTC().Format(time.RFC3339), ch.Start(lowWatermark).UTC().Format(time.RFC3339))
	case !reader.IsHarm(err):
		return 0, err
	}
	return below, expire.Mark(ctx, store, ch, below)
}

// lookUp returns an error unless a reader has the index over a slot, and the track objects that it refers to.
func lookUp(ctx context.Context, s *reader.Reader, ch *config.Channel, slot timeline.Slot) error {
	x, err := s.IndexFrom(ctx, ch, slot)
	for track := 0; err == nil && !x.Blank() && track < x.Tracks(); track++ {
		_, err = blob.Read(ctx, s, object.TrackKey(ch, track, x.From, x.To), 0, 1)
	}
	return s.Explain(ctx, ch, slot, err)
}
