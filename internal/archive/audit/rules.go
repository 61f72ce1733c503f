package audit

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/upgrade"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
)

// A wiped archive lacks every span, and each reading of the rules costs the log an entry. So they are read again only after
// rulesLast, or for a span that lies within expiresWithin of the retention's edge.
const rulesLast, expiresWithin = time.Second, 3 * time.Minute

// rules is what one region should have of one channel.
type rules struct {
	catalog *catalog.State // empty if there is none to be had
	// guessed is why the rest goes by the plan and the clock, and not by the catalog.
	guessed error
	readAt  time.Time

	planned time.Duration // the plan's retention, if there is no catalog
	owed    reconcile.Slots
	from    timeline.Slot // where that part of owed starts which the retention keeps; the rest is held
	due     timeline.Slot // what it owes below this should be recorded by now, whatever the stores and other regions say
}

// readRules asks any packager for the catalog. An archive can be verified while the cluster is down, so failing that it takes the plan's
// word, less what an earlier release has marked as expired.
func readRules(ctx context.Context, cluster *config.Cluster, creds reader.Credentials, region string, own reader.Set, ch *config.Channel) (rules, error) {
	r := rules{readAt: time.Now()}
	r.catalog, r.guessed = reader.First(ctx, reader.Others(cluster, "", "", creds), func(ctx context.Context, s *reader.Reader) (*catalog.State, error) {
		packager, said := s.Reader.(blob.Remote), new(catalog.State)
		err := mtls.Call(ctx, packager.Client, http.MethodGet, packager.URL+ownership.CatalogPath+ch.Name, nil, said)
		return said, cmp.Or(err, said.Validate())
	})
	if r.guessed != nil {
		r.catalog = new(catalog.State)
	}
	grid, terms := reconcile.Grid{Channel: ch, Span: cluster.ArchiveSpan}, r.catalog.Terms(ch.Name)
	if _, known := terms.Of(region); !known {
		marked, err := reader.First(ctx, own, func(ctx context.Context, s *reader.Reader) (timeline.Slot, error) {
			return upgrade.ExpiredBelow(ctx, s, ch)
		})
		if err != nil {
			return r, err
		}
		planned := cluster.Regions[slices.IndexFunc(cluster.Regions, func(r config.Region) bool { return r.Name == region })]
		r.planned = ch.RetentionIn(planned)
		now, record := catalog.At(time.Now()), upgrade.Record{Own: catalog.InForce{Keeps: r.planned}}
		terms = record.Interim(grid, planned, now, marked)
		terms.Mark = now
	}

	duty, _ := terms.Of(region)
	r.owed, r.from = grid.Touching(duty.Owed), ch.End
	retained := r.owed.Intersect(grid.Touching(catalog.Range(terms.Mark.Add(-duty.Keeps), catalog.Never)))
	if len(retained) > 0 {
		r.from = retained[0]
	}
	r.due = dueBelow(ctx, grid, r.catalog.Terms(ch.Name), region, own)
	return r, nil
}

// departed names the regions that have left the plan, and owe some of the slots [from, to) that no region in it does.
func (r rules) departed(g reconcile.Grid, from, to timeline.Slot) (names []string) {
	duties, unowed := r.catalog.Terms(g.Channel.Name).Duties, reconcile.Range(from, to)
	for _, duty := range duties {
		if !duty.Left {
			unowed = unowed.Minus(g.Touching(duty.Owed))
		}
	}
	for _, duty := range duties {
		if duty.Left && len(unowed.Intersect(g.Touching(duty.Owed))) > 0 {
			names = append(names, duty.Region)
		}
	}
	return names
}

// Departed says that regions which have left the plan keep what the others do not.
func Departed(regions []string) string {
	return "some is kept only by " + strings.Join(regions, " and ") + ", which left the plan; see lockstep status"
}

// dueBelow returns how far a region once came, or the channel's end once that is well past.
func dueBelow(ctx context.Context, g reconcile.Grid, terms catalog.Terms, region string, own reader.Set) timeline.Slot {
	ch := g.Channel
	end, _ := own.DecidedEnd(ctx, ch)
	if ch.Archived || end <= overdueBelow(ch, g.Span) {
		return end
	}
	terms.Duties = slices.DeleteFunc(terms.Duties, func(d catalog.Duty) bool { return d.Region != region })
	return min(reconcile.Recorded(g, terms), end)
}

func (v *Verifier) rulesOf(ctx context.Context, ch *config.Channel) (rules, error) {
	return readRules(ctx, v.cluster, v.creds, v.own.Region, reader.Alone(v.own), ch)
}

// stillOwes is asked when something is missing, since retention may have overtaken the check.
func (a *audit) stillOwes(ctx context.Context, slot timeline.Slot) bool {
	mayHaveExpired := time.Since(a.rules.readAt) > rulesLast || a.ch.Start(slot).Sub(a.ch.Start(a.rules.from)) < expiresWithin
	if mayHaveExpired && a.rules.owed.Overlaps(slot, slot+1) && a.rules.guessed == nil {
		fresh, err := a.rulesOf(ctx, a.ch)
		if err == nil && fresh.guessed == nil {
			a.rules = fresh
		}
	}
	return a.rules.owed.Overlaps(slot, slot+1)
}
