package archive

import (
	"context"

	"lockstep/internal/archive/late"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/spans"
	"lockstep/internal/archive/worker"
	"lockstep/internal/control/catalog"
)

// regain has the log told of what worker.Regained finds.
func (t *session) regain(ctx context.Context, g reconcile.Grid, rules *catalog.State, whole reconcile.Slots) error {
	report, err := worker.Regained(g, rules, t.region.Name, whole, func(found reconcile.Slots) (reconcile.Slots, error) {
		lacking, err := spans.Lacking(ctx, &reader.Reader{Reader: t.writer.Store}, g, found)
		givenUp := found.Intersect(g.Touching(rules.GivenUp(t.region.Name, g.Channel.Name)))
		if err != nil || len(givenUp) == 0 {
			return lacking, err
		}
		lackingLate, silent, err := late.Lacking(ctx, t.writer.Store, t.otherRegions(), g)
		if silent != nil {
			lackingLate = givenUp
		}
		return lacking.Union(lackingLate.Intersect(givenUp)), err // a span may have been given up for a late copy alone
	})
	if report != nil {
		t.regained.Store(report.Channel, report)
	}
	return err
}

// nextRegained takes one of the reports that wait, or returns nil. One that does not reach the log is made again.
func (t *session) nextRegained() *catalog.Regain {
	for channel, report := range t.regained.Range {
		t.regained.Delete(channel)
		return report.(*catalog.Regain)
	}
	return nil
}
