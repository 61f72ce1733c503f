package config

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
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

// Tenures spreads a channel over a site's configured stores, never the live ones, by rendezvous
// hashing. It is too slow for each message: keep the result until the next reload.
func (c *Cluster) Tenures(site outcome.Site, ch *Channel) Tenures {
	slot := func(t time.Time, unset timeline.Slot) timeline.Slot {
		if t.IsZero() {
			return unset
		}
		return ch.SlotFrom(t)
	}
	stores := c.Sites[site].Stores
	changes := []timeline.Slot{ch.First}
	for _, s := range stores {
		changes = append(changes, max(slot(s.From, Always), ch.First), max(slot(s.Until, Always), ch.First))
	}
	slices.Sort(changes)

	var ts Tenures
	for _, n := range slices.Compact(changes) {
		var serving []string
		for _, s := range stores {
			if slot(s.From, Always) <= n && n < slot(s.Until, Forever) {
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

// EncoderOf returns the name of the encoder that cuts a channel at a site, or "" if it has none.
func (c *Cluster) EncoderOf(site outcome.Site, ch *Channel) string {
	var places []string
	encoders := c.Sites[site].Encoders
	for _, e := range encoders {
		places = append(places, cmp.Or(e.Beside, e.Name))
	}
	if i := slices.Index(places, Rendezvous(ch.Name, places)); i >= 0 {
		return encoders[i].Name
	}
	return ""
}

// Preference returns the order in which sites' pictures are chosen for slot n: the channel's own,
// with drained sites last.
func (c *Cluster) Preference(ch *Channel, n timeline.Slot) [outcome.Sites]outcome.Site {
	drained := func(site outcome.Site) int {
		if from := c.Sites[site].DrainFrom; !from.IsZero() && n >= ch.SlotFrom(from) {
			return 1
		}
		return 0
	}
	order := ch.Order
	slices.SortStableFunc(order[:], func(a, b outcome.Site) int { return drained(a) - drained(b) })
	return order
}

// Rendezvous returns the node that key belongs to, or "" if there is none.
func Rendezvous(key string, nodes []string) string {
	if len(nodes) == 0 {
		return ""
	}
	return slices.MaxFunc(nodes, func(a, b string) int {
		return cmp.Compare(NameID(key+"\x00"+a), NameID(key+"\x00"+b))
	})
}
