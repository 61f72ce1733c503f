package comparison

import (
	"cmp"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/store/evidence"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// pick says which provenance all tracks of slot n should have. A slot that cannot mix gets the zero Pick.
func (ch *Channel) pick(scene *policy.Scene, n timeline.Slot) evidence.Pick {
	made, mixed := ch.book.Made(n)
	// Evidence is only in memory, and may come after a copy. The copy itself says that it is of a feed.
	unknown := made == evidence.Set{} && !scene.Held[0].Provenance.IsZero()
	if !mixed && !unknown && !made.MayMix() {
		return evidence.Pick{}
	}
	var live outcome.SiteSet
	for site := range outcome.Site(outcome.Sites) {
		peer := &scene.Peers[site]
		inReach := peer.Prompt || peer.Live && !scene.Overdue // there is then no time to see whether it has died
		if inReach && ch.Cfg.Trusts(site, n) {
			live = live.With(site)
		}
	}
	row := evidence.Row{Active: ch.activeInput(n), Made: made}
	var leadIsOpen, fetching, comparing bool
	for _, t := range ch.Tracks {
		decided := t.Decided(n)
		switch {
		case t.IsText() || !ch.Cfg.Carries(int(t.Index), n):
		case decided == nil:
			r := rangeOrBlank(t, n)
			row.Open = append(row.Open, ch.openTrack(t, r, n, live))
			fetching = fetching || r.Fetching() || r.InLine()
			comparing = comparing || r.Comparing()
			if t.IsLead() {
				leadIsOpen, row.Voted, row.PassedOver = true, votedFor(r, live), r.PassedOver[:]
			}
		case !decided.Val.IsGap() && (t.IsLead() || row.Decided.IsZero()):
			row.Decided = cmp.Or(decided.Val.Provenance, row.Decided)
		}
	}
	pick := row.Pick()
	pick.Mixed, pick.LeadIsOpen = mixed, leadIsOpen && row.Decided.IsZero()
	pick.Fetching, pick.Comparing = fetching, comparing
	return pick
}

// blankRange stands for a slot that nothing has opened yet. It is only read.
var blankRange slots.Range

func rangeOrBlank(t *slots.Track, n timeline.Slot) *slots.Range {
	sp := t.Peek(n)
	if sp == nil {
		return &blankRange
	}
	return &sp.Val
}

// votedFor returns the provenance of the latest vote of some sites.
func votedFor(r *slots.Range, sites outcome.SiteSet) outcome.Provenance {
	var latest paxos.Record
	for site := range outcome.Site(outcome.Sites) {
		if sites.Has(site) {
			latest = latest.Merge(r.Records[site])
		}
	}
	return latest.Vote.Provenance
}

func (ch *Channel) openTrack(t *slots.Track, r *slots.Range, n timeline.Slot, live outcome.SiteSet) (open evidence.OpenTrack) {
	for _, held := range r.Copies() {
		if !held.IsGap() {
			open.Held, open.InReach = append(open.Held, held.Provenance), append(open.InReach, held.Provenance)
		}
	}
	for site := range outcome.Site(outcome.Sites) {
		if !live.Has(site) {
			continue
		}
		record, stated := &r.Records[site], ch.book.Of(key(t, n), site)
		if stated.Stated() && !r.Lost[site] {
			open.InReach = append(open.InReach, stated.Provenance())
		}
		if record.Offered() && !r.Lost[site] {
			open.InReach = append(open.InReach, record.Offer.Provenance)
		}
		if !r.Lent[site].IsGap() {
			open.InReach = append(open.InReach, r.Lent[site].Provenance)
		}
		if !stated.Stated() && !record.Offered() && record.Stage == paxos.Waiting && !ch.supply.Of(t).BringsNone(site, n) {
			open.Awaited = open.Awaited.With(site)
		}
	}
	return open
}
