package load

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// Calendar has every channel's bookings, by node. Events that do not overlap can share the same room. The zero Calendar is empty.
type Calendar struct {
	channels map[string][]Booking
	nodes    map[string]*schedule
}

// schedule is one node's part of a Calendar.
type schedule struct {
	channels map[string]struct{}
	steps    []step // in order of time
}

// step is a change of a node's demand. It has whole numbers, so that a booking which is cancelled leaves nothing behind.
type step struct{ at, microcores, disk, microsegments int64 }

const micro = 1e6

// Book replaces a channel's bookings. With none, the channel is forgotten.
func (c *Calendar) Book(channel string, bookings []Booking) {
	if c.channels == nil {
		c.channels, c.nodes = map[string][]Booking{}, map[string]*schedule{}
	}
	for _, b := range c.channels[channel] {
		s := c.nodes[b.Node]
		delete(s.channels, channel)
		s.add(b, -1)
	}
	delete(c.channels, channel)
	for _, b := range bookings {
		if c.nodes[b.Node] == nil {
			c.nodes[b.Node] = &schedule{channels: map[string]struct{}{}}
		}
		s := c.nodes[b.Node]
		c.channels[channel], s.channels[channel] = bookings, struct{}{}
		s.add(b, 1)
	}
}

// Booked returns a channel's bookings, which must not be changed.
func (c *Calendar) Booked(channel string) []Booking { return c.channels[channel] }

func (s *schedule) add(b Booking, sign int64) {
	cores, segments := int64(math.Round(b.Cores*micro)), int64(math.Round(b.Segments*micro))
	s.change(step{b.From, sign * cores, sign * b.Disk, sign * segments})
	s.change(step{b.To, -sign * cores, -sign * b.Disk, -sign * segments})
}

func (s *schedule) change(by step) {
	i, found := slices.BinarySearchFunc(s.steps, by.at, func(s step, at int64) int { return cmp.Compare(s.at, at) })
	if !found {
		s.steps = slices.Insert(s.steps, i, step{at: by.at})
	}
	s.steps[i].microcores += by.microcores
	s.steps[i].disk += by.disk
	s.steps[i].microsegments += by.microsegments
	if s.steps[i] == (step{at: by.at}) {
		s.steps = slices.Delete(s.steps, i, i+1)
	}
}

// Peak returns the most that is booked on a node at any moment of a period.
func (c *Calendar) Peak(node string, during Period) (peak Demand) {
	s := c.nodes[node]
	if s == nil {
		return peak
	}
	var cores, disk, segments int64
	for i := 0; i+1 < len(s.steps) && s.steps[i].at < during.To; i++ {
		cores, disk, segments = cores+s.steps[i].microcores, disk+s.steps[i].disk, segments+s.steps[i].microsegments
		if s.steps[i+1].at > during.From {
			peak = Demand{max(peak.Cores, float64(cores)/micro), max(peak.Disk, disk), max(peak.Segments, float64(segments)/micro)}
		}
	}
	return peak
}

// IsEmpty reports whether no channel is booked on a node.
func (c *Calendar) IsEmpty(node string) bool {
	return c.nodes[node] == nil || len(c.nodes[node].channels) == 0
}

// Channels returns the names of those that are booked on a node at some moment of a period, in order.
func (c *Calendar) Channels(node string, during Period) []string {
	s := c.nodes[node]
	if s == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.channels)), func(channel string) bool {
		return !slices.ContainsFunc(c.channels[channel], func(b Booking) bool { return b.Node == node && b.overlaps(during) })
	})
}
