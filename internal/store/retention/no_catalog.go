package retention

import (
	"cmp"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/holdings"
	"lockstep/internal/protocol/wire"
)

// Until an upgrade's import, and from a packager on a borrowed share, reports carry no terms. A store then takes each region to want
// everything. A slot must be in enough archives both by the plan's retentions and by those that the regions last stated.

// basis is what a report with no terms rests on.
type basis struct {
	keeps time.Duration // as reported, up to wire.Lasting
	holds uint64        // as reported
	// inForce is the longest retention that the region may have, or 0 if it has never said. A shorter one in the plan
	// waits for its notice, which only the region can count. It alone is saved, since the region may be away for longer than the store runs.
	inForce time.Duration
	planned time.Duration // the shortest retention that the plan has had since the report
}

// keeps returns the channel's retention in a region, up to wire.Lasting, or 0 if the plan has no such region.
func (p Plan) keeps(name string) time.Duration {
	for _, region := range p.Regions {
		switch {
		case region.Name != name:
		case p.Channel == nil:
			return upToLasting(region.Archive.Retention)
		default:
			return upToLasting(p.Channel.RetentionIn(region))
		}
	}
	return 0
}

// upToLasting takes a retention in which zero is for ever.
func upToLasting(retention time.Duration) time.Duration {
	return min(cmp.Or(retention, wire.Lasting), wire.Lasting)
}

func (b *basis) isOf(m *wire.Archived) bool {
	return b.keeps == upToLasting(m.Keeps) && b.holds == m.Holds
}

func (b *basis) take(m *wire.Archived, plan Plan, region string) {
	b.keeps, b.holds, b.planned = upToLasting(m.Keeps), m.Holds, plan.keeps(region)
	b.inForce = max(b.keeps, b.planned)
}

func (b *basis) follow(plan Plan, region string) {
	if plan.Channel == nil {
		return
	}
	b.planned = min(b.planned, plan.keeps(region)) // what a shorter retention deletes, a longer one does not bring back
	if b.inForce > 0 {
		b.inForce = max(b.inForce, plan.keeps(region))
	}
}

// under returns the report as Freeable is to count it. One with no terms passes over what its region has deleted, so it is
// valid only while nobody wants more of that region than when it was made.
func (r *report) under(terms wire.Terms, plan Plan) (counted holdings.Report, valid bool) {
	if r.Terms.Serial != 0 {
		return r.Report, true
	}
	counted = r.Report
	counted.Terms = terms
	if plan.Channel == nil {
		return counted, plan.Removed
	}
	wanted := plan.keeps(r.Region)
	outlastsTerms := terms.Serial == 0 || r.basis.keeps >= holdings.DutyOf(terms, r.Region).Keeps
	return counted, outlastsTerms && min(r.basis.keeps, r.basis.planned) >= wanted && r.basis.holds == plan.Channel.HoldsID()
}

func (ch *Recordings) plannedTerms() (terms wire.Terms) {
	everything := below(config.Forever)
	for _, region := range ch.plan.Regions {
		terms.Duties = append(terms.Duties, wire.Duty{Region: region.Name, Keeps: ch.plan.keeps(region.Name), Wanted: everything, Owed: everything})
	}
	return terms
}

// underNotice returns the planned terms with the retentions that may still be in force.
func (ch *Recordings) underNotice(planned wire.Terms) (terms wire.Terms) {
	for _, duty := range planned.Duties {
		r := ch.find(duty.Region)
		if r != nil && r.basis.inForce > 0 {
			duty.Keeps = max(duty.Keeps, r.basis.inForce)
		} else if !ch.plan.Removed {
			duty.Keeps = wire.Lasting
		}
		terms.Duties = append(terms.Duties, duty)
	}
	return terms
}
