package comparison

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/store/evidence"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// pick says which provenance all tracks of slot n should have. A slot that cannot mix gets the zero Pick.
func (ch *Channel) pick(scene *policy.Scene, n timeline.Slot) evidence.Pick {
	row := evidence.Row{Me: ch.Site, Active: ch.activeInput(n), Made: ch.book.Made(n)}
	row.MayFill = ch.Cfg.Feed != nil && ch.Cfg.Feed.HasBackup() || ch.book.KnowsBackup() // the store may have missed the plan that adds one
	for site := range outcome.Site(outcome.Sites) {
		peer := &scene.Peers[site]
		inReach := peer.Prompt || peer.Live && !scene.Overdue // there is then no time to see whether it has died
		if inReach && ch.Cfg.Trusts(site, n) {
			row.Live = row.Live.With(site)
		}
	}
	if !row.MayMix() {
		return evidence.Pick{}
	}
	for _, t := range ch.Tracks {
		decided := t.Ledger().At(n)
		switch {
		case t.IsText() || !ch.Cfg.Carries(int(t.Index), n):
		case decided == nil:
			row.Open = append(row.Open, ch.openTrack(t, n, row.Live))
		case !decided.Val.IsGap() && row.Decided.IsZero():
			row.Decided = decided.Val.Provenance
		}
	}
	return row.Pick()
}

func (ch *Channel) openTrack(t *slots.Track, n timeline.Slot, live outcome.SiteSet) (open evidence.OpenTrack) {
	r := new(slots.Range)
	sp := t.Open().At(n)
	if sp != nil {
		r = &sp.Val
	}
	for _, held := range r.Copies() {
		if !held.IsGap() {
			open.Held, open.InReach = append(open.Held, held.Provenance), append(open.InReach, held.Provenance)
		}
	}
	for site := range outcome.Site(outcome.Sites) {
		if !live.Has(site) {
			continue
		}
		record, stated, next := &r.Records[site], ch.book.Of(key(t, n), site), (site+1)%outcome.Sites
		if stated.Stated() && !r.Lost[site] {
			open.InReach = append(open.InReach, stated.Provenance())
		}
		if record.Offered() && !r.Lost[site] {
			open.InReach = append(open.InReach, record.Offer.Provenance)
		}
		if record.Offered() && live.Has(next) && record.Offer.Value == r.Records[next].Offer.Value {
			open.Backed = append(open.Backed, record.Offer.Provenance)
		}
		if !record.Vote.IsGap() {
			open.Backed = append(open.Backed, record.Vote.Provenance)
		}
		if !stated.Stated() && !record.Offered() && record.Stage == paxos.Waiting && !ch.supply.Of(t).IsIncomplete(site, n) {
			open.Awaited = open.Awaited.With(site)
		}
	}
	return open
}
