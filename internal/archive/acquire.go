package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/record"
	"lockstep/internal/archive/upgrade"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const (
	minClaimRetry = 250 * time.Millisecond
	maxClaimRetry = 15 * time.Second
)

// Run claims the region's archive and looks after it until ctx ends. When the ownership record is lost or the
// plan moves the archive, all that was known of it is dropped and it starts again. Failures
// are retried for ever and shown in Status.
func (a *Archive) Run(ctx context.Context) {
	var keeping sync.WaitGroup
	defer keeping.Wait()
	keeping.Go(func() { a.keepReach(ctx) })
	if a.control != nil {
		keeping.Go(func() { a.tell(ctx) })
	}
	var lost *session
	for retry := minClaimRetry; ctx.Err() == nil; retry = min(2*retry, maxClaimRetry) {
		t, err := a.acquire(ctx, lost)
		if ctx.Err() != nil {
			return
		}
		if a.noteTrouble(err); err == nil {
			a.log.Info("archive: claimed", "id", t.writer.Claim.ID, "region", t.region.Name)
			a.session.Store(t)
			err = t.run(ctx)
			a.session.Store(nil)
			if a.Forget(); ctx.Err() == nil {
				a.log.Warn("archive: starting afresh", "id", t.writer.Claim.ID, "cause", err)
			}
			lost, retry = t, minClaimRetry
		}
		if ctx.Err() == nil {
			a.live.Claimed(0)
		}
		select {
		case <-time.After(retry):
		case <-a.changed:
		case <-ctx.Done():
		}
	}
}

// acquire returns a session of the archive that the plan names now. lost is the one before, if any.
func (a *Archive) acquire(ctx context.Context, lost *session) (*session, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*record.StallTimeout) // to read, and to write
	defer cancel()
	cluster := a.config.Current()
	region, ok := regionOf(cluster, a.packager)
	if !ok {
		return nil, errors.New("this packager has left the plan")
	}
	store, err := a.open(region.Archive)
	if err != nil {
		return nil, err
	}
	owner := ownership.Owner{Cluster: a.creds.ClusterID(), Region: region.Name}
	c, err := ownership.Read(ctx, store)
	if errors.Is(err, blob.ErrNotFound) {
		unmounted := cmp.Or(a.checkMounts(region), a.checkNeighbours(ctx, 0))
		if unmounted != nil {
			if c, err = ownership.Read(ctx, store); err != nil { // a neighbour may have just claimed this very place
				return nil, unmounted
			}
		}
	}
	if errors.Is(err, blob.ErrNotFound) {
		c, err = a.stake(ctx, store, ownership.New(owner), region.Archive.Retention, lost != nil && lost.isAt(region))
	}
	if err != nil {
		return nil, err
	}
	if err := c.Check(owner, cluster); err != nil {
		return nil, err
	}
	marked, err := ownership.Takedowns(ctx, store) // the archive remembers them even if every node has lost its disk
	if err != nil {
		return nil, err
	}
	a.config.TakeDown(marked...)
	a.noteMounts(region.Archive)
	t := a.newSession(region, store, c)
	t.formerPlaces = a.notePlace(region.Archive)
	if err := t.lookAtFormer(ctx); err != nil {
		return nil, err
	}
	return t, nil
}

// stake claims a place that has no ownership record, and returns the ownership record that won.
// What lies in a place that was wiped under this packager is only what it has written since.
func (a *Archive) stake(ctx context.Context, store blob.Store, ours ownership.Claim, retention time.Duration, wiped bool) (ownership.Claim, error) {
	place := &reader.Reader{Reader: store}
	recorded, err := ownership.Inspect(ctx, place, a.config.Current().Channels, a.decided)
	if err != nil {
		return ownership.Claim{}, err
	}
	ours.Used = !wiped && slices.ContainsFunc(recorded, func(ch *config.Channel) bool { return hasOutlived(ctx, place, ch, retention) })
	if !ours.Used {
		ours.FirstRetention = retention
	}
	if err := ours.Stake(ctx, store); err != nil {
		return ours, err
	}
	return ownership.Read(ctx, store)
}

// hasOutlived reports whether a retention would at once delete recordings that none has touched so far.
func hasOutlived(ctx context.Context, place *reader.Reader, ch *config.Channel, retention time.Duration) bool {
	retention = cmp.Or(ch.ArchiveRetention, retention)
	if retention == 0 || time.Since(ch.Start(ch.First)) <= retention {
		return false
	}
	expiredBelow, err := upgrade.ExpiredBelow(ctx, place, ch)
	return err != nil || expiredBelow == ch.First
}

// decided returns the outcomes of as much of [from, to) as the stores, or else another region, can tell.
func (a *Archive) decided(ctx context.Context, ch *config.Channel, from, to timeline.Slot) []outcome.Row {
	if lowWatermark := max(from, a.live.LowWatermark(ch)); lowWatermark < to {
		if rows, ok := a.live.Rows(ch, lowWatermark, to); ok {
			return rows
		}
	}
	rows, _ := reader.First(ctx, a.otherRegions(), func(ctx context.Context, s *reader.Reader) ([]outcome.Row, error) {
		x, err := s.IndexFrom(ctx, ch, from)
		if err != nil {
			return nil, err
		}
		return x.Rows, nil
	}) // with no rows the caller has no proof, and tries again
	return rows
}
