package importer

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// book is the takedowns that a node knows of. It is a released format.
type book struct {
	Cluster string           `json:"cluster,omitempty"` // its id, on disk
	Sealed  config.Takedowns `json:"sealed,omitempty"`  // by this store, and not yet known to be decided
	Decided config.Takedowns `json:"decided,omitempty"`
}

// takedowns returns those that are decided. That is so once stores at two sites have sealed one, whether or not they know it.
func (s Survey) takedowns(ctx context.Context, c *config.Cluster) (decided config.Takedowns, err error) {
	books := askAll[*book](ctx, s, c.Stores(), takedownsPath)
	var sealed config.Takedowns
	for _, b := range books {
		if b != nil {
			decided, sealed = decided.With(b.Decided...), sealed.With(b.Sealed...)
		}
	}
	for _, g := range c.Groups() {
		if !g.OnlyForControl() && sitesWhere(g.AllStores(), func(store string) bool { return books[store] != nil }) < 2 {
			return nil, fmt.Errorf("stores of group %s told their takedowns at fewer than two sites", config.GroupLabel(g.Name))
		}
	}
	for _, t := range sealed {
		has := func(store string) bool { return books[store] != nil && books[store].Sealed.Has(t) }
		mayHave := func(store string) bool {
			ch := c.Channel(t.Channel)
			return has(store) || books[store] == nil && ch != nil && slices.Contains(c.Voters(ch), store)
		}
		switch {
		case decided.Has(t):
		case sitesWhere(c.Stores(), has) >= 2:
			decided = decided.With(t)
		case sitesWhere(c.Stores(), mayHave) >= 2:
			return nil, fmt.Errorf("a takedown of channel %s may have been decided by a store that is down; start that, or run the takedown again", t.Channel)
		}
	}
	return decided, nil
}

// voters returns the stores that vote on each channel now, which during a move need not be the plan's. At a site that does not
// answer it takes the plan's.
func (s Survey) voters(ctx context.Context, c *config.Cluster) map[string]config.VoterSet {
	type status struct {
		Channels []struct {
			Name string        `json:"name"`
			Now  timeline.Slot `json:"now"`
		} `json:"channels"`
	}
	members, now := map[string][]config.Store{}, map[string]timeline.Slot{}
	statuses := askAll[status](ctx, s, c.Stores(), "/status")
	for _, store := range c.Stores() {
		for _, ch := range statuses[store.Name].Channels {
			members[ch.Name], now[ch.Name] = append(members[ch.Name], store), max(now[ch.Name], ch.Now)
		}
	}
	all := map[string]config.VoterSet{}
	for _, ch := range c.Channels {
		slot := min(max(now[ch.Name], ch.First), ch.End-1)
		var voters config.VoterSet
		for site := range outcome.Site(outcome.Sites) {
			voters[site] = c.Tenures(site, ch).At(slot).Store
		}
		// A store lists a channel for as long as it has any of its slots, so only the slot itself tells who votes on it.
		for _, store := range members[ch.Name] {
			if store.Name == voters[store.Site] {
				continue
			}
			own, _ := ask[[]json.RawMessage](ctx, s, store, fmt.Sprintf("/slots/%s?from=%d&to=%d", ch.Name, slot, slot+1))
			if len(own) > 0 {
				voters[store.Site] = store.Name
			}
		}
		all[ch.Name] = voters
	}
	return all
}
