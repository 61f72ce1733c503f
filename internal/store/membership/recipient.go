package membership

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
)

// Recipient returns the store of this site to which an upload of slot n is passed on. That is the plan's, unless it has failed since.
// It may have done so before it was admitted, and then the store that voted in its place awaits the upload. If the voter has failed,
// the site's newest voter answers for the slot once that is decided.
func (ch *Channel) Recipient(n timeline.Slot) string {
	planned, line := ch.Tenures[ch.Site].At(n).Store, ch.Cluster.Lineage(ch.Site, ch.Cfg)
	hasFailed := func(store string) bool {
		return slices.ContainsFunc(line, func(t config.Tenure) bool { return t.Store == store && n < t.To && ch.Cfg.MendedAt(ch.Site, t.To) })
	}
	if !hasFailed(planned) || len(ch.voterSets) == 0 {
		return planned
	}
	for _, set := range []voterset.Set{ch.voterSets.Above(n)[0], ch.voterSets.Last()} {
		for _, t := range line {
			if config.NameID(t.Store) == set.Members[ch.Site].Store && t.Store != ch.Store && !hasFailed(t.Store) {
				return t.Store
			}
		}
	}
	return planned
}
