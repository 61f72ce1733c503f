package config

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// MaxAssignments bounds those of a channel's stores that the plan remembers for one site.
const MaxAssignments = 12

// Assignments are the stores and encoders that the cluster has itself given a channel, each at one site, in place of its group's.
// They come from the control log and are no part of a file, so applying a file neither sees nor undoes them.
type Assignments struct {
	Stores   []Assignment          `json:"stores,omitempty"`  // in the order of From at each site
	Encoders [outcome.Sites]string `json:"encoders,omitzero"` // "" leaves a site to the group
	Owners   []OwnerAssignment     `json:"owners,omitempty"`
	Former   []Former              `json:"former,omitempty"`
}

// Assignment gives a site's membership to a store of any group. It holds until the site's next assignment, the channel's
// next move, or the store's `until`.
type Assignment struct {
	Site  outcome.Site `json:"site"`
	From  time.Time    `json:"from"`
	Store string       `json:"store,omitempty"` // "" gives the site back to the group
	// AtOnce says that the store before it has failed. The voters make up its copies, and do not wait for From, which a source that runs late may be minutes short of.
	AtOnce bool `json:"at_once,omitempty"`
	// Group is the store's; see Cluster.Resolve.
	Group string `json:"-"`
}

// IsHalfSpent reports whether a site has had so many stores that the rest of MaxAssignments must be kept for failures.
func (a Assignments) IsHalfSpent(site outcome.Site) bool {
	return len(slices.DeleteFunc(slices.Clone(a.Stores), func(s Assignment) bool { return s.Site != site })) >= MaxAssignments/2
}

// Equal reports whether two are alike in every field.
func (a Assignments) Equal(other Assignments) bool {
	sameOwners := func(x, y OwnerAssignment) bool { return x.Packagers == y.Packagers }
	sameHolders := a.Encoders == other.Encoders && slices.Equal(a.Stores, other.Stores) && slices.Equal(a.Former, other.Former)
	return sameHolders && slices.EqualFunc(a.Owners, other.Owners, sameOwners)
}

// Resolve returns assignments as a Channel has them: with each store's group, and without the nodes that have left the plan.
func (c *Cluster) Resolve(a Assignments) Assignments {
	a.Stores, a.Owners = slices.Clone(a.Stores), c.resolveOwners(a.Owners)
	for i, assignment := range a.Stores {
		store := c.Store(assignment.Store)
		if store == nil || store.Site != assignment.Site {
			a.Stores[i].Store = ""
		} else {
			a.Stores[i].Group = store.Group
		}
	}
	for site, name := range a.Encoders {
		if c.Encoder(outcome.Site(site), name) == nil {
			a.Encoders[site] = ""
		}
	}
	a.Former = keptFormer(a.Former, func(f *Former) bool { return c.Store(f.Node) != nil || c.Encoder(f.Site, f.Node) != nil })
	return a
}

// Encoder returns a site's encoder with that name, or nil.
func (c *Cluster) Encoder(site outcome.Site, name string) *Encoder {
	if name == "" {
		return nil
	}
	for i := range c.Sites[site].Encoders {
		if c.Sites[site].Encoders[i].Name == name {
			return &c.Sites[site].Encoders[i]
		}
	}
	return nil
}

// assignedAt returns the store that is assigned a site's membership in slot n, or "" if that is the group's to give.
func (ch *Channel) assignedAt(site outcome.Site, n timeline.Slot) string {
	var last Assignment
	for _, a := range ch.Assigned.Stores {
		if a.Site == site && ch.SlotFrom(a.From) <= n {
			last = a
		}
	}
	movedSince := func(m Move) bool { return m.At(site).After(last.From) && ch.SlotFrom(m.At(site)) <= n }
	if slices.ContainsFunc(ch.Moves, movedSince) {
		return ""
	}
	return last.Store
}

// AssignedAtOnce returns the first slot of a site's newest assignment that is to be made at once, or Always.
func (ch *Channel) AssignedAtOnce(site outcome.Site) timeline.Slot {
	for _, a := range slices.Backward(ch.Assigned.Stores) {
		if a.Site == site && a.AtOnce {
			return ch.SlotFrom(a.From)
		}
	}
	return Always
}

// MendedAt reports whether slot n is the first of an assignment that replaces a site's failed store.
func (ch *Channel) MendedAt(site outcome.Site, n timeline.Slot) bool {
	return slices.ContainsFunc(ch.Assigned.Stores, func(a Assignment) bool { return a.Site == site && a.AtOnce && ch.SlotFrom(a.From) == n })
}

// Heirs returns, in order, the stores that have been assigned a site's place since a channel's end. They vote on nothing,
// and only keep what the archives still lack.
func (c *Cluster) Heirs(site outcome.Site, ch *Channel) (names []string) {
	for _, a := range ch.Assigned.Stores {
		if a.Site == site && ch.SlotFrom(a.From) >= ch.End {
			names = append(names, cmp.Or(a.Store, c.HomeStore(site, ch, ch.End)))
		}
	}
	return names
}

