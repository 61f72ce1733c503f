package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/expire"
	"lockstep/internal/archive/late"
	"lockstep/internal/archive/object"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

const (
	// lateChannelsAtOnce is how many channels take late copies from the stores at a time.
	lateChannelsAtOnce = 8
	// A channel's late copies are compared with the other regions' when this packager takes it on, and then after so many spans.
	spansPerLateComparison = 30
)

// collectLate asks each store which channels have late copies for this archive, and records those. When there are none,
// which is nearly always, that costs one small request to a store and nothing for a channel.
func (t *session) collectLate(ctx context.Context) {
	for sleep(ctx, late.AskEvery) {
		due := t.storesWithLate(ctx)
		var channels errgroup.Group
		channels.SetLimit(lateChannelsAtOnce)
		for name, stores := range due {
			if d := (*t.channelWorkers.Load())[name]; d != nil {
				channels.Go(func() error { return d.collectLate(ctx, stores) })
			}
		}
		if err := channels.Wait(); err != nil && ctx.Err() == nil {
			t.complain("a late copy was not recorded, and is retried", err)
		}
	}
}

// storesWithLate returns them by channel. A store that is down, or whose release has no late copies, is passed over.
func (t *session) storesWithLate(ctx context.Context) map[string][]late.Store {
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
		due    = map[string][]late.Store{}
	)
	for _, store := range t.config.Current().ShareOf(t.packager).Stores {
		asking.Go(func() {
			client := late.Client{HTTP: t.creds.Client(store.Name), Address: store.Address}
			names, _ := client.Channels(ctx, uint64(t.writer.Claim.ID))
			mu.Lock()
			defer mu.Unlock()
			for _, name := range names {
				due[name] = append(due[name], client)
			}
		})
	}
	asking.Wait()
	return due
}

func (d *channelWorker) collectLate(ctx context.Context, stores []late.Store) (err error) {
	d.turn(ctx, d.repairing, func(ch *config.Channel) {
		report := wire.LateReport{Archive: uint64(d.writer.Claim.ID), Fingerprint: ch.Fingerprint(), Keeps: d.vouchesFor}
		err = d.lateRecorder(ch).Collect(ctx, stores, report)
	})
	return err
}

// compareLate copies the late copies that only other regions have, one channel at a time.
func (t *session) compareLate(ctx context.Context) {
	next := map[*channelWorker]time.Duration{}
	for sleep(ctx, late.AskEvery) {
		workers := *t.channelWorkers.Load()
		maps.DeleteFunc(next, func(d *channelWorker, _ time.Duration) bool { return workers[d.channel.Load().Name] != d })
		for _, name := range slices.Sorted(maps.Keys(workers)) {
			d := workers[name]
			if timeline.Mono() < next[d] || t.retention.Load() == nil {
				continue
			}
			var err error
			d.turn(ctx, d.repairing, func(ch *config.Channel) { err = d.lateRecorder(ch).CopyMissing(ctx) })
			next[d] = timeline.Mono() + spansPerLateComparison*d.spanTime()
			if err != nil && ctx.Err() == nil {
				next[d] = timeline.Mono() + d.spanTime()
				t.complain("a late copy was not copied from another region, and is retried", err)
			}
		}
	}
}

func (d *channelWorker) lateRecorder(ch *config.Channel) late.Recorder {
	cutoff, held := d.cutoff(ch)
	cutoff = min(cutoff, d.before(ch, d.vouchesFor))
	return late.Recorder{
		Archive: d.writer.Store, Others: d.otherRegions(), Channel: ch,
		Wants: func(n timeline.Slot) bool {
			return (n >= cutoff || held.At(n) != nil) && !d.config.Takedowns().Touch(ch, n, n+1)
		},
		Vouch: func(ctx context.Context) error {
			lost, err := d.checkClaim(ctx, d.config.Current())
			return errors.Join(lost, err)
		},
	}
}

// expireLate deletes the late copies below a cutoff that are not held. It needs the same leave as expire.Below.
func (d *channelWorker) expireLate(ctx context.Context, ch *config.Channel, cutoff timeline.Slot, held object.Held, file *config.Cluster) error {
	leave := func() error {
		if !d.config.Reconfirm(ctx, file) {
			return expire.ErrNoLeave
		}
		return nil
	}
	for from, to := held.Hole(ch.First, cutoff); from < to; from, to = held.Hole(to, cutoff) {
		deleted, err := late.Delete(ctx, d.writer.Store, ch, from, to, leave)
		if deleted > 0 {
			d.log.Info("archive: deleted late copies", "channel", ch.Name, "before", ch.Start(to).UTC(), "objects", deleted)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// eraseLate deletes the late copies of a takedown.
func (t *session) eraseLate(ctx context.Context, ch *config.Channel, takedown config.Takedown) error {
	from, to := takedown.Slots(ch)
	deleted, err := late.Delete(ctx, t.writer.Store, ch, from, to, nil)
	if deleted > 0 {
		t.log.Info("archive: erased late copies that were taken down", "channel", ch.Name, "from", ch.Start(from).UTC(), "to", ch.Start(to).UTC(), "objects", deleted)
	}
	if err != nil {
		return fmt.Errorf("its late copies: %w", err)
	}
	return nil
}
