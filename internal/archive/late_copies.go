package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/late"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/worker"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

const (
	// lateChannelsAtOnce is how many channels take late copies from the stores at a time.
	lateChannelsAtOnce = 8
	// A channel's late copies are compared with the other regions' when this packager takes it on, whenever the region comes
	// to want more of it, and otherwise after so many spans.
	spansPerLateComparison = 30
	// maxAgreedLate is how many late copies a packager remembers to be the same in every region.
	maxAgreedLate = 1 << 16
)

// collectLate asks each store which channels have late copies for this archive, and records those. When there are none,
// which is nearly always, that costs one small request to a store and nothing for a channel.
func (t *session) collectLate(ctx context.Context) {
	for sleep(ctx, late.AskEvery) {
		due := t.storesWithLate(ctx)
		var channels errgroup.Group
		channels.SetLimit(lateChannelsAtOnce)
		for name, d := range *t.channelWorkers.Load() {
			if len(due[name]) == 0 {
				d.noteLate(nil)
				continue
			}
			channels.Go(func() error { return d.collectLate(ctx, due[name]) })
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
		duty, known := d.Terms(ch.Name).Of(d.region.Name)
		if !known {
			return
		}
		report := wire.LateReport{Archive: uint64(d.writer.Claim.ID), Fingerprint: ch.Fingerprint()}
		if duty.Keeps != catalog.Forever {
			report.Keeps = duty.Keeps
		}
		err = d.lateRecorder(ch, duty).Collect(ctx, stores, report)
	})
	d.noteLate(err)
	return err
}

func (d *channelWorker) noteLate(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lateFailure = err
}

// compareLate reconciles the late copies, one channel at a time.
func (t *session) compareLate(ctx context.Context) {
	type comparison struct {
		serial uint64        // of its terms
		until  time.Duration // when the next is due
	}
	last := map[*channelWorker]comparison{}
	for sleep(ctx, late.AskEvery) {
		workers := *t.channelWorkers.Load()
		maps.DeleteFunc(last, func(d *channelWorker, _ comparison) bool { return workers[d.channel.Load().Name] != d })
		for _, name := range slices.Sorted(maps.Keys(workers)) {
			d := workers[name]
			terms := d.Terms(name)
			duty, known := terms.Of(t.region.Name)
			if !known || timeline.Mono() < last[d].until && duty.Widened <= last[d].serial {
				continue
			}
			lost, silent, err := t.reconcileLate(ctx, d.asDecided(d.channel.Load()), d)
			d.mu.Lock()
			d.lostLate = lost
			d.mu.Unlock()
			last[d] = comparison{terms.Serial, timeline.Mono() + d.spanTime()}
			if err == nil && silent == nil {
				last[d] = comparison{terms.Serial, timeline.Mono() + spansPerLateComparison*d.spanTime()}
				d.lateCaughtUp.Store(terms.Serial)
			} else if err != nil && ctx.Err() == nil {
				t.complain("a late copy was not copied from another region, and is retried", err)
			}
		}
	}
}

// lacksLate reports whether the region has come to want more of the channel, and may yet lack late copies of that.
// It also returns the Serial of the change.
func (d *channelWorker) lacksLate() (widened uint64, lacks bool) {
	duty, _ := d.Terms(d.channel.Load().Name).Of(d.region.Name)
	return duty.Widened, duty.Widened > max(d.lateCaughtUp.Load(), d.catalog().Regions[d.region.Name].CaughtUp)
}

// reconcileLate does what the catalog says about each late copy that any region has or indexes. It returns the slots of those that
// are wanted and nowhere, and which region did not answer. One that fails does not stop the rest.
func (t *session) reconcileLate(ctx context.Context, ch *config.Channel, log worker.Log) (nowhere reconcile.Slots, silent, failed error) {
	compare := func(e late.Entry) (reconcile.LateWork, late.Recorder) {
		s := reconcile.Situation{Grid: t.grid(ch), Terms: log.Terms(ch.Name), Region: t.region.Name, Archive: uint64(t.writer.Claim.ID), Takedowns: t.config.Takedowns()}
		duty, _ := s.Terms.Of(s.Region)
		return reconcile.CompareLate(s, e.Slot, e.Present, e.Indexed), t.lateRecorder(ch, duty)
	}
	silent, err := late.Survey(ctx, t.writer.Store, t.otherRegions(), ch, func(e late.Entry) (err error) {
		work, recorder := compare(e)
		if work == reconcile.DeleteLate {
			if t.trouble.Load() != nil || log.Sync(ctx) != nil {
				return ctx.Err() // it is left for the next comparison
			}
			work, recorder = compare(e)
		}
		switch work {
		case reconcile.CopyLate:
			withinBudget(ctx, t.repairing, ch, func() { err = recorder.Copy(ctx, e.Name) })
		case reconcile.IndexLate:
			err = recorder.Index(ctx, e.Name)
		case reconcile.EraseLate, reconcile.DeleteLate:
			err = late.Remove(ctx, t.writer.Store, ch, e.Name)
		default:
			err = t.alignLate(ctx, recorder, e)
		}
		if reader.Lacking(err) {
			nowhere = nowhere.Union(reconcile.Range(e.Slot, e.Slot+1))
		} else {
			failed = cmp.Or(failed, err)
		}
		return ctx.Err()
	})
	return nowhere, silent, cmp.Or(err, failed)
}

// alignLate compares a late copy with the other regions' until they have been seen to agree.
func (t *session) alignLate(ctx context.Context, recorder late.Recorder, e late.Entry) error {
	key := e.Key(recorder.Channel)
	if !e.Present || t.agreedLate.Contains(key) {
		return nil
	}
	agreed, err := recorder.Align(ctx, e.Name)
	if agreed {
		t.agreedLate.Add(key, struct{}{})
	}
	return err
}

func describeLateLoss(lost reconcile.Slots) error {
	if len(lost) == 0 {
		return nil
	}
	return fmt.Errorf("late copies of slots %d to %d are in no region; restore them, or run lockstep archive abandon", lost[0], lost[1])
}

func (t *session) lateRecorder(ch *config.Channel, duty catalog.Duty) late.Recorder {
	wanted := t.grid(ch).Touching(duty.Wanted)
	return late.Recorder{
		Archive: t.writer.Store, Others: t.otherRegions(), Channel: ch,
		Wants: func(n timeline.Slot) bool { return wanted.Overlaps(n, n+1) && !t.config.Takedowns().Touch(ch, n, n+1) },
		Vouch: func(ctx context.Context) error {
			lost, err := t.checkClaim(ctx, t.config.Current())
			return errors.Join(lost, err)
		},
	}
}

// eraseLate deletes the late copies of a takedown.
func (t *session) eraseLate(ctx context.Context, ch *config.Channel, takedown config.Takedown) error {
	from, to := takedown.Slots(ch)
	deleted, err := late.Delete(ctx, t.writer.Store, ch, from, to)
	if deleted > 0 {
		t.log.Info("archive: erased late copies that were taken down", "channel", ch.Name, "from", ch.Start(from).UTC(), "to", ch.Start(to).UTC(), "objects", deleted)
	}
	if err != nil {
		return fmt.Errorf("its late copies: %w", err)
	}
	return nil
}
