package config

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Always is the start of a range of slots that has none.
const Always timeline.Slot = math.MinInt64

// Tenure says that Store is its site's voter for a channel's slots [From, To).
type Tenure struct {
	From, To timeline.Slot
	Store    string
}

// Tenures is a site's voters for one channel, in order, from Always to Forever.
type Tenures []Tenure

// At returns the tenure that slot n lies in.
func (ts Tenures) At(n timeline.Slot) Tenure {
	for _, t := range ts {
		if n < t.To {
			return t
		}
	}
	return ts[len(ts)-1]
}

// placement is a channel's voters at every site. They are worked out when they are first needed.
type placement struct {
	channel *Channel
	// A Builder keeps these, so that it need not read a channel that has not changed.
	id     uint64
	groups []string

	once             sync.Once
	tenures, lineage [outcome.Sites]Tenures
}

func newPlacement(ch *Channel) *placement {
	return &placement{channel: ch, id: ch.ID(), groups: ch.Groups()}
}

// placementOf returns nil unless the cluster is placed, and has that very channel.
func (c *Cluster) placementOf(ch *Channel) *placement {
	if c.index == nil {
		return nil
	}
	p := c.index.placements[ch.ID()]
	if p == nil || p.channel != ch {
		return nil
	}
	p.once.Do(func() {
		for site := range outcome.Site(outcome.Sites) {
			p.tenures[site], p.lineage[site] = slices.Clip(c.tenures(site, ch)), slices.Clip(c.lineage(site, ch))
		}
	})
	return p
}

// Tenures spreads a channel over its group's configured stores at a site, never the live ones, by
// rendezvous hashing, unless it has an Assignment there. Every node learns from it who votes on what. The result must not be changed.
func (c *Cluster) Tenures(site outcome.Site, ch *Channel) Tenures {
	p := c.placementOf(ch)
	if p != nil {
		return p.tenures[site]
	}
	return c.tenures(site, ch)
}

// Lineage is Tenures, and before them the stores that may vote until the first of those replaces them: the one that the
// channel's creation named, and those that would have had the channel had it always run. After them come its Heirs, with no slots.
// The result must not be changed.
func (c *Cluster) Lineage(site outcome.Site, ch *Channel) Tenures {
	p := c.placementOf(ch)
	if p != nil {
		return p.lineage[site]
	}
	return c.lineage(site, ch)
}

func (c *Cluster) lineage(site outcome.Site, ch *Channel) Tenures {
	always := *ch
	always.First = Always
	line, first := c.tenures(site, &always), ch.Creation.Voters[site]
	for _, heir := range c.Heirs(site, ch) {
		line = append(line, Tenure{Forever, Forever, heir})
	}
	inLine := slices.ContainsFunc(line, func(t Tenure) bool { return t.Store == first && t.From <= ch.First })
	if first == "" || inLine || c.Store(first) == nil || !slices.Contains(ch.Groups(), c.Store(first).Group) {
		return line
	}
	return slices.Insert(line, 0, Tenure{Always, Always, first})
}

func (c *Cluster) tenures(site outcome.Site, ch *Channel) Tenures {
	slot := func(t time.Time, unset timeline.Slot) timeline.Slot {
		if t.IsZero() {
			return unset
		}
		return ch.SlotFrom(t)
	}
	var stores []Store
	for _, group := range ch.Groups() {
		stores = append(stores, c.nodesOf(group).Stores[site]...)
	}
	changes := []timeline.Slot{ch.First}
	for _, s := range stores {
		changes = append(changes, max(slot(s.From, Always), ch.First), max(slot(s.Until, Always), ch.First))
	}
	for _, m := range ch.Moves {
		changes = append(changes, max(ch.SlotFrom(m.At(site)), ch.First))
	}
	for _, a := range ch.Assigned.Stores {
		changes = append(changes, max(ch.SlotFrom(a.From), ch.First))
	}
	slices.Sort(changes)

	var ts Tenures
	for _, n := range slices.Compact(changes) {
		if n >= ch.End {
			break // a channel that has ended stays where it was
		}
		var serving []string
		group, assigned := ch.groupAt(site, n), ch.assignedAt(site, n)
		for _, s := range stores {
			serves := slot(s.From, Always) <= n && n < slot(s.Until, Forever)
			if serves && s.Name == assigned {
				serving = []string{assigned}
				break
			}
			if serves && s.Group == group {
				serving = append(serving, s.Name)
			}
		}
		switch owner := Rendezvous(ch.Name, serving); {
		case len(ts) == 0:
			ts = Tenures{{Always, Forever, owner}}
		case ts[len(ts)-1].Store != owner:
			ts[len(ts)-1].To = n
			ts = append(ts, Tenure{n, Forever, owner})
		}
	}
	return ts
}

// groupAt returns the group whose store at a site votes on slot n.
func (ch *Channel) groupAt(site outcome.Site, n timeline.Slot) string {
	group := ch.Group
	for _, m := range ch.Moves {
		if n >= ch.SlotFrom(m.At(site)) {
			group = m.To
		}
	}
	return group
}

// Preference returns the order in which sites' pictures are chosen for slot n: the channel's own,
// with a drained site after the others and the tiebreaker last.
func (c *Cluster) Preference(ch *Channel, n timeline.Slot) [outcome.Sites]outcome.Site {
	demotion := func(site outcome.Site) int {
		switch {
		case c.Sites[site].Tiebreaker:
			return 2
		case c.Drained(site, ch, n):
			return 1
		}
		return 0
	}
	order := ch.Order
	if ch.Spread() {
		order = spreadOrders[ch.ID()%uint64(len(spreadOrders))]
	}
	if demotion(0)+demotion(1)+demotion(2) > 0 {
		slices.SortStableFunc(order[:], func(a, b outcome.Site) int { return demotion(a) - demotion(b) })
	}
	return order
}

// Drained reports whether a site is being drained as of a channel's slot n.
func (c *Cluster) Drained(site outcome.Site, ch *Channel, n timeline.Slot) bool {
	from := c.Sites[site].DrainFrom
	return !from.IsZero() && n >= ch.SlotFrom(from)
}

// Spread reports whether the channel gives no order of its own.
func (ch *Channel) Spread() bool { return ch.Order == [outcome.Sites]outcome.Site{} }

// spreadOrders are shared out among the channels that give no order. Every link then carries a sixth of
// the bytes that cross between sites, and when a site dies the other two each send half of its share.
var spreadOrders = [...][outcome.Sites]outcome.Site{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}}

// Rendezvous returns the node that key belongs to, or "" if there is none.
func Rendezvous(key string, nodes []string) string {
	if len(nodes) == 0 {
		return ""
	}
	return slices.MaxFunc(nodes, func(a, b string) int {
		return cmp.Compare(NameID(key+"\x00"+a), NameID(key+"\x00"+b))
	})
}
