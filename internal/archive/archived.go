package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/repair"
	"lockstep/internal/archive/schedule"
	"lockstep/internal/archive/spans"
	"lockstep/internal/archive/worker"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/segments"
	"lockstep/internal/plan/config"
)

// This file looks after archived channels. They are in no share and no store, and each gets a worker only for a visit.

const (
	// followArchivedEvery is how often a packager asks a member what has changed among them, and their first owners whether they are well.
	followArchivedEvery = 5 * time.Second
	// A round of visits starts so often. It has one that only looks for losses, and no more in all than visitsPerRound.
	roundEvery     = 2 * time.Second
	visitsPerRound = 32
	visitsAtOnce   = 4
	// visitFor is how long one channel may keep the next round waiting.
	visitFor = time.Minute
)

var errLeftThePlan = errors.New("the channel has left the plan")

// followArchived keeps the schedule's list of channels, and says whose it is to look after.
func (t *session) followArchived(ctx context.Context) {
	var cursor catalog.Cursor
	misses := map[string]int{}
	t.archived.ActFor(map[string]bool{t.packager: true})
	for again := true; again; again = timeline.Sleep(ctx, followArchivedEvery) {
		changes, err := t.control.ArchivedChannels(ctx, cursor)
		if err != nil {
			continue // the node's status says that it does not hear the log
		}
		cursor = changes.Cursor
		t.archived.Follow(changes)

		actsFor := map[string]bool{t.packager: true}
		for _, name := range t.archived.FirstOwners() {
			misses[name]++
			if name == t.packager || t.isWell(ctx, name) {
				delete(misses, name)
			} else if misses[name] >= missesForDead {
				actsFor[name] = true
			}
		}
		t.archived.ActFor(actsFor)
	}
}

func (t *session) isWell(ctx context.Context, packager string) bool {
	p := t.config.Current().Packager(packager)
	if p == nil {
		return false
	}
	answer, err := t.askStuck(ctx, *p, minAskEvery)
	return err == nil && !answer.All
}

// visitArchived makes the visits that are due. A channel's record comes from a member, so there are none without a quorum.
func (t *session) visitArchived(ctx context.Context) {
	withTakedowns := map[string]*spans.Archive{} // these know when each was last gone over
	for timeline.Sleep(ctx, roundEvery) {
		if !t.confirmed() || t.trouble.Load() != nil {
			continue
		}
		due := t.archived.Due(t.catalog(), t.region.Name, timeline.Mono())
		var visits errgroup.Group
		visits.SetLimit(visitsAtOnce)
		for _, name := range due[:min(len(due), visitsPerRound)] {
			archive := cmp.Or(withTakedowns[name], &spans.Archive{Repairer: t.withoutStores()})
			if len(t.erased.Load().Of(name)) > 0 {
				withTakedowns[name] = archive
			}
			visits.Go(func() error {
				ch, rules, err := t.findArchived(ctx, name)
				if err != nil {
					t.archived.Postpone(name, timeline.Mono())
					return fmt.Errorf("%s: %w", name, err)
				}
				visit := t.visit(ctx, ch, rules, archive)
				t.archived.Visited(name, visit, timeline.Mono())
				if trouble := cmp.Or(visit.Obstacle, visit.Hole); trouble != nil {
					return fmt.Errorf("%s: %w", name, trouble)
				}
				return nil
			})
		}
		if err := visits.Wait(); err != nil && ctx.Err() == nil {
			t.complain("an archived channel is not as it should be", err)
		}
	}
}

