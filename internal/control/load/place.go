package load

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Place returns the group for a new channel: the least busy one that suits it and has room, and where possible one whose stores
// are all well. If none has room it returns the nearest miss, for which Reserve gives the reason.
func (r *Room) Place(ch *config.Channel, groups []*config.Group, suits func(placed *config.Channel) bool) string {
	var ranks []rank
	for _, g := range groups {
		ranks = append(ranks, r.rank(g, ch, StoreDemand(r.Nodes, ch, ch.First), EncoderDemand(ch, ch.First)))
	}
	slices.SortStableFunc(ranks, func(a, b rank) int { return cmp.Or(a.unusable-b.unusable, cmp.Compare(a.share, b.share)) })
	var misses []string
	placed := *ch
	for _, candidate := range ranks {
		placed.Group = candidate.group
		if !suits(&placed) {
			continue
		}
		isTooMuch := func(b Booking) bool { return b.Demand != Demand{} && r.Admits(b.Node, b.Period, b.Demand) != nil }
		if !slices.ContainsFunc(Bookings(r.Nodes, &placed, r.now), isTooMuch) {
			return placed.Group
		}
		misses = append(misses, placed.Group)
	}
	return append(misses, ranks[0].group)[0]
}

// Takers returns the stores of a site that the plan lets take channels: those that carry them by now, and are not drained or to leave.
func Takers(c *config.Cluster, site outcome.Site, now time.Time) (names []string) {
	for _, s := range c.Sites[site].Stores {
		if !s.Drain && !s.From.After(now) && s.Until.IsZero() && len(c.Group(s.Group).Packagers) > 0 {
			names = append(names, s.Name)
		}
	}
	return names
}

// rank is how well a group would do for a channel.
type rank struct {
	group    string
	unusable int     // stores and encoders that are unwell or drained
	share    float64 // the mean over its stores, or its encoders, at the site where that is highest
}

func (r *Room) rank(g *config.Group, ch *config.Channel, ofStore, ofEncoder Demand) rank {
	result, during := rank{group: g.Name}, Rest(ch, r.now)
	shareOf := func(node string, drained bool, need Demand) float64 {
		if drained || r.Health(node).Unfit() {
			result.unusable++
		}
		return r.Share(node, during, need)
	}
	for site := range g.Stores {
		var stores, encoders float64
		for _, s := range g.Stores[site] {
			stores += shareOf(s.Name, s.Drain, ofStore)
		}
		for _, e := range g.Encoders[site] {
			if ch.IsCutByCluster() {
				encoders += shareOf(e.Name, e.Drain, ofEncoder) / float64(len(g.Encoders[site]))
			}
		}
		staying := slices.DeleteFunc(slices.Clone(g.Stores[site]), func(s config.Store) bool { return !s.Until.IsZero() })
		result.share = max(result.share, stores/float64(max(len(staying), 1)), encoders)
	}
	return result
}

// Claim is the bookings that a change would give a channel.
type Claim struct {
	Channel  string
	Bookings []Booking
	// OnAir says that it has started. It may then go on at its nodes however full they are: a match that runs long is never cut off.
	OnAir bool
	// IsFarAhead says that there is time to add machines for it.
	IsFarAhead bool
}

// Reserve books all the claims, or none if a node has no room for what one of them adds.
func (r *Room) Reserve(claims []Claim) error {
	before := make([][]Booking, len(claims))
	for i, claim := range claims { // all first, since one may free the room that another takes
		before[i] = r.Booked(claim.Channel)
		r.Book(claim.Channel, claim.Bookings)
	}
	var err error
	for i := 0; i < len(claims) && err == nil; i++ {
		err = r.checkClaim(claims[i], before[i])
	}
	for i := 0; i < len(claims) && err != nil; i++ {
		r.Book(claims[i].Channel, before[i])
	}
	return err
}

func (r *Room) checkClaim(claim Claim, before []Booking) error {
	for _, b := range claim.Bookings {
		hadIt := slices.ContainsFunc(before, func(had Booking) bool {
			covers := had.From <= b.From && had.To >= b.To && had.Cores >= b.Cores && had.Disk >= b.Disk
			return had.Node == b.Node && (covers || claim.OnAir)
		})
		if hadIt || claim.IsFarAhead || b.Demand == (Demand{}) {
			continue
		}
		err := r.Admits(b.Node, b.Period, Demand{})
		if err != nil {
			return fmt.Errorf("there is no room for channel %s: %w; add machines, or end other channels", claim.Channel, err)
		}
	}
	return nil
}
