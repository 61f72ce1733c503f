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
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

const (
	// lateChannelsAtOnce is how many channels take late copies from the stores at a time.
	lateChannelsAtOnce = 8
	// A channel's late copies are compared with the other regions' when this packager takes it on, whenever the region comes
	// to want more of it or a former place is found, and otherwise after so many spans.
	spansPerLateComparison = 30
	// askersPerStore is how many of a region's packagers ask a store for the late copies that no owner asks it for.
	askersPerStore = 2
)

// collectLate asks each store which channels have late copies for this archive, and records those. When there are none,
// which is nearly always, that costs one small request to a store and nothing for a channel.
func (t *session) collectLate(ctx context.Context) {
	for timeline.Sleep(ctx, late.AskEvery) {
		owned, unowned := t.storesWithLate(ctx)
		var channels errgroup.Group
		channels.SetLimit(lateChannelsAtOnce)
		for name, d := range *t.channelWorkers.Load() {
			if len(owned[name]) == 0 {
				d.noteLate(nil)
				continue
			}
			channels.Go(func() error { return d.collectLate(ctx, owned[name]) })
		}
		var failures sync.Map
		for name, stores := range unowned {
			channels.Go(func() error {
				err := t.collectUnowned(ctx, name, stores)
				if err != nil {
					failures.Store(name, err)
				}
				return err
			})
		}
		if err := channels.Wait(); err != nil && ctx.Err() == nil {
			t.complain("a late copy was not recorded, and is retried", err)
		}
		t.unownedLate.Store(&failures)
	}
}

// storesWithLate returns them by channel: for the channels that this packager owns, and for those that it is to look up.
// A store that is down is passed over. Until the version gate opens, late copies wait in the stores.
func (t *session) storesWithLate(ctx context.Context) (owned, unowned map[string][]late.Store) {
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
	)
	cluster, workers := t.config.Current(), *t.channelWorkers.Load()
	if !cluster.Gate.Writes(outcome.Recorded) {
		return nil, nil
	}
	owned, unowned = map[string][]late.Store{}, map[string][]late.Store{}
	voters := cluster.ShareOf(t.packager).Stores
	for _, store := range cluster.Stores() {
		isAsker := isAskerOf(cluster, t.packager, store.Name)
		if !isAsker && !slices.ContainsFunc(voters, func(s config.Store) bool { return s.Name == store.Name }) {
			continue
		}
		asking.Go(func() {
			client := late.Client{HTTP: t.creds.Client(store.Name), Address: store.Address}
			due, _ := client.Channels(ctx, uint64(t.writer.Claim.ID))
			mu.Lock()
			defer mu.Unlock()
			for _, ch := range due {
				if workers[ch.Name] != nil {
					owned[ch.Name] = append(owned[ch.Name], client)
				} else if ch.Unasked && isAsker {
					unowned[ch.Name] = append(unowned[ch.Name], client)
				}
			}
		})
	}
	asking.Wait()
	return owned, unowned
}

// isAskerOf reports whether a packager is among those of its region that ask a store whatever its channels.
func isAskerOf(cluster *config.Cluster, packager, store string) bool {
	region, _ := regionOf(cluster, packager)
	for i := range min(askersPerStore, len(region.Packagers)) {
		if region.Packagers[(int(config.NameID(store)>>33)+i)%len(region.Packagers)].Name == packager {
			return true
		}
	}
	return false
}

func (d *channelWorker) collectLate(ctx context.Context, stores []late.Store) error {
	ch := d.asDecided(d.channel.Load())
	err := d.collectFrom(ctx, stores, ch, d.Terms(ch.Name))
	d.noteLate(err)
	return err
}

// collectUnowned records the late copies of a channel that is archived, or that has left the stores which have them.
func (t *session) collectUnowned(ctx context.Context, name string, stores []late.Store) error {
	ch, rules, err := t.findArchived(ctx, name)
	if errors.Is(err, errLeftThePlan) {
		var failed error
		for _, store := range stores {
			_, err := store.Report(ctx, name, wire.LateReport{Archive: uint64(t.writer.Claim.ID)})
			failed = cmp.Or(failed, err)
		}
		return failed
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return t.collectFrom(ctx, stores, ch, rules.Terms(name))
}

func (t *session) collectFrom(ctx context.Context, stores []late.Store, ch *config.Channel, terms catalog.Terms) (failed error) {
	duty, known := terms.Of(t.region.Name)
	if !known {
		return nil
	}
	withinBudget(ctx, t.repairing, ch, func() {
		for _, store := range stores {
			failed = cmp.Or(t.lateRecorder(ch, duty).Collect(ctx, store, uint64(t.writer.Claim.ID)), failed)
		}
	})
	return failed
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
		places int           // how many former ones it went over
		until  time.Duration // when the next is due
	}
	last := map[*channelWorker]comparison{}
	for timeline.Sleep(ctx, late.AskEvery) {
		workers := *t.channelWorkers.Load()
		maps.DeleteFunc(last, func(d *channelWorker, _ comparison) bool { return workers[d.channel.Load().Name] != d })
		for _, name := range slices.Sorted(maps.Keys(workers)) {
			d := workers[name]
			terms := d.Terms(name)
			duty, known := terms.Of(t.region.Name)
			places := len(*t.former.Load())
			isDue := timeline.Mono() >= last[d].until || duty.Widened > last[d].serial || places > last[d].places
			if !known || !isDue {
				continue
			}
			lost, silent, err := t.reconcileLate(ctx, d.asDecided(d.channel.Load()), d)
			d.mu.Lock()
			d.lostLate = lost
			d.mu.Unlock()
			last[d] = comparison{terms.Serial, places, timeline.Mono() + d.spanTime()}
			if err == nil && silent == nil {
				last[d] = comparison{terms.Serial, places, timeline.Mono() + spansPerLateComparison*d.spanTime()}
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
		Wants:       func(n timeline.Slot) bool { return wanted.Has(n) && !ch.Deleted },
		IsTakenDown: func(n timeline.Slot) bool { return t.config.Takedowns().Touch(ch, n, n+1) },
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