// visit gives a new worker turns until it has nothing left to do.
func (t *session) visit(ctx context.Context, ch *config.Channel, rules *catalog.State, archive *spans.Archive) schedule.Visit {
	var err error
	log, grid := &lookedUp{t.control, ch.Name, rules}, t.grid(ch)
	w := t.newWorker(budgeted{archive, t, nil}, log)
	more := true
	for began := timeline.Mono(); more && timeline.Mono()-began < visitFor && ctx.Err() == nil; {
		more, err = w.Turn(ctx, worker.Live{Grid: grid, Decided: ch.End, Takedowns: *t.erased.Load()})
		more = more || errors.Is(err, worker.ErrUnavailable) // that span is put aside, and the next may be had
	}

	status := w.Status()
	if ch.Deleted {
		return schedule.Visit{Serial: status.Report.Terms.Serial, Present: grid.Times(status.Present), Filling: more, ExpiryWaits: status.ExpiryWaits, Obstacle: err}
	}
	duty, _ := status.Report.Terms.Of(t.region.Name)
	owed := grid.Touching(duty.Owed)
	findings, scrubErr := scrubOnce(ctx, archive, grid, status.Whole, owed)
	lostLate, silent, lateErr := t.reconcileLate(ctx, ch, log)
	if duty.Widened > log.rules.Regions[t.region.Name].CaughtUp {
		lateErr = cmp.Or(lateErr, silent) // that region may be about to delete what this one now wants
	}
	if lateErr != nil {
		status.CaughtUp = 0
	}
	regainErr := t.regain(ctx, grid, log.rules, status.Whole)
	return schedule.Visit{
		Serial: status.Report.Terms.Serial, CaughtUp: status.CaughtUp, Present: grid.Times(status.Present),
		Unowed: len(worker.Unowed(grid, duty, status.Whole)) > 0, RegionCaughtUp: log.rules.Regions[t.region.Name].CaughtUp,
		Filling: more || len(status.Missing) > 0, ExpiryWaits: status.ExpiryWaits, KeptFor: status.KeptFor,
		Obstacle: cmp.Or(err, status.Obstacle, scrubErr, lateErr, regainErr, findings.Disagreement),
		Hole:     cmp.Or(t.describeLoss(ch, status), findings.LostInit, describeLateLoss(lostLate.Intersect(owed))),
	}
}

// scrubOnce reads one index, at random, and sees to it and to the init segments that it names.
func scrubOnce(ctx context.Context, archive *spans.Archive, g reconcile.Grid, whole, owed reconcile.Slots) (repair.Findings, error) {
	scrub := &repair.Scrub{Repairer: archive.Repairer}
	harmed, err := scrub.Step(ctx, g.Channel, whole.Intersect(owed))
	if len(harmed) > 0 {
		_, err = archive.Ensure(ctx, g, harmed[0])
	}
	for track, keys := range archive.Inits {
		err = errors.Join(err, scrub.CheckInits(ctx, g.Channel, track, keys))
	}
	return scrub.Findings(owed), err
}

// findArchived returns a channel with the end that was decided, and a catalog with its rules.
func (t *session) findArchived(ctx context.Context, name string) (*config.Channel, *catalog.State, error) {
	ch, rules, err := t.control.Find(ctx, name)
	if ch == nil || err != nil {
		return nil, nil, cmp.Or(err, errLeftThePlan)
	}
	return ch.EndingAt(t.writer.DecidedEnd(ctx, ch)), rules, nil
}

// lookedUp is the worker.Log of a visit.
type lookedUp struct {
	control Log
	channel string
	rules   *catalog.State
}

func (l *lookedUp) Terms(channel string) catalog.Terms { return l.rules.Terms(channel) }

func (l *lookedUp) Sync(ctx context.Context) error {
	err := l.control.Sync(ctx)
	if err != nil {
		return err
	}
	ch, rules, err := l.control.Find(ctx, l.channel)
	if ch == nil || err != nil {
		return cmp.Or(err, errLeftThePlan)
	}
	l.rules = rules
	return nil
}

// withoutStores returns a repairer for channels that this packager does not follow.
func (t *session) withoutStores() repair.Repairer {
	return repair.Repairer{Writer: t.newWriter(t.writer.Store, t.writer.Claim, noStores{}), Repaired: t.repairer.Repaired}
}

// noStores is the record.Live of a channel that the stores have freed whole.
type noStores struct{}

func (noStores) Rows(*config.Channel, timeline.Slot, timeline.Slot) ([]outcome.Row, bool) {
	return nil, false
}
func (noStores) LowWatermark(ch *config.Channel) timeline.Slot { return ch.End }
func (noStores) Stored(*config.Channel) reconcile.Slots        { return nil }
func (noStores) Init(*config.Channel, outcome.InitName) []byte { return nil }

func (noStores) LastPeriod(*config.Channel) (outcome.Bookmark, bool) {
	return outcome.Bookmark{}, false
}

func (noStores) Segments(context.Context, []segments.Decided, *segments.Scratch) ([][]byte, error) {
	return nil, segments.ErrNotHeld
}
