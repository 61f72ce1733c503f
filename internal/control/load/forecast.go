package load

// This file is about bookings that are far enough ahead for machines to be added.

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"lockstep/internal/plan/config"
)

const (
	// FarAhead is from how long before its start a booking is accepted whether or not there is room.
	FarAhead = 6 * time.Hour
	// eventLasts is for how long an event with no end is booked. One that has run for half of that is booked for good, until it ends.
	eventLasts = 12 * time.Hour
)

// isOpenEvent reports whether a channel has no end, and is expected to be given one.
func isOpenEvent(ch *config.Channel) bool {
	return ch.End == config.Forever && (ch.Feed.IsPushed() || ch.EndAfterSilence > 0)
}

// asBooked returns a channel with all the slots that it is expected to need room for.
func asBooked(ch *config.Channel, now time.Time) *config.Channel {
	if !isOpenEvent(ch) && !ch.AwaitsPush() {
		return ch
	}
	booked, start := *ch, ch.Start(ch.First)
	if booked.First = ch.EarliestSlot(); isOpenEvent(ch) && now.Sub(start) < eventLasts/2 {
		booked.End = ch.SlotFrom(start.Add(eventLasts))
	}
	return &booked
}

// prolong books the events that have turned out to run on.
func (s *Survey) prolong(now time.Time) {
	for _, ch := range s.Active {
		if isOpenEvent(ch) && now.Sub(ch.Start(ch.First)) >= eventLasts/2 {
			s.Put(ch, now)
		}
	}
}

// bookable returns what new channels may take of a node. It is zero where the node has not said.
func (r *Room) bookable(node string) Demand {
	h := r.Health(node)
	if r.Nodes.Store(node) != nil && h.Heard {
		return Demand{MostBooked * h.Cores, h.Disk, storeCeiling / 2}
	}
	return Demand{Cores: MostBusy * h.Cores}
}

// shareOf returns the greatest share that a demand is of any known limit.
func (d Demand) shareOf(limit Demand) (most float64) {
	for _, part := range [][2]float64{{d.Cores, limit.Cores}, {float64(d.Disk), float64(limit.Disk)}, {d.Segments, limit.Segments}} {
		if part[1] > 0 {
			most = max(most, part[0]/part[1])
		}
	}
	return most
}

// IsOverbooked goes by a node's bookings alone, and not by how busy it happens to be.
func (r *Room) IsOverbooked(node string, during Period) bool {
	return r.Peak(node, during).Plus(r.given[node]).shareOf(r.bookable(node)) > 1
}

// Shortage returns why a channel's nodes will lack room for it, or nil.
func (r *Room) Shortage(channel string) error {
	for _, b := range r.Booked(channel) {
		if b.From > r.now.Unix() && b.Demand != (Demand{}) && r.IsOverbooked(b.Node, b.Period) {
			return r.Admits(b.Node, b.Period, Demand{})
		}
	}
	return nil
}

// Shortfall is a day on which a site or region has too few nodes of a role.
type Shortfall struct {
	From  time.Time `json:"from"` // when it first has
	Peak  time.Time `json:"peak"`
	Place string    `json:"place"`
	Role  string    `json:"role"`
	// Needs is how many nodes like the present ones the peak takes, if channels could be shared out perfectly.
	Has   int `json:"has"`
	Needs int `json:"needs"`

	Cores float64 `json:"booked_cores"`
	Disk  int64   `json:"booked_disk"`
}

// Forecast returns every Shortfall from now on, in order of time. Nodes that are drained, or have not reported, count as absent.
func (r *Room) Forecast() []Shortfall {
	pools, all := map[[2]string][]string{}, []Shortfall{}
	for _, node := range r.Nodes.Nodes() {
		pools[[2]string{node.Place, node.Role}] = append(pools[[2]string{node.Place, node.Role}], node.Name)
	}
	for _, pool := range slices.SortedFunc(maps.Keys(pools), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
		all = append(all, r.shortfallsOf(pools[pool], Shortfall{Place: pool[0], Role: pool[1]})...)
	}
	slices.SortStableFunc(all, func(a, b Shortfall) int { return a.From.Compare(b.From) })
	return all
}

func (r *Room) shortfallsOf(nodes []string, pool Shortfall) (days []Shortfall) {
	var steps []step
	var room Demand
	for _, node := range nodes {
		if s := r.nodes[node]; s != nil {
			steps = append(steps, s.steps...)
		}
		if r.Health(node).Heard && !r.isDrained(node) {
			room, pool.Has = room.Plus(r.bookable(node)), pool.Has+1
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	var sum step
	for i := 0; i+1 < len(steps); i++ {
		sum = step{max(steps[i].at, r.now.Unix()), sum.microcores + steps[i].microcores, sum.disk + steps[i].disk, sum.microsegments + steps[i].microsegments}
		need := Demand{float64(sum.microcores) / micro, sum.disk, float64(sum.microsegments) / micro}
		s, at := pool, time.Unix(sum.at, 0).UTC()
		s.From, s.Peak, s.Needs, s.Cores, s.Disk = at, at, int(math.Ceil(need.shareOf(room)*float64(pool.Has))), need.Cores, need.Disk
		switch last := len(days) - 1; {
		case steps[i+1].at <= sum.at || s.Needs <= s.Has:
		case last < 0 || days[last].From.Format(time.DateOnly) != at.Format(time.DateOnly):
			days = append(days, s)
		case s.Cores > days[last].Cores:
			s.From, s.Needs = days[last].From, max(s.Needs, days[last].Needs)
			days[last] = s
		}
	}
	return days
}

func (r *Room) isDrained(node string) bool {
	for _, site := range r.Nodes.Sites {
		if slices.ContainsFunc(site.Encoders, func(e config.Encoder) bool { return e.Name == node && e.Drain }) {
			return true
		}
	}
	s, p := r.Nodes.Store(node), r.Nodes.Packager(node)
	return s != nil && s.Drain || p != nil && p.Drain
}
