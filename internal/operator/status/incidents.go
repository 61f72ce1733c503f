package status

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"time"

	"lockstep/internal/packager/incident"
	"lockstep/internal/plan/config"
)

// namesShown is how many channels or stores a sentence names.
const namesShown = 3

// Incidents is the recent trouble of a cluster or a channel.
type Incidents struct {
	Incidents []Incident `json:"incidents"` // newest first
	// Silent is the packagers that did not answer. What only they saw is missing.
	Silent []string `json:"silent,omitempty"`
}

// Incident is one stretch of trouble, over all the channels and regions that it touched.
type Incident struct {
	Kind incident.Kind `json:"kind"`
	incident.Run
	Names   []string `json:"names"` // up to eight of the channels or stores; From is the first one's
	Count   int      `json:"count"` // of channels or stores; a packager that restarted can make it too low
	Regions []string `json:"regions"`
	What    string   `json:"what"`
}

// Incidents asks a channel's owners, or with no channel every packager, and the stores.
func (c Client) Incidents(ctx context.Context, ch *config.Channel) Incidents {
	path := "/incidents"
	if ch != nil {
		path += "?channel=" + url.QueryEscape(ch.Name)
	}
	return sumUpIncidents(c.Cluster, askOwnersAndStores[[]incident.Incident](ctx, c, ch, path))
}

// PeriodOf returns when the runs began that make up an incident. That is the last of its kind to have begun by a time.
func (all Incidents) PeriodOf(kind incident.Kind, began time.Time) (_ incident.Period, exists bool) {
	var next time.Time
	for _, i := range all.Incidents {
		switch {
		case i.Kind != kind:
		case i.From.After(began):
			next = beforeRounding(i.From)
		case !next.IsZero() && next.Before(i.To):
			return incident.Period{Kind: kind, From: beforeRounding(i.From), To: next}, true
		default:
			return incident.Period{Kind: kind, From: beforeRounding(i.From), To: i.To}, true
		}
	}
	return incident.Period{}, false
}

// Starts asks every node which channels' trouble began in a period.
func (c Client) Starts(ctx context.Context, period incident.Period) incident.Starts {
	starts := incident.Starts{}
	for _, a := range askOwnersAndStores[incident.Starts](ctx, c, nil, "/incidents/starts?"+period.Query()) {
		for name, at := range a.said {
			starts.Add(name, roundedUp(at))
		}
	}
	return starts
}

// roundedUp returns a slot's start to the millisecond. It still lies in the slot, so it can be given to --slot.
func roundedUp(start time.Time) time.Time {
	return start.Add(time.Millisecond - 1).Truncate(time.Millisecond)
}

// beforeRounding returns the earliest time that is rounded up to one.
func beforeRounding(rounded time.Time) time.Time { return rounded.Add(1 - time.Millisecond) }

func askOwnersAndStores[T any](ctx context.Context, c Client, ch *config.Channel, path string) map[string]*answer[T] {
	var all sync.WaitGroup
	asked := askOwners[T](ctx, c, &all, ch, path)
	for _, s := range c.Cluster.Stores() {
		node, err := c.Cluster.Node("store", s.Name)
		if err == nil {
			asked[s.Name] = ask[T](ctx, c, &all, node, path)
		}
	}
	all.Wait()
	return asked
}

// askOwners asks a channel's owners in every region, or with no channel every packager. The answers are by node.
func askOwners[T any](ctx context.Context, c Client, all *sync.WaitGroup, ch *config.Channel, path string) map[string]*answer[T] {
	asked := map[string]*answer[T]{}
	for _, p := range c.Cluster.Packagers() {
		if ch != nil {
			if owners := c.Cluster.Owners(p.Region, ch); !slices.Contains(owners[:], p.Name) {
				continue
			}
		}
		if node, err := c.Cluster.Node("packager", p.Name); err == nil {
			asked[p.Name] = ask[T](ctx, c, all, node, path)
		}
	}
	return asked
}

func sumUpIncidents(c *config.Cluster, asked map[string]*answer[[]incident.Incident]) Incidents {
	sum := Incidents{Incidents: []Incident{}}
	var said []incident.Incident
	for _, p := range c.Packagers() {
		if a := asked[p.Name]; a != nil && a.err != nil {
			sum.Silent = append(sum.Silent, p.Name)
		} else if a != nil {
			said = append(said, a.said...)
		}
	}
	for _, s := range c.Stores() { // one that is silent is an incident of its own
		if asked[s.Name] != nil {
			said = append(said, asked[s.Name].said...)
		}
	}
	for _, g := range slices.Backward(incident.Group(said)) {
		for _, region := range c.Regions {
			inRegion := 0
			for _, p := range region.Packagers {
				inRegion += g.Firsts[p.Name]
			}
			g.Count = max(g.Count, inRegion)
		}
		g.From = roundedUp(g.From)
		sum.Incidents = append(sum.Incidents, Incident{g.Kind, g.Run, g.Names, g.Count, g.Regions, describe(g, len(c.Regions))})
	}
	return sum
}

func describe(g incident.Incident, regions int) string {
	names := slices.Clone(g.Names[:min(len(g.Names), namesShown)])
	if more := g.Count - len(names); more > 0 {
		names = append(names, fmt.Sprintf("%d more", more))
	}
	slots, where, nowhere := count(g.Slots, "slot"), "every region", "any region"
	if g.Count > 1 {
		slots = "up to " + slots
	}
	if len(g.Regions) < regions {
		where, nowhere = list(g.Regions), list(g.Regions)
	}
	switch g.Kind {
	case incident.Gap:
		return fmt.Sprintf("%s: %s with a gap", list(names), slots)
	case incident.Cue:
		return fmt.Sprintf("%s: an ad cue came too late, and its break is marked up to %v after its start", list(names), brief(g.Lag))
	case incident.Cancel:
		return fmt.Sprintf("%s: an ad break was cancelled too late, and stays listed", list(names))
	case incident.Input:
		return fmt.Sprintf("%s: %s with bad input at %s", list(names), slots, list(g.Regions))
	case incident.Blank:
		return fmt.Sprintf("%s: the programme was black, frozen or silent for %s", list(names), slots)
	case incident.Filled:
		return fmt.Sprintf("%s: %s filled from the inactive input at %s", list(names), slots, list(g.Regions))
	case incident.Late:
		return fmt.Sprintf("%s: %s late in %s, with a lag of %v at worst", list(names), slots, where, brief(g.Lag))
	}
	return fmt.Sprintf("%s: not heard in %s", list(names), nowhere)
}

// brief rounds a time to what an operator reads.
func brief(d time.Duration) time.Duration {
	if d.Abs() < time.Second {
		return d.Round(time.Millisecond)
	}
	return d.Round(100 * time.Millisecond)
}

// Text is the incidents for a terminal.
func (all Incidents) Text() string {
	rows := [][]any{{"START", "FOR", "KIND", ""}}
	for _, i := range all.Incidents {
		rows = append(rows, []any{i.From.Format(time.RFC3339Nano), brief(i.To.Sub(i.From)), i.Kind, i.What})
	}
	text := table(rows)
	if len(all.Incidents) == 0 {
		text = "No incidents are known.\n"
	}
	if len(all.Silent) > 0 {
		text += fmt.Sprintf("No answer from %s, so the list may lack what was seen only there.\n", list(all.Silent))
	}
	return text
}
