package archive

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/worker"
	"lockstep/internal/control/catalog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

const (
	// tellEvery is the longest between two reports of progress to the log's leader.
	tellEvery = 10 * time.Second
	// imageEvery is the longest that a change waits to reach a region's copy of the log's state. Nodes' shares have what is newer,
	// but for the history and the channels that have ended.
	imageEvery = 10 * time.Minute
	// imageRest is how many times as long as a copy took the next one waits, so that a small plan is copied within seconds.
	// The quicker of the last two counts, since one may have waited for a member that was starting or hung.
	imageRest = 100
	// imageKeepers is how many of a region's packagers stand in line to make that copy.
	imageKeepers = 4
)

// Log is the control log, as a packager's archive uses it. controlnode.Node describes the methods.
type Log interface {
	Catalog() *catalog.State
	CatalogOf(channel string) *catalog.State
	Sync(ctx context.Context) error
	Tell(ctx context.Context, p catalog.Progress)
	ArchivedChannels(ctx context.Context, since catalog.Cursor) (catalog.ArchivedChannels, error)
	Find(ctx context.Context, channel string) (*config.Channel, *catalog.State, error)
	KeepImage(ctx context.Context, archive blob.Store, last chain.Position) (chain.Position, error)
}

// NoteDecided says that a slot which ends at this time has been decided, on any channel.
func (a *Archive) NoteDecided(end time.Time) { raise(&a.newest, end) }

// NoteAired says that such a slot has media, so that a source has borne its time out.
func (a *Archive) NoteAired(end time.Time) { raise(&a.aired, end) }

func raise(latest *atomic.Int64, to time.Time) {
	for known := latest.Load(); to.UnixMilli() > known && !latest.CompareAndSwap(known, to.UnixMilli()); {
		known = latest.Load()
	}
}

// catalog returns the one in the packager's share, which is empty if there is none.
func (a *Archive) catalog() *catalog.State {
	if a.control == nil {
		return new(catalog.State)
	}
	return a.control.Catalog()
}

// viewersCatalog returns one with a channel's rules, or else an empty one. It may be too old to delete by.
func (a *Archive) viewersCatalog(channel string) *catalog.State {
	own := a.catalog()
	if !own.Known() {
		return own
	}
	rules := a.control.CatalogOf(channel)
	if rules == nil && a.CatalogOf != nil {
		rules = a.CatalogOf(channel)
	}
	if rules == nil {
		return new(catalog.State)
	}
	return rules
}

// tell gives the log's leader this packager's progress. It does so with no archive too, since the time moves every region's expiry.
func (a *Archive) tell(ctx context.Context) {
	var (
		told   catalog.Progress
		toldAt time.Duration
	)
	for timeline.Sleep(ctx, tickEvery) {
		var p catalog.Progress
		if t := a.session.Load(); t != nil {
			p = *t.progress.Load()
			p.Regained = t.nextRegained()
		}
		region, _ := regionOf(a.config.Current(), a.packager)
		p.Region, p.Packager, p.Newest = cmp.Or(p.Region, region.Name), a.packager, catalog.Time(a.newest.Load())
		p.Aired = catalog.Time(a.aired.Load())
		isNews := p.Archive != told.Archive || p.CaughtUp != told.CaughtUp || p.Regained != nil
		if isNews || timeline.Mono()-toldAt >= min(tellEvery, a.catalog().AdvanceEvery()) {
			told, toldAt = p, timeline.Mono()
			a.control.Tell(ctx, p)
		}
	}
}

// sumProgress returns what the session can say of all its channels. It holds only if the archive is then found to be the same.
func (t *session) sumProgress() *catalog.Progress {
	serial := min(t.assignedUnder.Load(), t.archived.CaughtUp()) // first, so that it speaks for no channel that is added meanwhile
	edition := t.assignedBy.Load()
	var workers []*worker.Worker
	unfinished := catalog.Never
	for _, d := range *t.channelWorkers.Load() {
		workers = append(workers, d.worker)
		if widened, lacks := d.lacksLate(); lacks {
			serial = min(serial, widened-1)
		}
		// A channel is archived once the reach has passed its planned end, and the stores may end it later than that.
		if planned := d.channel.Load(); d.worker.Status().Reached != catalog.Never {
			unfinished = min(unfinished, catalog.StartOf(planned, planned.End)-1)
		}
	}
	p := worker.Sum(catalog.Progress{Region: t.region.Name, Archive: uint64(t.writer.Claim.ID), Used: t.used, Edition: edition}, serial, workers)
	p.Reached = min(p.Reached, unfinished)
	return &p
}

// keepImage has one packager of the region keep a copy of the log's state in the archive, for a recovery.
func (t *session) keepImage(ctx context.Context) {
	var kept chain.Position
	var tookBefore time.Duration
	for pause := tickEvery; timeline.Sleep(ctx, pause); {
		pause = maxBackoff
		region, _ := regionOf(t.config.Current(), t.packager)
		if t.trouble.Load() != nil || !t.keepsImage(ctx, region) {
			continue
		}
		began := timeline.Mono()
		position, err := t.control.KeepImage(ctx, t.writer.Store, kept)
		if err != nil && ctx.Err() == nil {
			pause = imageEvery / 10
			t.complain("the plan cannot be copied to it", err)
		} else if position != kept {
			took := timeline.Mono() - began
			pause = min(max(imageRest*min(took, tookBefore), pause), imageEvery)
			kept, tookBefore = position, took
		}
	}
}
