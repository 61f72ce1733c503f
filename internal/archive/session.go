package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/record"
	"lockstep/internal/archive/repair"
	"lockstep/internal/archive/schedule"
	"lockstep/internal/archive/spans"
	"lockstep/internal/archive/upgrade"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

const (
	tickEvery  = 500 * time.Millisecond
	sweepEvery = 5 * time.Minute

	// spansPerCheck is how many spans a packager records for each reading of the ownership record, at most.
	spansPerCheck = 4
	// claimedWithin is ample time for the catalog to hear of a new archive.
	claimedWithin = time.Hour
)

var errMoved = errors.New("the plan has moved the archive, or renamed its region")

// session is the time for which a packager has found one claim in one place, with no rollback. All that it knows about
// the archive's contents lives and dies with it.
type session struct {
	*Archive
	region   config.Region // as it was at the start
	writer   *record.Writer
	repairer repair.Repairer

	formerPlaces []config.Archive
	unownedLate  atomic.Pointer[sync.Map] // by channel, why the late copies of one that it does not own were not recorded

	began time.Duration // by timeline.Mono
	// used says that the archive may have a past of which the catalog knows nothing.
	used bool

	channelWorkers atomic.Pointer[map[string]*channelWorker]
	assignedUnder  atomic.Uint64 // the catalog's Serial when those were chosen
	assignedBy     atomic.Uint64 // the edition of the plan that they were chosen by
	archived       schedule.Schedule
	regained       sync.Map                         // each *catalog.Regain that the catalog has yet to take, by its text
	playedUnowed   sync.Map                         // the names that playback.Reader.Unowed has been told
	progress       atomic.Pointer[catalog.Progress] // as of the last check of the ownership record
	erased         atomic.Pointer[config.Takedowns] // those that are done; workers look for bytes that a backup brings back
	split          atomic.Pointer[error]            // what checkNeighbours last returned
	commonTerms    atomic.Pointer[termsIn]          // the last that were worked out for a channel with no rules of its own
	oldRecord      atomic.Pointer[upgrade.Record]   // see readOldRecord

	canaryAt time.Duration // when the canary was last renewed; it is vouch's own

	yieldingTurns atomic.Int32 // see yield.go

	keepsVersions atomic.Bool  // the bucket keeps what is deleted
	troubledAt    atomic.Int64 // timeline.Mono when a turn on a channel of its own last failed or was slow
}

func (a *Archive) newWriter(store blob.Store, c ownership.Claim, live record.Live) *record.Writer {
	return &record.Writer{
		Store: store, Own: &reader.Reader{Reader: store, Region: thisRegion}, Claim: c, Others: a.otherRegions,
		Span: a.span, Live: live, Pace: a.pace, Stats: &a.counts.written, Takedowns: a.config.Takedowns, HoldersBehind: a.HoldersBehind,
	}
}

func (a *Archive) newSession(region config.Region, store blob.Store, c ownership.Claim) *session {
	t := &session{Archive: a, region: region, began: timeline.Mono(), writer: a.newWriter(store, c, a.live)}
	t.repairer = repair.Repairer{Writer: t.writer, Repaired: &a.counts.repaired}
	t.used = c.Used || time.Since(time.Unix(c.Staked, 0)) > claimedWithin
	a.canary.Restart()
	t.progress.Store(new(catalog.Progress))
	t.split.Store(new(error))
	t.erased.Store(new(config.Takedowns))
	t.channelWorkers.Store(&map[string]*channelWorker{})
	return t
}

// isAt reports whether a region's archive is in the session's place.
func (t *session) isAt(region config.Region) bool {
	return samePlace(t.region.Archive, region.Archive)
}

// hasMoved reports whether a plan puts the archive elsewhere, or names its region otherwise.
func (t *session) hasMoved(cluster *config.Cluster) bool {
	region, _ := regionOf(cluster, t.packager)
	return region.Name != t.region.Name || !t.isAt(region)
}

