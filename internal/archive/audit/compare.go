package audit

import (
	"context"
	"fmt"
	"time"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// lagSpans is how far one region may trail another in the ordinary course of recording.
const lagSpans = 3

// overdueBelow returns the slot below which ordinary lag explains nothing. A late source is recorded that much later.
func overdueBelow(ch *config.Channel, span int64) timeline.Slot {
	now := time.Now()
	return min(ch.SlotAt(now), ch.Present(now)) - ch.Slots(lagSpans*span)
}

// dueEnd returns how far the other regions and the stores show that this one should have recorded by now. A region
// that does not answer is noted, and not asked again.
func (a *audit) dueEnd(ctx context.Context) (due timeline.Slot) {
	newest, silent := reader.Each(ctx, a.others, func(ctx context.Context, s *reader.Reader) (*object.Index, error) {
		x, err := s.Newest(ctx, a.ch)
		if reader.IsHarm(err) {
			return nil, nil
		}
		return x, err
	})
	if silent != nil {
		a.Uncompared = silent.Error()
	}
	a.peers = a.others.Only(func(region string) bool { _, answered := newest[region]; return answered })
	limit := overdueBelow(a.ch, a.cluster.ArchiveSpan)
	lowWatermark, _ := a.lowWatermarks.of(ctx, a.ch) // an archive can be verified while the cluster is down
	due = min(lowWatermark, object.SpanStart(a.ch, a.cluster.ArchiveSpan, max(limit, a.ch.First)))
	for _, x := range newest {
		if x != nil && x.To <= limit {
			due = max(due, x.To)
		} else if x != nil {
			due = max(due, min(x.From, limit))
		}
	}
	return due
}

// compare notes each region that holds other outcomes than an index does.
func (a *audit) compare(ctx context.Context, key string, x *object.Index) {
	theirs, silent := a.peers.Indexes(ctx, a.ch, x.From)
	if silent != nil {
		a.Uncompared = silent.Error()
	}
	for region, other := range theirs {
		if _, slot, differ := x.Compare(other.Rows); differ {
			a.Findings = append(a.Findings, Finding{
				Key: key, Problem: fmt.Sprintf("region %s has other bytes for slot %d", region, slot),
				Obstacle: "move away the index and track objects that are wrong, and they are copied again",
			})
		}
	}
}
