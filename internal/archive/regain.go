package archive

import (
	"context"
	"time"

	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/spans"
	"lockstep/internal/control/catalog"
)

// regainedRanges is how many one report names. The rest follow.
const regainedRanges = 16

// regain has the log told of whole spans that the region wants and does not owe. They had expired everywhere, so without that their
// loss would pass for expiry. whole may be from before the channel's other owner stopped deleting, so they are listed again.
func (t *session) regain(ctx context.Context, g reconcile.Grid, rules *catalog.State, whole reconcile.Slots) error {
	duty, _ := rules.Terms(g.Channel.Name).Of(t.region.Name)
	found := whole.Intersect(g.Touching(duty.Wanted)).Minus(g.Touching(duty.Owed))
	report := &catalog.Regain{Region: t.region.Name, Channel: g.Channel.Name, Whole: g.Times(found), CaughtUp: rules.Regions[t.region.Name].CaughtUp}
	if len(found) == 0 || rules.Check(catalog.Command{Regain: report}, time.Now()) != nil {
		return nil
	}
	lacking, err := spans.Lacking(ctx, &reader.Reader{Reader: t.writer.Store}, g, found)
	if err != nil {
		return err
	}
	found = found.Minus(lacking)
	report.Whole = g.Times(found[max(len(found)-2*regainedRanges, 0):])
	t.regained.Store(report.Channel, report)
	return nil
}

// nextRegained takes one of the reports that wait, or returns nil. One that does not reach the log is made again.
func (t *session) nextRegained() *catalog.Regain {
	for channel, report := range t.regained.Range {
		t.regained.Delete(channel)
		return report.(*catalog.Regain)
	}
	return nil
}