// Keeper returns the store that answers for a site's copies of a channel once that has ended.
func (c *Cluster) Keeper(site outcome.Site, ch *Channel) string {
	line := c.Lineage(site, ch)
	return line[len(line)-1].Store
}

// Custody is Tenures, but once a channel has ended, a site's last heir has all its slots.
func (c *Cluster) Custody(site outcome.Site, ch *Channel, now time.Time) Tenures {
	if ch.Present(now) >= ch.End && len(c.Heirs(site, ch)) > 0 {
		return Tenures{{Always, Forever, c.Keeper(site, ch)}}
	}
	return c.Tenures(site, ch)
}

// HomeStore returns the store that a channel's group gives it at a site in slot n, whatever is assigned.
func (c *Cluster) HomeStore(site outcome.Site, ch *Channel, n timeline.Slot) string {
	unassigned := *ch
	unassigned.Assigned = Assignments{}
	return c.tenures(site, &unassigned).At(n).Store
}

// HomeEncoder returns the encoder that a channel's groups give it at a site, whatever is assigned.
func (c *Cluster) HomeEncoder(site outcome.Site, ch *Channel) string {
	unassigned := *ch
	unassigned.Assigned = Assignments{}
	return c.EncoderOf(site, &unassigned)
}

// WithStore returns a channel's assignments with one more. It replaces those of its site that begin no sooner.
func (c *Cluster) WithStore(ch *Channel, next Assignment) Assignments {
	for _, m := range ch.Moves {
		// A move that begins with the same slot would end it before it had any.
		if at := m.At(next.Site); at.After(next.From) && ch.SlotFrom(at) == ch.SlotFrom(next.From) {
			next.From = at.UTC()
		}
	}
	if next.Store == c.HomeStore(next.Site, ch, ch.SlotFrom(next.From)) {
		next.Store = "" // so that the channel follows later changes of its group's stores
	}
	all := ch.Assigned
	all.Stores = slices.DeleteFunc(slices.Clone(all.Stores), func(a Assignment) bool { return a.Site == next.Site && a.Store == "" && !a.From.Before(next.From) })
	for i, a := range all.Stores {
		// Its store may have been admitted already, so it keeps the channel in its share, though it gets no slot.
		if a.Site == next.Site && a.From.After(next.From) {
			all.Stores[i].From = next.From
		}
	}
	all.Stores = append(all.Stores, next)
	return c.Resolve(all)
}

// WithEncoder returns a channel's assignments with another encoder at a site.
func (c *Cluster) WithEncoder(ch *Channel, site outcome.Site, encoder string) Assignments {
	all := ch.Assigned
	all.Encoders[site] = unless(encoder, c.HomeEncoder(site, ch))
	return all
}

// EndedBy returns the assignments with an explicit end for each that one of some moves has ended. It would
// otherwise hold again once the move is folded into the channel's group.
func (a Assignments) EndedBy(moves []Move, now time.Time) Assignments {
	all := a.Stores
	a.Stores = nil
	for i, assignment := range all {
		a.Stores = append(a.Stores, assignment)
		ending := slices.IndexFunc(moves, func(m Move) bool { return m.At(assignment.Site).After(assignment.From) })
		if ending < 0 || assignment.Store == "" {
			continue
		}
		end := moves[ending].At(assignment.Site).UTC()
		endsSooner := func(later Assignment) bool { return later.Site == assignment.Site && !later.From.After(end) }
		if end.Before(now) && !slices.ContainsFunc(all[i+1:], endsSooner) {
			a.Stores = append(a.Stores, Assignment{Site: assignment.Site, From: end})
		}
	}
	return a
}

// WithinEndOf returns the assignments with each that replaces a failed store dated before a channel's end. They are dated by the hosts'
// clocks, so a late source can be given an end before one, and its last slots would go back to the failed store.
func (a Assignments) WithinEndOf(ch *Channel) Assignments {
	a.Stores = slices.Clone(a.Stores)
	var replaced outcome.SiteSet // earlier ones at those sites move too, which keeps the order
	for i, assignment := range slices.Backward(a.Stores) {
		if (assignment.AtOnce || replaced.Has(assignment.Site)) && ch.SlotFrom(assignment.From) >= ch.End {
			a.Stores[i].From, replaced = ch.Start(ch.End-1).UTC(), replaced.With(assignment.Site)
		}
	}
	return a
}

// Since returns the assignments without those that were over by a time.
func (a Assignments) Since(t time.Time) Assignments {
	all := a.Stores
	a.Stores = nil
	for i, assignment := range all {
		follows := func(later Assignment) bool { return later.Site == assignment.Site && later.From.Before(t) }
		isOver := slices.ContainsFunc(all[i+1:], follows) || assignment.Store == "" && assignment.From.Before(t)
		if !isOver {
			a.Stores = append(a.Stores, assignment)
		}
	}
	return a
}
