package status

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/store"
	"lockstep/internal/timeline"
)

// What a site's encoder delivered for a track's slot. All but Unknown are a store's own words.
const (
	Complete   = "complete"
	Short      = "short"
	Distrusted = "distrusted"
	Absent     = "absent"
	Unknown    = "unknown" // the site did not answer, or has left the slot to the archives
)

// What became of a track's slot, from least to most telling.
var outcomes = []string{Unknown, "open", "archived", "gap", "media"}

// History is what the three sites know of some slots of a channel.
type History struct {
	Channel string   `json:"channel"`
	Sites   []string `json:"sites"`  // the order of every Copies
	Tracks  []string `json:"tracks"` // the order of every Slot's Tracks
	Slots   []Slot   `json:"slots"`
}

// Slot is one slot on every track.
type Slot struct {
	Slot   timeline.Slot `json:"slot"`
	Start  time.Time     `json:"start"`
	Tracks []Track       `json:"tracks"`
	Why    []string      `json:"why"` // one sentence for each group of tracks that fared alike
}

// Track is one track's slot.
type Track struct {
	Outcome string              `json:"outcome"` // "media", "gap", "open", "archived" or "unknown"
	Digest  string              `json:"digest,omitempty"`
	Holders []string            `json:"holders,omitempty"` // sites known to hold the chosen bytes
	Copies  [outcome.Sites]Copy `json:"copies"`
}

// Copy is what one site's encoder delivered.
type Copy struct {
	Own    string `json:"own"`
	Chosen bool   `json:"chosen"` // it is the published one, byte for byte
}

// History asks, at each site, the stores that vote on the slots [from, to) of a channel.
func (c Client) History(ctx context.Context, ch *config.Channel, from, to timeline.Slot) History {
	from, to = max(from, ch.First), min(to, ch.End)
	var all sync.WaitGroup
	var asked [outcome.Sites][]*answer[[]store.SlotReport]
	for site := range outcome.Site(outcome.Sites) {
		for _, tenure := range c.Cluster.Tenures(site, ch) {
			node, err := c.Cluster.Node("store", tenure.Store)
			if first, end := max(from, tenure.From), min(to, tenure.To); err == nil && first < end {
				path := fmt.Sprintf("/slots/%s?from=%d&to=%d", ch.Name, first, end)
				asked[site] = append(asked[site], ask[[]store.SlotReport](ctx, c, &all, node, path))
			}
		}
	}
	all.Wait()
	var reports [outcome.Sites][]store.SlotReport
	for site := range asked {
		for _, a := range asked[site] {
			reports[site] = append(reports[site], a.said...)
		}
	}
	return merge(c.Cluster, ch, from, to, reports)
}

func merge(c *config.Cluster, ch *config.Channel, from, to timeline.Slot, reports [outcome.Sites][]store.SlotReport) History {
	h := History{Channel: ch.Name, Slots: []Slot{}}
	for _, site := range c.Sites {
		h.Sites = append(h.Sites, site.Name)
	}
	for _, track := range ch.Tracks {
		h.Tracks = append(h.Tracks, track.Name)
	}
	blank := Track{Outcome: Unknown, Copies: [outcome.Sites]Copy{{Own: Unknown}, {Own: Unknown}, {Own: Unknown}}}
	for n := from; n < to; n++ {
		h.Slots = append(h.Slots, Slot{Slot: n, Start: ch.Start(n).UTC(), Tracks: slices.Repeat([]Track{blank}, len(ch.Tracks))})
	}
	for site := range reports {
		for _, r := range reports[site] {
			// A site with another ladder says nothing that can be lined up.
			if r.Slot < from || r.Slot >= to || len(r.Tracks) != len(ch.Tracks) {
				continue
			}
			for i, said := range r.Tracks {
				h.Slots[r.Slot-from].Tracks[i].add(site, said)
			}
		}
	}
	for i := range h.Slots {
		h.Slots[i].Why = h.explain(h.Slots[i])
	}
	return h
}

func (t *Track) add(site int, said store.TrackReport) {
	if said.State != "archived" {
		t.Copies[site] = Copy{said.Own, said.Chosen}
	}
	if slices.Index(outcomes, said.State) > slices.Index(outcomes, t.Outcome) {
		t.Outcome, t.Digest = said.State, said.Digest
	}
	t.Holders = append(t.Holders, said.Holders...)
	slices.Sort(t.Holders)
	t.Holders = slices.Compact(t.Holders)
}
