package membership

import (
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/fields"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/store/commit"
	"lockstep/internal/store/slots"
)

// Version 1 of the records had no voter sets. Its stores changed where the plan said, once both peers
// had admitted the new one. So an upgraded store takes from the plan the moves that its record bears out.
//
// It must take no fewer: both peers of an admitted store know of it, so the old one finds nobody to vote with.
// It must take no more: nobody has agreed to the rest, and peers that were upgraded first may have decided otherwise.

// admissions is what version 1 kept of who votes on a channel.
type admissions struct {
	grants span.Map[timeline.Slot]         // the slots that the store spoke for, each with where its votes began
	fences [outcome.Sites]span.Map[uint64] // the stores that it dealt with
}

func (a *admissions) code(c *codec.Coder) {
	codeSpans(c, &a.grants, codec.Int)
	for site := range a.fences {
		codeSpans(c, &a.fences[site], codec.Fixed)
	}
}

// keepUpgraded keeps the first voter set that version 1 took on the plan's word. It reports false, and leaves the
// channel to begin like a new one, if version 1 gave this store no membership and the store can never have voted.
// Stores that were replaced before a channel's start may all be in that case, and then nobody could admit them.
func (ch *Channel) keepUpgraded(old *admissions, lostState bool) bool {
	first := ch.voterSets[0]
	keepsMemberships := ch.upgrade(old) && !lostState && len(old.grants) > 0
	ch.token, ch.seized, ch.admissions = 0, 0, nil
	decided := ch.LowWatermark.Below > ch.Cfg.First || slices.ContainsFunc(ch.Tracks, func(t *slots.Track) bool { return len(t.Ledger()) > 0 })
	if !keepsMemberships && !lostState && ch.self.history.Now.Incarnation == 0 && !decided && !ch.IsBound() {
		ch.voterSets = voterset.Chain{first}
		return false
	}
	if !keepsMemberships {
		ch.renounce()
	}
	return true
}

// upgrade adds the voter sets of version 1, and reports whether the store keeps its memberships on them.
func (ch *Channel) upgrade(old *admissions) bool {
	for site, tenures := range ch.Tenures {
		for _, tenure := range tenures[1:] {
			if ch.admitted(old, outcome.Site(site), tenure) {
				ch.followPlan(tenure.From)
			}
		}
	}
	return ch.grantedAll(old.grants)
}

// admitted reports whether the record shows that a tenure's store took over from another.
func (ch *Channel) admitted(old *admissions, site outcome.Site, tenure config.Tenure) bool {
	switch {
	case site != ch.Site:
		id := config.NameID(tenure.Store)
		return beginsWithin(old.fences[site], tenure, func(store uint64) bool { return store == id }) && ch.hadSeconder(old, site, tenure.From)
	case tenure.Store == ch.Store:
		return beginsWithin(old.grants, tenure, func(timeline.Slot) bool { return true })
	}
	// The old store was told nothing. That matters only if another site's is in the same case, and they make a pair.
	stopped := old.grants.At(tenure.From-1) != nil && old.grants.At(tenure.From) == nil
	return stopped && ch.sitesMovingAt(tenure.From) > 1
}

// hadSeconder reports whether the third site could have admitted a site's new store at slot n too. If its
// store is new as well, and this one never admitted it, it could not.
func (ch *Channel) hadSeconder(old *admissions, site outcome.Site, n timeline.Slot) bool {
	third := ch.Site.Third(site)
	tenure := ch.Tenures[third].At(n)
	id := config.NameID(tenure.Store)
	return tenure.From == config.Always || tenure.From == n ||
		slices.ContainsFunc(old.fences[third].Within(tenure.From, tenure.To), func(s span.Span[uint64]) bool { return s.Val == id })
}

func (ch *Channel) sitesMovingAt(n timeline.Slot) (count int) {
	for _, tenures := range ch.Tenures {
		if tenures.At(n).From == n {
			count++
		}
	}
	return count
}

// beginsWithin reports whether a run of matching values begins in a tenure. That need not be at its start,
// which shifts when a store that has retired is taken out of the plan.
func beginsWithin[T any](m span.Map[T], tenure config.Tenure, matches func(T) bool) bool {
	return slices.ContainsFunc(m.Within(tenure.From, tenure.To), func(s span.Span[T]) bool {
		before := m.At(s.From - 1)
		return s.From >= tenure.From && matches(s.Val) && (before == nil || !matches(before.Val))
	})
}

// grantedAll reports whether the grants let the store vote on all the undecided slots of its voter sets.
// They may stop after the channel's end, since version 1 went on moving a channel that had ended.
func (ch *Channel) grantedAll(grants span.Map[timeline.Slot]) bool {
	for _, tenure := range ch.Tenures[ch.Site] {
		benched := tenure.Store == ch.Store && tenure.From <= ch.voterSets.Last().From
		if from, to := grants.Hole(max(tenure.From, ch.LowWatermark.Below), min(tenure.To, ch.Cfg.End)); benched && from < to {
			return false
		}
	}
	return !slices.ContainsFunc(grants, func(g span.Span[timeline.Slot]) bool {
		return ch.LacksOutcome(max(g.From, ch.LowWatermark.Below), g.Val)
	})
}

func codeSpans[T any](c *codec.Coder, m *span.Map[T], value func(*codec.Coder, *T)) {
	end := config.Always
	codec.Slice(c, m, commit.MaxList, func(c *codec.Coder, s *span.Span[T]) {
		fields.Range(c, &s.From, &s.To)
		value(c, &s.Val)
		c.Check(s.From >= end, "ranges of slots are out of order")
		end = s.To
	})
}
