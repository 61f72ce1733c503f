package audit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/expire"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/shelf"
	"lockstep/internal/cluster/config"
	"lockstep/internal/media/timeline"
)

// Abandon tells a region's packagers to stop missing a channel's slots before a time, which a store must have
// freed. It deletes nothing. The time is rounded down to a span's start. It reports false, and does nothing, if
// the region misses nothing of the span before that.
func Abandon(ctx context.Context, cluster *config.Cluster, region config.Region, creds Credentials, ch *config.Channel, before time.Time) (bool, error) {
	if before.After(time.Now()) {
		return false, fmt.Errorf("%s is in the future", before.Format(time.RFC3339))
	}
	store, _, err := openClaimed(ctx, cluster, region, creds)
	if err != nil {
		return false, err
	}
	below := min(object.SpanStart(ch, cluster.ArchiveSpan, ch.SlotAt(before)), ch.End)
	if ch.SlotAt(before) >= ch.End {
		below = ch.End
	}
	if below <= ch.First {
		return false, nil
	}
	if err := lookUp(ctx, &shelf.Shelf{Reader: store}, ch, below-1); err == nil || errors.Is(err, shelf.ErrExpired) {
		return false, nil
	} else if !shelf.IsHarm(err) {
		return false, err
	}
	if floor, silent := (&floors{cluster: cluster, creds: creds}).of(ctx, ch); floor < below {
		return false, errors.Join(fmt.Errorf("the stores may still have the slots from %s on, so give that time or an earlier one; "+
			"if a segment is lost after it, run lockstep archive salvage", ch.Start(floor).Add(time.Second-1).UTC().Format(time.RFC3339)), silent)
	}
	return true, expire.Mark(ctx, store, ch, below)
}

// lookUp returns an error unless a shelf has the index over a slot, and the track objects that it refers to.
func lookUp(ctx context.Context, s *shelf.Shelf, ch *config.Channel, slot timeline.Slot) error {
	x, err := s.IndexFrom(ctx, ch, slot)
	for track := 0; err == nil && !x.Blank() && track < x.Tracks(); track++ {
		_, err = blob.Read(ctx, s, object.TrackKey(ch, track, x.From, x.To), 0, 1)
	}
	return s.Explain(ctx, ch, slot, err)
}
