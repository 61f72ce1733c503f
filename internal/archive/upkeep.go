package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/record"
	"lockstep/internal/archive/repair"
	"lockstep/internal/archive/spans"
	"lockstep/internal/archive/worker"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// This file gives a channel's worker.Worker its turns, its log and its archive.

// pagesPerSecond is the pace at which a packager lists long histories. A page is a listing of each track, and of the indexes.
const pagesPerSecond = 10

const upkeepBlocked = "repairing or deleting is held up and is retried"

func (t *session) newWorker(archive worker.Archive, log worker.Log) *worker.Worker {
	return &worker.Worker{Region: t.region.Name, ArchiveID: uint64(t.writer.Claim.ID), Archive: archive, Log: log, Logger: t.log}
}

// Terms implements worker.Log. A channel that has just left the share has none, so nothing more is done to it.
func (d *channelWorker) Terms(channel string) catalog.Terms {
	if !d.catalog().Known() {
		return d.interimTerms()
	}
	rules := d.control.CatalogOf(channel)
	if rules == nil {
		return catalog.Terms{}
	}
	known := &d.terms
	if _, hasOwnRules := rules.Channels[channel]; !hasOwnRules {
		known = &d.commonTerms
	}
	last := known.Load()
	if last == nil || last.rules != rules {
		last = &termsIn{rules.Terms(channel), rules}
		known.Store(last)
	}
	return last.Terms
}

// termsIn is a channel's terms in one catalog. They are asked for far more often than the catalog is replaced.
type termsIn struct {
	catalog.Terms
	rules *catalog.State
}

// Sync implements worker.Log.
func (d *channelWorker) Sync(ctx context.Context) error {
	if !d.catalog().Known() {
		return nil // nothing is deleted by the interim terms, so they cannot be out of date
	}
	return d.control.Sync(ctx)
}

// budgeted is a worker.Archive that keeps within the packager's memory, and counts what it deletes.
type budgeted struct {
	*spans.Archive

	session *session
	// recorder has the spans from its End on to itself. It is nil for an archived channel.
	recorder *record.Recorder
}

// List paces long histories. A packager that starts lists all that it owns, and for 400 channels of a month that is a hundred million names.
func (b budgeted) List(ctx context.Context, g reconcile.Grid, from timeline.Slot) (worker.Page, error) {
	end, pace := g.Channel.End, b.session.listing
	if b.recorder != nil {
		end, _ = b.recorder.End()
	}
	var err error
	switch {
	case end-from <= g.Channel.Slots(blob.MaxList*g.Span):
	case b.recorder == nil:
		err = pace.Wait(ctx)
	case !pace.Allow(): // the rest of its turn must not wait
		err = worker.ErrNotNow
	}
	if err != nil {
		return worker.Page{}, err
	}
	return b.Archive.List(ctx, g, from)
}

func (b budgeted) Ensure(ctx context.Context, g reconcile.Grid, from timeline.Slot) (next timeline.Slot, err error) {
	budget := b.session.repairing
	if b.recorder != nil {
		if end, _ := b.recorder.End(); from >= end {
			return g.Channel.End, worker.ErrUnsettled
		}
		if b.Live.Stored(g.Channel).Has(from) { // the stores wait for it, so it does not queue behind repairs
			budget = b.session.recording
		}
	}
	withinBudget(ctx, budget, g.Channel, func() { next, err = b.Archive.Ensure(ctx, g, from) })
	return next, cmp.Or(ctx.Err(), err)
}

func (b budgeted) Erase(ctx context.Context, g reconcile.Grid, from, to timeline.Slot) (err error) {
	withinBudget(ctx, b.session.repairing, g.Channel, func() { err = b.Archive.Erase(ctx, g, from, to) })
	return cmp.Or(ctx.Err(), err)
}

func (b budgeted) Delete(ctx context.Context, g reconcile.Grid, from timeline.Slot, unwanted reconcile.Slots) (timeline.Slot, error) {
	if trouble := b.session.trouble.Load(); trouble != nil { // another archive may be mounted there
		return from, trouble.cause
	}
	next, err := b.Archive.Delete(ctx, g, from, unwanted)
	if err == nil {
		b.session.counts.expiredIndexes.Add(1)
	} else if !errors.Is(err, worker.ErrStillNeeded) {
		b.session.counts.failedDeletes.Add(1)
	}
	return next, err
}

