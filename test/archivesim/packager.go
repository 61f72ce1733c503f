package archivesim

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"slices"

	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/worker"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// maxTurns bounds a worker's turns in one slot.
const maxTurns = 40

var discard = slog.New(slog.DiscardHandler)

// packager owns every channel in its region. It runs as a coroutine, which gives way inside calls to its archive.
type packager struct {
	*world
	name   string
	region *region

	dead, paused int // as any count of faults
	cutOff       int // from the stores
	deaf         int // to the log

	revision      int                      // of its copy of the catalog, which is on its disk
	synced        int                      // the revision at its last Sync
	caughtUp      [maxChannels][]milestone // the judge's
	decided       timeline.Slot
	stored        [maxChannels]timeline.Slot
	keptSinceSync [maxChannels]spans // the judge's
	archive       uint64             // that its workers are of
	canary        int
	place         *place // the judge's: where that archive was
	workers       []*worker.Worker
	regained      []*catalog.Regain // that the log has yet to be told
	resume        func() (idle, alive bool)
	stop          func()
	yield         func(idle bool) bool
	stopped       bool
}

// wake starts a slot, and reports whether the packager has anything to do in it.
func (p *packager) wake() bool {
	if p.dead > 0 || p.region.left {
		p.kill()
		return false
	}
	if p.resume == nil {
		p.stopped = false
		p.resume, p.stop = iter.Pull(p.live)
	}
	return true
}

// move lets the packager go on until it gives way, and reports whether it has more to do in this slot.
func (p *packager) move() bool {
	if p.resume == nil || p.paused > 0 {
		return false
	}
	idle, alive := p.resume()
	return alive && !idle
}

func (p *packager) kill() {
	if p.resume != nil {
		p.stopped = true
		p.stop()
		p.resume, p.workers = nil, nil
	}
}

// wait may let others move, and on a slow archive the clock too. It reports whether the process still runs.
func (p *packager) wait() bool {
	switch {
	case p.stopped:
	case p.region.slow > 0 && p.chance(40):
		p.yield(true)
	case p.chance(40):
		p.yield(false)
	}
	if p.hearsLog() && p.chance(30) {
		p.revision = p.log.newest()
	}
	return !p.stopped
}

func (p *packager) hearsLog() bool { return p.deaf == 0 && p.log.down == 0 }

// finds reports whether the region's place still has the archive that the workers are of.
func (p *packager) finds() bool {
	return p.region.mounted.id == p.archive && p.region.mounted.canary == p.canary
}

// Terms implements worker.Log.
func (p *packager) Terms(name string) catalog.Terms {
	i := slices.IndexFunc(p.channels, func(c *channel) bool { return c.Channel.Name == name })
	return p.log.terms(p.revision, p.channels[i])
}

// Sync implements worker.Log.
func (p *packager) Sync(context.Context) error {
	if p.stopped || !p.hearsLog() {
		return errors.New("the log does not answer")
	}
	p.revision, p.synced, p.keptSinceSync = p.log.newest(), p.log.newest(), p.judge.kept[p.region.n]
	return nil
}

// live is the process. It does what a packager's archive session does around its workers.
func (p *packager) live(yield func(idle bool) bool) {
	p.yield = yield
	for running := true; running; running = !p.stopped && yield(true) {
		if p.hearsLog() && p.chance(80) {
			p.revision = p.log.newest()
		}
		if p.region.down == 0 && (p.workers == nil || !p.finds()) {
			p.claim()
		}
		if p.workers != nil {
			p.work()
		}
	}
}

func (p *packager) claim() {
	place := p.region.mounted
	if place.id == 0 {
		place.id = p.rand.Uint64() | 1
	}
	p.archive, p.canary, p.workers = place.id, place.canary, []*worker.Worker{}
	p.place, p.regained = place, nil
	p.note("claimed", p.name, place.id)
}

func (p *packager) work() {
	for _, c := range p.channels[len(p.workers):] {
		p.workers = append(p.workers, &worker.Worker{
			Region: p.region.name, ArchiveID: p.archive, Archive: shelf{p, c}, Log: p, Logger: discard,
		})
	}
	workers, serial := p.workers, p.log.revisions[p.revision].state.Serial
	for i, channelWorker := range workers {
		if p.chance(50) {
			channelWorker.Rescan()
		}
		for turns, more := 0, true; more && turns < maxTurns && !p.stopped; turns++ {
			live := p.hear(p.channels[i])
			more, _ = channelWorker.Turn(context.Background(), live) // a fault's errors are expected
			p.noteMilestone(i, milestone{channelWorker.Status().CaughtUp, live.Decided})
		}
		if !p.stopped {
			p.judge.checkAlarm(p, p.channels[i], channelWorker.Status())
			p.regain(p.channels[i], channelWorker.Status().Whole)
		}
	}
	if !p.wait() || p.region.down > 0 || !p.finds() {
		return
	}
	for i, channelWorker := range workers {
		p.report(p.channels[i], channelWorker.Status().Report)
	}
	if p.hearsLog() {
		progress := catalog.Progress{Region: p.region.name, Packager: p.name, Archive: p.archive, Newest: catalog.At(p.timeOf(p.decided))}
		if len(p.regained) > 0 {
			progress.Regained, p.regained = p.regained[0], p.regained[1:]
		}
		p.log.heard.Hear(worker.Sum(progress, serial, workers))
	}
}

func (p *packager) regain(c *channel, whole reconcile.Slots) {
	lacking := func(found reconcile.Slots) (reconcile.Slots, error) {
		o, err := shelf{p, c}.look(c.spans(found))
		if err != nil {
			return nil, err
		}
		return c.slots(c.spans(found) &^ o.whole()), nil
	}
	report, _ := worker.Regained(c.Grid, p.log.revisions[p.revision].state, p.region.name, whole, lacking) // a fault's errors are expected
	if report != nil {
		others := slices.DeleteFunc(p.regained, func(r *catalog.Regain) bool { return r.Channel == report.Channel })
		p.regained = append(others, report)
	}
}

// hear returns what the packager knows from the stores.
func (p *packager) hear(c *channel) worker.Live {
	if p.cutOff == 0 {
		var copies spans
		for _, s := range p.stores {
			copies |= s.copies[c.n] // one that is down has said what it had
		}
		p.decided, p.stored[c.n] = p.slot, slotOf(min(copies.first(), p.span()))
	}
	return worker.Live{Grid: c.Grid, Decided: p.decided, Stored: reconcile.Range(p.stored[c.n], config.Forever), Takedowns: p.takedowns}
}

// milestone is how far a channel was known to be decided when its worker first caught up under a Serial.
type milestone struct {
	serial  uint64
	decided timeline.Slot
}

func (p *packager) noteMilestone(channel int, m milestone) {
	past := p.caughtUp[channel]
	if len(past) == 0 || past[len(past)-1].serial < m.serial {
		p.caughtUp[channel] = append(past, m)
	}
}

// knewDecided returns the slot below which the packager spoke for a channel when it caught up under a Serial.
func (p *packager) knewDecided(c *channel, serial uint64) timeline.Slot {
	for _, m := range p.caughtUp[c.n] {
		if m.serial >= serial {
			return m.decided
		}
	}
	return 0
}
