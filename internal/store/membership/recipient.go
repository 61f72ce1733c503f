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
	if !ch.hasFailed(planned, n) || len(ch.voterSets) == 0 {
		return planned
	}
	for _, set := range []voterset.Set{ch.voterSets.Above(n)[0], ch.voterSets.Last()} {
		for _, t := range line {
			if config.NameID(t.Store) == set.Members[ch.Site].Store && t.Store != ch.Store && !ch.hasFailed(t.Store, n) {
				return t.Store
			}
		}
	}
	return planned
}

// hasFailed reports whether one of this site's stores has been replaced for a failure since slot n.
func (ch *Channel) hasFailed(store string, n timeline.Slot) bool {
	return slices.ContainsFunc(ch.Cluster.Lineage(ch.Site, ch.Cfg), func(t config.Tenure) bool {
		return t.Store == store && n < t.To && ch.Cfg.MendedAt(ch.Site, t.To)
	})
}

// HoldsForVoter reports whether the store takes an upload of an inherited slot itself, because the slot's voter cannot.
// Lockstep's encoder turns to a successor only then. Another's upload would otherwise be passed on.
func (ch *Channel) HoldsForVoter(n timeline.Slot) bool {
	return ch.EncoderResends() || ch.hasFailed(ch.Recipient(n), n)
}
