package archive

import (
	"cmp"
	"context"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/record"
	"lockstep/internal/media/timeline"
)

// watchReadable finds out whether the channel's recordings can be read, which the ownership record does not show. It looks only
// while other work fails. Such a failure proves nothing by itself: the cause may be a full disk, a store or another region.
func (d *channelWorker) watchReadable(ctx context.Context) {
	for timeline.Sleep(ctx, timeline.OnBeat(d.spanTime()/2, d.beat())) {
		d.mu.Lock()
		failing := cmp.Or(d.failure, d.obstacle, d.setback) != nil
		d.mu.Unlock()
		if !failing && !d.unreadable.Load() {
			continue
		}
		if err := d.readNewest(ctx); ctx.Err() == nil {
			d.grumble("a channel's recordings cannot be read, and do not count", err)
			d.unreadable.Store(err != nil)
		}
	}
}

// readNewest reads the channel's newest index, if it has one, and one of its segments. Harm to those objects is a repairer's matter.
func (d *channelWorker) readNewest(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	ch := d.asDecided(d.channel.Load())
	from, found, err := d.writer.Own.Last(ctx, object.Indexes(ch), object.MaxSlot)
	if !found {
		return err
	}
	x, err := d.writer.Own.IndexAt(ctx, ch, from)
	if err == nil {
		_, err = d.writer.Own.Sample(ctx, ch, x)
	}
	if reader.NeedsRewrite(err) {
		return nil
	}
	return err
}