// run returns why the session has ended, once all its work has stopped.
func (t *session) run(ctx context.Context) error {
	ctx, end := context.WithCancelCause(ctx)
	var running sync.WaitGroup
	running.Go(func() { end(t.vouch(ctx)) })
	running.Go(func() { t.watchNeighbours(ctx) })
	running.Go(func() { t.watchFormer(ctx) })
	running.Go(func() { t.heal(ctx) })
	running.Go(func() { t.sweep(ctx) })
	running.Go(func() { t.erase(ctx) })
	running.Go(func() { t.collectLate(ctx) })
	running.Go(func() { t.compareLate(ctx) })
	if t.control != nil {
		running.Go(func() { t.keepImage(ctx) })
		running.Go(func() { t.followArchived(ctx) })
		running.Go(func() { t.visitArchived(ctx) })
		running.Go(func() { t.followRegained(ctx) })
	}
	end(t.assign(ctx, &running))
	running.Wait()
	t.beginEra()
	return context.Cause(ctx)
}

// vouch tells the stores how far each channel is archived. It notes that first, and then reads the
// claim: if that is still the same, so is the place that the writes went to. It returns when it is not.
// The packager repeats a report until it is withdrawn, so none may outlast its channel worker or this call.
func (t *session) vouch(ctx context.Context) error {
	var (
		checkedAt  time.Duration
		checked    *config.Cluster
		told       = map[*channelWorker]bool{} // and whether all of its chain had been checked by then
		unreadable = map[*channelWorker]bool{} // those of which that was told instead
	)
	withdrawAllBut := func(held map[*channelWorker]channelReport) {
		for d := range told {
			if _, still := held[d]; !still {
				t.live.Archived(d.channel.Load(), wire.Archived{})
				delete(told, d)
			}
		}
	}
	defer withdrawAllBut(nil)
	defer t.tellUnreadable(unreadable, nil)
	for timeline.Sleep(ctx, tickEvery) {
		cluster, held, untold := t.config.Current(), map[*channelWorker]channelReport{}, false
		var lacking []*channelWorker
		for _, d := range *t.channelWorkers.Load() {
			if d.unreadable.Load() {
				lacking = append(lacking, d)
			} else if h, ok := d.holdings(); ok {
				whole, before := told[d]
				isNews := !before || !whole && h.upToDate
				held[d], untold = h, untold || isNews
			}
		}
		withdrawAllBut(held)
		t.tellUnreadable(unreadable, lacking)
		if cluster == checked && !untold && timeline.Mono()-checkedAt < t.checkEvery(cluster, len(held)) {
			continue
		}
		checkedAt, checked = timeline.Mono(), cluster
		progress := t.sumProgress()
		lost, err := t.checkClaim(ctx, cluster)
		if lost == nil && err == nil {
			lost, err = t.checkCanary(ctx, cluster, len(held), checkedAt)
		}
		if lost != nil || ctx.Err() != nil {
			return lost
		}
		if err == nil {
			err = cmp.Or(*t.split.Load(), t.readOldRecord(ctx))
		}
		t.noteTrouble(err)
		id := uint64(t.writer.Claim.ID)
		if err != nil {
			id, progress = 0, new(catalog.Progress)
		}
		t.progress.Store(progress)
		t.live.Claimed(id)
		for d, h := range held {
			t.live.Archived(d.channel.Load(), h.forStores(id))
			told[d] = h.upToDate
		}
	}
	return nil
}

// tellUnreadable says which channel workers cannot read their channels, and takes that back for the others in told, which it updates.
func (t *session) tellUnreadable(told map[*channelWorker]bool, channelWorkers []*channelWorker) {
	for d := range told {
		if !slices.Contains(channelWorkers, d) {
			t.live.Archived(d.channel.Load(), wire.Archived{})
			delete(told, d)
		}
	}
	for _, d := range channelWorkers {
		if !told[d] {
			t.live.Unreadable(d.channel.Load())
			told[d] = true
		}
	}
}

