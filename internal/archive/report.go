package archive

import (
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/control/catalog"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/holdings"
	"lockstep/internal/protocol/wire"
)

// channelReport is what a packager can tell the stores of one channel, provided that its archive is then found to be the same.
type channelReport struct {
	wire.Archived // but for its Terms, which forStores adds

	grid     reconcile.Grid
	terms    catalog.Terms
	upToDate bool // all that is recorded has been checked
}

// forStores completes the report. That is its dearest part, and many reports are never sent.
func (h channelReport) forStores(archive uint64) wire.Archived {
	h.Archive, h.Terms = archive, h.grid.ForStores(h.terms)
	return h.Archived
}

// wrote takes the recorder's word that it has written a span whole.
func (d *channelWorker) wrote(x *object.Index) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.written = d.written.Union(reconcile.Range(x.From, x.To))
}

func (d *channelWorker) newlyWritten() reconcile.Slots {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.written
}

// holdings returns false until the worker has had a turn. It adds what has been recorded since the last, so that the stores do
// not wait for a turn that is busy with the past.
func (d *channelWorker) holdings() (channelReport, bool) {
	ch, written := d.asDecided(d.channel.Load()), d.newlyWritten() // before the status, into which a turn moves it
	status := d.worker.Status()
	duty, known := status.Report.Terms.Of(d.region.Name)
	now, _ := d.Terms(ch.Name).Of(d.region.Name)
	if !known || now.Keeps > duty.Keeps || now.Widened != duty.Widened { // the last turn passed over what is wanted now
		return channelReport{}, false
	}
	written = written.Intersect(d.grid(ch).Touching(duty.Owed))

	h := channelReport{grid: d.grid(ch), terms: status.Report.Terms}
	h.Below = ch.End
	h.Verified = status.Report.Held.Union(written)
	if duty.Keeps != catalog.Forever {
		h.Keeps = duty.Keeps
	}
	end, _ := d.recorder.End()
	awaited := status.Awaited.Minus(written).Minus(reconcile.Range(0, min(d.live.LowWatermark(ch), end)))
	if h.terms.Serial == 0 { // with no terms, a store takes the one slot to speak for the history too
		awaited = awaited.Union(status.Missing)
	}
	if len(awaited) > 0 {
		h.Below = awaited[0]
	}
	h.upToDate = h.Below >= end
	return h, true
}

// Recorded returns the archive's report on each of this packager's channels that it has recorded to the end. The control log
// goes by that if no store is left to hear reports.
func (a *Archive) Recorded() map[string]holdings.Report {
	t, reports := a.session.Load(), map[string]holdings.Report{}
	if t == nil || a.trouble.Load() != nil {
		return reports
	}
	for name, d := range *t.channelWorkers.Load() {
		ch, status := d.asDecided(d.channel.Load()), d.worker.Status()
		if status.Reached != catalog.Never || d.unreadable.Load() {
			continue
		}
		lacking := reconcile.Range(ch.First, ch.End).Minus(status.Whole)
		reports[name] = holdings.Report{
			Region: t.region.Name, Archive: status.Report.Archive, Terms: d.grid(ch).ForStores(status.Report.Terms),
			Verified: reconcile.Range(0, config.Forever).Minus(lacking),
		}
	}
	return reports
}
