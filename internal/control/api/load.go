package api

import (
	"slices"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/load"
)

// Load is the answer to GET /v1/load.
type Load struct {
	Nodes    []NodeLoad       `json:"nodes"`
	Forecast []load.Shortfall `json:"forecast"`
}

// NodeLoad is how busy one store, encoder or packager is. What only its reports give is 0 until it has sent one.
type NodeLoad struct {
	Name     string `json:"name"`
	Role     string `json:"role"`
	Place    string `json:"place"`
	OnAir    int    `json:"on_air"`
	Channels int    `json:"channels"` // with those that are to come, or else the earlier ones that still need the node

	Cores       float64 `json:"cores"`
	BusyCores   float64 `json:"busy_cores"`
	Stalled     float64 `json:"stalled"`
	Locked      float64 `json:"locked"`
	BookedCores float64 `json:"booked_cores"` // at the busiest moment from now on, as is BookedDisk
	Disk        int64   `json:"disk"`
	BookedDisk  int64   `json:"booked_disk"`
	Trouble     string  `json:"trouble,omitempty"`
}

// load needs no quorum, since reports are not in the log.
func (c *call) load() (reply, error) {
	answer := Load{Nodes: []NodeLoad{}}
	drained := map[string]bool{}
	var unreleased map[string]int
	c.Loads.Look(c.now(), func(r *load.Room) {
		if r.Nodes == nil {
			return
		}
		unreleased, answer.Forecast = r.Unreleased(), r.Forecast()
		for _, node := range r.Nodes.Nodes() {
			h, onward := r.Health(node.Name), load.Onward(r.Now())
			booked, trouble := r.Peak(node.Name, onward), r.Unwell(node.Name)
			n := NodeLoad{
				Name: node.Name, Role: node.Role, Place: node.Place,
				OnAir: len(r.Channels(node.Name, load.Moment(r.Now()))), Channels: len(r.Channels(node.Name, onward)),
				Cores: h.Cores, BusyCores: h.Busy, Stalled: h.Stalled, Locked: h.Locked, BookedCores: booked.Cores, Disk: h.Disk, BookedDisk: booked.Disk,
			}
			if s := r.Nodes.Store(node.Name); s != nil && s.Drain {
				drained[s.Name] = true
			}
			if trouble != nil {
				n.Trouble = trouble.Error()
			}
			if node.Role != "source" {
				answer.Nodes = append(answer.Nodes, n)
			}
		}
	})
	for i, n := range answer.Nodes {
		if n.Channels == 0 {
			answer.Nodes[i].Channels = unreleased[n.Name]
		}
	}
	c.countHeld(answer.Nodes, drained)
	return reply{body: answer}, nil
}

// countHeld keeps a store from showing no channels while some segment would be in fewer than two places without it,
// while it has a late copy that the archives lack, or while packagers need it for a channel that has ended.
// No channels is the operator's sign to stop it. Where only some of a segment's stores can go, the drained ones come first.
func (c *call) countHeld(nodes []NodeLoad, drained map[string]bool) {
	var idle []string
	for _, n := range nodes {
		if n.Role == "store" && n.Channels == 0 {
			idle = append(idle, n.Name)
		}
	}
	if c.AskStore == nil || len(idle) == 0 {
		return
	}
	plan := draft.New(c.state, c.user.Name, c.now())
	channelsOf, storesOf := map[string][]string{}, map[string][]string{}
	all := slices.Clone(idle)
	for _, store := range idle {
		channelsOf[store] = plan.EarlierChannelsOf(store)
		for _, name := range channelsOf[store] {
			storesOf[name] = plan.StoresOf(name)
			all = append(all, storesOf[name]...)
		}
	}
	answers, freed := c.askStores(c.ctx, all), map[string]bool{}
	var first, rest []*NodeLoad
	for i, n := range nodes {
		if drained[n.Name] {
			first = append(first, &nodes[i])
		} else {
			rest = append(rest, &nodes[i])
		}
	}
	for _, n := range append(first, rest...) {
		for name, says := range answers[n.Name] { // any store may have late copies of a channel that is archived
			if slices.Contains(idle, n.Name) && says.LateCopies > 0 && !slices.Contains(channelsOf[n.Name], name) {
				n.Channels++
			}
		}
		for _, name := range channelsOf[n.Name] {
			// An operator may stop every store that shows no channels, so those that already do are no place for a segment.
			staying := slices.DeleteFunc(slices.Clone(storesOf[name]), func(store string) bool { return freed[store] })
			// Until a channel is archived, packagers start it from its stores, even if every region has recorded it.
			serves := answers[n.Name] != nil && plan.AwaitsHeir(name, n.Name)
			if serves || answers[n.Name][name].LateCopies > 0 || plan.Holdings(answers, name, staying).NeedsStore(n.Name, plan.MayHold(name, n.Name)) {
				n.Channels++
			}
		}
		freed[n.Name] = n.Channels == 0 && answers[n.Name] != nil
	}
}
