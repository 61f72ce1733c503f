package routes

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// HasOnlySpares reports whether a slot is ending that needs none of this site's own copies, since another site sends it.
// It holds for a third of a slot at most, which is far from any deadline. Copies with evidence are never spare: they are compared.
func (ch *Channel) HasOnlySpares() bool {
	n := ch.SlotAt(ch.Now()+policy.LeaseMargin) - 1
	inTime := ch.Late(n) < min(ch.Cfg.Duration()/3, 3*ch.Cluster.RepairAfter)
	if n <= ch.Cfg.First || !inTime || ch.Cfg.Feed != nil || !ch.supply.EncoderReports() {
		return false
	}
	if slices.ContainsFunc(ch.Tracks, func(t *slots.Track) bool { return ch.mayNeedOwn(t, n) }) {
		return false
	}
	// All tracks then have the same route, so one that is undecided speaks for the rest.
	open := slices.IndexFunc(ch.Tracks, func(t *slots.Track) bool { return !t.IsText() && t.Awaits(n) })
	return open < 0 || ch.GoesOnWithout(ch.Tracks[open], n)
}

// mayNeedOwn reports whether anything sets a track's slot apart from one that just takes the channel's route.
func (ch *Channel) mayNeedOwn(t *slots.Track, n timeline.Slot) bool {
	if t.IsText() || !ch.Cfg.Carries(int(t.Index), n) {
		return false
	}
	uploads := ch.supply.Of(t)
	if !t.Differs || ch.Comparison.HasEvidence(t) || uploads.Begun() < n || t.Awaits(n-1) {
		return true
	}
	for site := range outcome.Site(outcome.Sites) {
		if uploads.IsIncomplete(site, n) {
			return true
		}
	}
	r := t.Open().At(n)
	return r != nil && (r.Val.Empty() != 0 || r.Val.Flaws != [outcome.Sites]outcome.Flaws{})
}