// checkEvery spreads the cost of reading the ownership record over the channels that wait for it.
func (t *session) checkEvery(cluster *config.Cluster, channels int) time.Duration {
	span := t.shortestSpan(cluster)
	return min(span, max(spansPerCheck*span/time.Duration(max(channels, 1)), 2*tickEvery))
}

func (a *Archive) shortestSpan(cluster *config.Cluster) time.Duration {
	span := time.Minute
	for _, ch := range cluster.ShareOf(a.packager).Channels {
		span = min(span, ch.Segment.Times(ch.Slots(a.span)))
	}
	return span
}

// checkClaim returns lost if the place no longer has the session's claim, and err if that is not known.
func (t *session) checkClaim(ctx context.Context, cluster *config.Cluster) (lost, err error) {
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	if t.hasMoved(cluster) {
		return errMoved, nil
	}
	owner := ownership.Owner{Cluster: t.writer.Claim.Cluster, Region: t.region.Name}
	found, err := ownership.Read(ctx, t.writer.Store)
	switch {
	case reader.IsHarm(err):
		return fmt.Errorf("its claim has gone, as when a disk is wiped or unmounted: %w", err), nil
	case err != nil:
		return nil, err
	case found.ID != t.writer.Claim.ID:
		return fmt.Errorf("archive %s has taken its place", found.ID), nil
	}
	if lost = found.Check(owner, cluster); lost == nil && found.Owner != owner && t.confirmed() {
		found.Owner = owner // the region has a new name
		err = found.Impose(ctx, t.writer.Store)
	}
	return lost, err
}

// heal repairs, one at a time, what viewers' reads have found.
func (t *session) heal(ctx context.Context) {
	var last repair.Harm
	for {
		select {
		case harm := <-t.harms:
			if harm == last && len(t.harms) > 0 {
				continue // viewers of one span report it many times
			}
			last = harm
			if err := t.healOne(ctx, harm); err != nil && ctx.Err() == nil {
				t.complain("an object is missing or damaged, and cannot be mended", fmt.Errorf("%s: %w", harm.Channel.Name, err))
			}
		case <-ctx.Done():
			return
		}
	}
}

// healOne passes over what only other regions are to keep.
func (t *session) healOne(ctx context.Context, harm repair.Harm) error {
	repairer := t.repairer
	if t.config.Current().Channel(harm.Channel.Name) == nil {
		repairer = t.withoutStores()
	} else {
		harm.Channel = t.asDecided(harm.Channel)
	}
	name, grid := harm.Channel.Name, t.grid(harm.Channel)
	terms := t.viewersCatalog(name).Terms(name)
	if d := (*t.channelWorkers.Load())[name]; d != nil {
		terms = d.Terms(name)
	}
	duty, _ := terms.Of(t.region.Name)
	if harm.Init == nil && !grid.Touching(duty.Wanted).Overlaps(harm.Slot, harm.Slot+1) {
		return nil
	}
	err := repairer.Heal(ctx, harm)
	if errors.Is(err, repair.ErrNoIndex) {
		_, err = (&spans.Archive{Repairer: repairer}).Ensure(ctx, grid, harm.Slot)
	}
	return err
}

func (t *session) sweep(ctx context.Context) {
	for again := true; again; again = timeline.Sleep(ctx, sweepEvery) {
		sweeping, cancel := context.WithTimeout(ctx, record.StallTimeout)
		err := t.writer.Store.Sweep(sweeping)
		cancel()
		keepsVersions := errors.Is(err, blob.ErrKeepsVersions)
		t.keepsVersions.Store(keepsVersions)
		hasFailed := err != nil && !keepsVersions && ctx.Err() == nil
		if t.freesNothing() || hasFailed {
			t.complain("space is not being freed", err)
		}
	}
}

func (a *Archive) grid(ch *config.Channel) reconcile.Grid {
	return reconcile.Grid{Channel: ch, Span: a.span}
}

// asDecided returns a channel with the end that was decided, whatever this node's file says.
func (a *Archive) asDecided(ch *config.Channel) *config.Channel { return ch.EndingAt(a.live.End(ch)) }