// keepUp copies, checks and deletes by the catalog, and takes a step of the scrub each span.
func (d *channelWorker) keepUp(ctx context.Context, archive *spans.Archive) {
	scrub := &repair.Scrub{Repairer: d.repairer}
	// Channels start together, and would otherwise all list a page in the same span of every few.
	stepAt, steps := timeline.Mono()+rand.N(d.spanTime()), int(uint16(d.channel.Load().ID()))
	for pause, failures := timeline.OnBeat(1, d.beat()), 0; timeline.Sleep(ctx, pause); {
		end, resumed := d.recorder.End()
		if pause = d.untilNextLook(); !resumed {
			continue
		}
		ch := d.asDecided(d.channel.Load())
		if now := timeline.Mono(); now >= stepAt {
			if steps%(len(ch.Tracks)+1) == 0 { // a page takes a listing of each track and of the indexes, so that makes one a span
				d.worker.Rescan()
			}
			stepAt, steps = max(stepAt, now-d.spanTime())+d.spanTime(), steps+1
			d.stepScrub(ctx, ch, scrub)
			d.grumble(upkeepBlocked, d.regain(ctx, d.grid(ch), d.viewersCatalog(ch.Name), d.worker.Status().Whole))
		}

		more, err := d.workerTurn(ctx, ch, end)
		if len(archive.Inits) > 0 && ch.Protected() {
			scrub.ForgetExpired(d.worker.Status().Whole)
		}
		for track, keys := range archive.Inits {
			err = errors.Join(err, scrub.CheckInits(ctx, ch, track, keys))
		}
		archive.Inits = nil
		if ctx.Err() != nil {
			return
		}
		d.noteUpkeep(ch, scrub, err)
		switch {
		case err != nil:
			pause, failures = backoff(failures, d.spanTime()), failures+1
		case more:
			pause = 0
		case d.worker.Status().Obstacle == nil:
			failures = 0
		}
	}
}

func (d *channelWorker) workerTurn(ctx context.Context, ch *config.Channel, end timeline.Slot) (more bool, err error) {
	err = d.readOldMark(ctx, ch)
	if err != nil {
		return false, err
	}
	written := d.newlyWritten()
	d.worker.Wrote(written)
	more, err = d.worker.Turn(ctx, worker.Live{Grid: d.grid(ch), Decided: end, Stored: d.stored(ch, end), Takedowns: *d.erased.Load()})

	d.mu.Lock()
	defer d.mu.Unlock()
	d.written = d.written.Minus(written)
	return more, err
}

// stored returns the slots of which the stores may have copies. Until one has been heard, their low watermark is not known, and
// there are no outcomes to compare an index with. Nothing that is recorded between that and end is then checked for them.
func (d *channelWorker) stored(ch *config.Channel, end timeline.Slot) reconcile.Slots {
	stored, lowWatermark := d.live.Stored(ch), d.live.LowWatermark(ch)
	_, told := d.live.Rows(ch, lowWatermark, lowWatermark+1)
	if !told {
		return stored.Minus(reconcile.Range(lowWatermark, end))
	}
	return stored
}

func (d *channelWorker) stepScrub(ctx context.Context, ch *config.Channel, scrub *repair.Scrub) {
	harmed, err := scrub.Step(ctx, ch, d.worker.Status().Whole)
	d.worker.Doubt(harmed)
	if ctx.Err() == nil {
		d.grumble(upkeepBlocked, err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.setback = err
}

func (d *channelWorker) noteUpkeep(ch *config.Channel, scrub *repair.Scrub, err error) {
	status := d.worker.Status()
	duty, _ := status.Report.Terms.Of(d.region.Name)
	owed := d.grid(ch).Touching(duty.Owed)
	findings, lost := scrub.Findings(owed), d.describeLoss(ch, status)
	waits := d.waitsForLog(status, duty)

	d.mu.Lock()
	defer d.mu.Unlock()
	hole := cmp.Or(lost, findings.LostInit, describeLateLoss(d.lostLate.Intersect(owed)))
	d.grumble(upkeepBlocked, err)
	if text(hole) != text(d.hole) {
		d.grumble("recordings are missing", hole)
	}
	if text(findings.Disagreement) != text(d.disagreement) {
		d.grumble("archives disagree", findings.Disagreement)
	}
	d.obstacle, d.hole, d.disagreement = cmp.Or(err, status.Obstacle), hole, findings.Disagreement
	d.waitingSince = cmp.Or(d.waitingSince, timeline.Mono())
	if !waits {
		d.waitingSince = 0
	}
}

// waitsForLog reports whether a channel's recordings pile up for want of the log.
func (t *session) waitsForLog(s worker.Status, duty catalog.Duty) bool {
	expires := duty.Keeps != catalog.Forever
	if s.Report.Terms.Serial == 0 {
		return expires && timeline.Mono()-t.began > importWithin
	}
	_, claimed := duty.Archive(s.Report.Archive)
	return s.ExpiryWaits || expires && (!claimed || !t.confirmed())
}

// describeLoss names the oldest slots that the archive owes and nobody has, if there are any.
func (t *session) describeLoss(ch *config.Channel, s worker.Status) error {
	if len(s.Lost) == 0 {
		return nil
	}
	advice := "mount or restore the archive that had them, or run lockstep archive abandon"
	if s.MayHaveExpired {
		advice = "they may have expired, which only the control log can tell"
	} else if t.config.Current().Channel(ch.Name) != nil && t.live.Stored(ch).Has(s.Lost[0]) {
		advice = "if the stores' disks are lost, see lockstep archive salvage"
	}
	return fmt.Errorf("slots %d to %d, up to %s, are in no store or region; %s", s.Lost[0], s.Lost[1], ch.Start(s.Lost[1]).Add(time.Second-1).UTC().Format(time.RFC3339), advice)
}

func (d *channelWorker) grumble(message string, err error) {
	if err != nil {
		d.complain(message, fmt.Errorf("%s: %w", d.channel.Load().Name, err))
	}
}
