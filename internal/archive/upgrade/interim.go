package upgrade

import (
	"cmp"
	"slices"

	"lockstep/internal/archive/reconcile"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Interim returns the terms that a packager goes by while it has no catalog. They have its own region alone, and Serial 0.
// It wants all that the record or the plan keeps at the present time, owes that from the archive's ExpiredBelow on, and deletes nothing.
func (r Record) Interim(g reconcile.Grid, region config.Region, present catalog.Time, expiredBelow timeline.Slot) catalog.Terms {
	ch := g.Channel
	noted, hasTerms := r.Channels[ch.Name]
	if !hasTerms {
		noted.InForce = r.Own
	}
	duty := catalog.Duty{Region: region.Name}
	duty.Keeps = max(cmp.Or(noted.Keeps, catalog.Forever), cmp.Or(ch.RetentionIn(region), catalog.Forever))
	duty.Wanted = catalog.Range(present.Add(-duty.Keeps), catalog.Never).Union(catalog.Held(ch, g.Span, slices.Concat(ch.Holds, noted.Holds)))
	duty.Owed = duty.Wanted.Minus(catalog.Range(0, catalog.StartOf(ch, expiredBelow)))
	return catalog.Terms{Duties: []catalog.Duty{duty}}
}
