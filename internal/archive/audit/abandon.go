package audit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lockstep/internal/archive/late"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/spans"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Missed returns the spans that a region owes and lacks, in part or in their late copies, among those that the stores have freed.
// It also returns the stores' low watermark.
func Missed(ctx context.Context, cluster *config.Cluster, region config.Region, creds Credentials, ch *config.Channel) (reconcile.Slots, timeline.Slot, error) {
	store, _, err := openClaimed(ctx, cluster, region, creds)
	if err != nil {
		return nil, 0, err
	}
	lowWatermark, silent := (&lowWatermarks{cluster: cluster, creds: creds}).of(ctx, ch)
	if lowWatermark <= ch.First {
		return nil, lowWatermark, silent
	}
	own, grid := &reader.Reader{Reader: store}, reconcile.Grid{Channel: ch, Span: cluster.ArchiveSpan}
	rules, err := readRules(ctx, cluster, creds, region.Name, reader.Alone(own), ch)
	if err != nil {
		return nil, 0, err
	}
	owed := rules.owed.Intersect(grid.Below(lowWatermark))
	missed, err := spans.Lacking(ctx, own, grid, owed)
	if err != nil {
		return nil, 0, err
	}
	lackingLate, _, err := late.Lacking(ctx, store, reader.Others(cluster, region.Name, "", creds), grid)
	return missed.Union(lackingLate.Intersect(owed)), lowWatermark, err
}

// Abandon returns the command that gives up what a region lacks of a channel before a time. That becomes the start of a span, and
// never goes past what the stores have freed. It fails if the region misses nothing of the span before.
func Abandon(ctx context.Context, cluster *config.Cluster, region config.Region, creds Credentials, ch *config.Channel, before time.Time) (*catalog.Abandon, error) {
	if before.After(time.Now()) {
		return nil, fmt.Errorf("%s is in the future", before.Format(time.RFC3339))
	}
	missed, lowWatermark, err := Missed(ctx, cluster, region, creds, ch)
	if err != nil {
		return nil, err
	}
	below := min(ch.SlotAt(before), lowWatermark)
	if below <= ch.First {
		return nil, errors.New("no store says that it has freed anything before that time")
	} else if below < ch.End {
		below = object.SpanStart(ch, cluster.ArchiveSpan, below)
	}
	if !missed.Overlaps(below-1, below) {
		return nil, fmt.Errorf("it misses nothing just before %s, and the stores have what follows %s; give the time at which the hole ends, "+
			"or if a segment is lost, run lockstep archive salvage", ch.Start(below).UTC().Format(time.RFC3339Nano), ch.Start(lowWatermark).UTC().Format(time.RFC3339Nano))
	}
	grid := reconcile.Grid{Channel: ch, Span: cluster.ArchiveSpan}
	return &catalog.Abandon{Region: region.Name, Channel: ch.Name, Missing: grid.Times(missed.Intersect(grid.Below(below)))}, nil
}
