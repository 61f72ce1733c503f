package blackouts

import (
	"maps"
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// pending is a blackout whose start, or later end, the control log has yet to record. It is not kept on disk: after a restart the store
// counts as having only just heard of it.
type pending struct {
	config.Blackout
	boundBelow timeline.Slot // below this, the store may have bound itself without knowing of the blackout
	saved      bool          // it will know of it after a crash

	// What firstOf has found. It is kept, since the outcomes may be archived and gone before the control log can be reached.
	first timeline.Slot
	known bool
}

// Reports is what a store's channels have to tell the control log.
type Reports struct {
	byChannel map[uint64]presentation.BlackoutReport
}

// All returns the reports of the channels that the cluster still has.
func (r *Reports) All(cluster *config.Cluster) (all []presentation.BlackoutReport) {
	maps.DeleteFunc(r.byChannel, func(_ uint64, report presentation.BlackoutReport) bool { return cluster.Channel(report.Channel) == nil })
	for _, id := range slices.Sorted(maps.Keys(r.byChannel)) {
		all = append(all, r.byChannel[id])
	}
	return all
}

func (ch *Channel) findPending() {
	var all []*pending
	for _, b := range ch.Blackouts.All {
		if ch.Cfg.IsConfirmed(b) && ch.Cluster.Edition >= ch.Blackouts.Edition { // a later plan may have undone that
			continue
		}
		i := slices.IndexFunc(ch.pending, func(p *pending) bool { return p.Equal(b) })
		if i >= 0 {
			all = append(all, ch.pending[i])
			continue
		}
		p := &pending{Blackout: b, boundBelow: ch.BoundBelow()}
		ch.Commits.AfterSync(func() { p.saved = true })
		all = append(all, p)
	}
	ch.pending = all
}

// Report notes the pending blackouts that have begun as far as this store can vouch. The control log believes two voters of one voter set.
// stays says that the store is on the last voter set and has promised nothing about the next, whose members will therefore hear of them;
// or that there is to be no next, since the channel has ended.
func (ch *Channel) Report(voterSet uint64, stays bool) {
	report := presentation.BlackoutReport{Channel: ch.Cfg.Name, VoterSet: voterSet, Edition: ch.Blackouts.Edition}
	for _, p := range ch.pending {
		if !stays || !p.saved {
			continue
		}
		if !p.known {
			p.first, p.known = ch.firstOf(p)
		}
		if p.known {
			report.Starts = append(report.Starts, config.BlackoutStart{Blackout: p.Blackout, First: p.first})
		}
	}
	if len(report.Starts) == 0 {
		delete(ch.reports.byChannel, ch.ID)
		return
	}
	if ch.reports.byChannel == nil {
		ch.reports.byChannel = map[uint64]presentation.BlackoutReport{}
	}
	ch.reports.byChannel[ch.ID] = report
}

// firstOf returns the first slot of the segment from which every decided one has the blackout, or the blackout's end if it came
// too late for all. That is known once the segment is decided, and so is every slot on which the store had bound itself before.
func (ch *Channel) firstOf(p *pending) (first timeline.Slot, known bool) {
	lead, to := ch.Lead(), min(p.To, ch.Cfg.End)
	from := max(p.From, ch.LowWatermark.Below)
	for _, membership := range ch.Memberships {
		if !membership.Mine {
			from = max(from, membership.To) // the store never learns those outcomes
		}
	}
	if from >= to {
		return 0, false
	}
	first = from
	var record outcome.Digest
	var has bool
	for _, decided := range lead.Ledger().Within(from, to) {
		if named := decided.Val.Names.Record(); named != record {
			r, err := presentation.Decode(lead.Init(named))
			if err != nil && !named.IsZero() {
				return 0, false // it is on its way
			}
			record, has = named, err == nil && slices.ContainsFunc(r.Blackouts, p.SameStart)
		}
		if !has {
			first = decided.To
		}
	}
	if first < to {
		first = ch.Cfg.Slots(ch.Cfg.SegmentFrom(first))
	}
	undecided, _ := lead.Ledger().Hole(from, config.Forever)
	if first >= to {
		return p.To, undecided >= to
	}
	return first, undecided >= min(max(p.boundBelow, first+1), to)
}
