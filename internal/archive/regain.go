package archive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"lockstep/internal/archive/late"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/spans"
	"lockstep/internal/archive/worker"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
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
		t.regained.Store(fmt.Sprint(*report), report)
	}
	return err
}

// followRegained looks at once through a channel of which a viewer has played what nobody owes, since its owner may not for
// a day. It also drops the reports that the catalog has taken, or never will.
func (t *session) followRegained(ctx context.Context) {
	for timeline.Sleep(ctx, tickEvery) {
		for name := range t.playedUnowed.Range {
			if t.regainAll(ctx, name.(string)) == nil {
				t.playedUnowed.Delete(name)
			}
		}
		for key, value := range t.regained.Range {
			report := value.(*catalog.Regain)
			ch, rules, err := t.findAnywhere(ctx, report.Channel)
			if err == nil && (ch == nil || rules.Check(catalog.Command{Regain: report}, time.Time{}) != nil) {
				t.regained.Delete(key)
			}
		}
	}
}

// regainAll is regain with no worker's listing.
func (t *session) regainAll(ctx context.Context, name string) error {
	ch, rules, err := t.findAnywhere(ctx, name)
	if ch == nil || err != nil {
		return err
	}
	grid := t.grid(ch.EndingAt(t.writer.DecidedEnd(ctx, ch)))
	return t.regain(ctx, grid, rules, reconcile.Range(ch.First, grid.Channel.End))
}

// findAnywhere is Log.Find, but asks no member about a channel of the share.
func (t *session) findAnywhere(ctx context.Context, name string) (*config.Channel, *catalog.State, error) {
	ch, rules := t.config.Current().Channel(name), t.control.CatalogOf(name)
	if ch != nil && rules != nil {
		return ch, rules, nil
	}
	return t.control.Find(ctx, name)
}

// nextRegained returns any of the reports that wait, or nil. Each is repeated even if its spans are lost meanwhile.
func (t *session) nextRegained() *catalog.Regain {
	var all []*catalog.Regain
	for _, report := range t.regained.Range {
		all = append(all, report.(*catalog.Regain))
	}
	if len(all) == 0 {
		return nil
	}
	return all[rand.N(len(all))]
}
