package audit

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/claim"
	"lockstep/internal/archive/shelf"
	"lockstep/internal/cluster/config"
)

// Replaced has, for each region that may have had another archive than the one that it answers from, the
// latest time of the source that the other can hold. That one may only be unmounted.
type Replaced map[string]time.Time

// FindReplaced compares each region's archive with those that the other regions have seen it have.
func FindReplaced(ctx context.Context, cluster *config.Cluster, creds shelf.Credentials) Replaced {
	type notes struct {
		own   claim.Claim
		known map[string]claim.Known
	}
	// A region that fails here is taken as replaced, so the error adds nothing.
	answers, _ := shelf.Each(ctx, shelf.Others(cluster, "", "", creds), func(ctx context.Context, s *shelf.Shelf) (n notes, err error) {
		if n.own, err = claim.Read(ctx, s); err != nil && !errors.Is(err, blob.ErrNotFound) {
			return n, err
		}
		n.known = map[string]claim.Known{}
		for _, region := range cluster.Regions {
			if n.known[region.Name], err = claim.ReadKnown(ctx, s, region.Name); err != nil {
				return n, err
			}
		}
		return n, nil
	})
	replaced := Replaced{}
	for _, region := range cluster.Regions {
		its, answered := answers[region.Name]
		hadAnother := !answered && len(region.Packagers) > 0
		for _, other := range answers {
			for id := range other.known[region.Name] {
				hadAnother = hadAnother || answered && id != its.own.ID
			}
		}
		since := time.Unix(its.own.Staked, 0)
		if its.own.ID == 0 {
			since = time.Now()
		}
		if hadAnother {
			replaced[region.Name] = since.Add(cluster.MaxSourceSkew)
		}
	}
	return replaced
}

// Beyond returns the regions whose other archive may hold more of a channel than all that answered.
func (r Replaced) Beyond(ch *config.Channel, all Recording) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r)), func(region string) bool {
		return min(ch.SlotAt(r[region]), ch.End, all.End) <= all.Below
	})
}
