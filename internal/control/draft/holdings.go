package draft

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/control/catalog"
	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/holdings"
	"lockstep/internal/protocol/wire"
)

// The stores say what they still hold; see Draft.Holdings. The catalog knows only how far each archive once came with what it then
// owed, which passes over holes and over what it has come to want since. So it can put a change in doubt, and never shows one safe.

// Answers is each store's word on each of its channels. A store that did not answer has nil.
type Answers map[string]map[string]StoreSays

// Holdings returns what some stores have said of a channel.
func (d *Draft) Holdings(a Answers, channel string, stores []string) holdings.Channel {
	all := a.holdings(channel, stores)
	if nodes, err := d.nodes(); err == nil {
		for i := range all {
			if store := nodes.Nodes().Store(all[i].Name); store != nil {
				all[i].Site = store.Site
			}
		}
	}
	return all
}

// holdings leaves out the stores' sites, which a release does not depend on.
func (a Answers) holdings(channel string, stores []string) (all holdings.Channel) {
	for _, name := range stores {
		store := holdings.Store{Name: name}
		if a[name] != nil && !a[name][channel].Unstated {
			store.Statement = cmp.Or(a[name][channel].Holdings, new(holdings.Statement))
		}
		all = append(all, store)
	}
	return all
}

// showArchived reports whether some stores' word proves that the archives have a channel's slots. Only the catalog guards one that makes no statement.
func (a Answers) showArchived(channel string, stores []string, slots holdings.Slots) bool {
	return !slices.ContainsFunc(stores, func(store string) bool { return a[store][channel].Unstated }) && a.holdings(channel, stores).Archived(slots)
}

// recordedBefore returns the first time whose slots of a channel the stores must keep, even if each archive has all up to its reach.
// It gives holdings.Freeable times in place of slots.
func (d *Draft) recordedBefore(channel string) time.Time {
	var (
		terms    wire.Terms
		reports  []holdings.Report
		furthest catalog.Time
	)
	d.state.ReadCatalog(func(c *catalog.State) {
		for _, duty := range c.Terms(channel).Duties {
			if duty.Left {
				continue
			}
			terms.Duties = append(terms.Duties, wire.Duty{Region: duty.Region, Keeps: min(duty.Keeps, wire.Lasting), Wanted: asSlots(duty.Wanted)})
			if last := len(duty.Archives) - 1; last >= 0 {
				archive := duty.Archives[last]
				reports = append(reports, holdings.Report{Region: duty.Region, Archive: archive.ID, Verified: asSlots(catalog.Range(0, archive.Reached))})
				furthest = max(furthest, archive.Reached)
			}
		}
	})
	return min(catalog.Time(holdings.Freeable(terms, reports).Twice.FirstMissing(0)), furthest).UTC()
}

func asSlots(times catalog.Set) (slots holdings.Slots) {
	for _, t := range times {
		slots = append(slots, timeline.Slot(t))
	}
	return slots
}

// checkHoldings keeps a channel in the plan while the catalog shows that the archives lack its slots. Of a store or a move
// it leaves the last word to the stores, since any other channel can hold the catalog back.
func (d *Draft) checkHoldings(old, next *config.Cluster) error {
	var all []config.Holding
	for _, ch := range old.Channels {
		recorded := d.recordedBefore(ch.Name)
		archived := ch.SlotAt(recorded)
		if d.record(ch.Name).Restored.After(recorded) {
			archived = ch.First
		}
		all = append(all, config.Holding{Channel: ch.Name, Archived: archived, Decided: min(ch.End, ch.SlotAt(d.now))})
	}
	unproved, err := config.CheckHoldings(old, next, d.now, all)
	for _, h := range unproved {
		d.inquireOfArchives(old, old.Channel(h.Channel), h.Archived)
	}
	return err
}

// EarlierChannelsOf returns the active channels of which a store MayHold any slot.
func (d *Draft) EarlierChannelsOf(store string) (names []string) {
	nodes, err := d.nodes()
	if err != nil || nodes.Nodes().Store(store) == nil {
		return nil
	}
	for _, record := range d.tagged(state.GroupTag(config.GroupLabel(nodes.Nodes().Store(store).Group))) {
		if len(d.MayHold(record.Name, store)) > 0 {
			names = append(names, record.Name)
		}
	}
	return names
}

// Given returns the slots of a store's tenures of a channel, but for those that have yet to begin.
func (d *Draft) Given(channel, store string) holdings.Slots {
	_, ch, err := d.parsed(channel)
	if err != nil {
		return nil
	}
	nodes, _ := d.nodes() // parsed has checked it
	return d.given(nodes.Nodes(), ch, store)
}

// MayHold is Given, but the heir of a channel that has ended may hold any of its slots.
func (d *Draft) MayHold(channel, store string) holdings.Slots {
	_, ch, err := d.parsed(channel)
	if err != nil {
		return nil
	}
	nodes, _ := d.nodes() // parsed has checked it
	c := nodes.Nodes()
	if s := c.Store(store); s != nil && ch.Present(d.now) >= ch.End && slices.Contains(c.Heirs(s.Site, ch), store) {
		return span.Range(ch.First, ch.End)
	}
	return d.given(c, ch, store)
}

func (d *Draft) given(c *config.Cluster, ch *config.Channel, store string) (slots holdings.Slots) {
	for site := range outcome.Site(outcome.Sites) {
		for _, t := range c.Lineage(site, ch) {
			if from := max(t.From, ch.First); t.Store == store && from <= ch.Present(d.now) {
				slots = slots.Union(span.Range(from, min(t.To, ch.End)))
			}
		}
	}
	return slots
}

// AwaitsHeir reports whether a channel has ended, and its site's part in it is still with a drained store.
func (d *Draft) AwaitsHeir(channel, store string) bool {
	_, ch, err := d.parsed(channel)
	if err != nil {
		return false
	}
	nodes, _ := d.nodes() // parsed has checked it
	s := nodes.Nodes().Store(store)
	return s != nil && s.Drain && ch.Present(d.now) >= ch.End && nodes.Nodes().Keeper(s.Site, ch) == store
}
