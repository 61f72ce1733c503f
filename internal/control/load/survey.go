package load

import (
	"time"

	"lockstep/internal/plan/config"
)

// Survey is the reports, the plan and its bookings together. The zero Survey is empty.
type Survey struct {
	Table
	Calendar
	Bursts Bursts // empty unless the cluster spreads epochs

	// Nodes is the plan without its channels, and Active has the active ones by name. Neither may be changed.
	Nodes  *config.Cluster
	Active map[string]*config.Channel

	neighbours map[string][]config.Store // as far as they have been asked for
}

// SetPlan replaces the nodes, and forgets every channel.
func (s *Survey) SetPlan(nodes *config.Cluster) {
	var names []string
	for _, node := range nodes.Nodes() {
		names = append(names, node.Name)
	}
	s.SetNodes(names)
	s.Nodes, s.Active, s.Calendar, s.Bursts = nodes, map[string]*config.Channel{}, Calendar{}, Bursts{}
	s.neighbours = map[string][]config.Store{}
}

// Neighbours is config.Cluster.Neighbours for any node.
func (s *Survey) Neighbours(node string) []config.Store {
	others, known := s.neighbours[node]
	if !known && s.Nodes != nil && s.Nodes.Store(node) != nil {
		others = s.Nodes.Neighbours(*s.Nodes.Store(node))
		s.neighbours[node] = others
	}
	return others
}

// Put adds or replaces a channel.
func (s *Survey) Put(ch *config.Channel, now time.Time) {
	s.Active[ch.Name] = ch
	s.Book(ch.Name, Bookings(s.Nodes, ch, now))
	if s.Nodes.SpreadEpochs {
		s.Bursts.Put(s.Nodes, ch, now)
	}
}

// Drop forgets a channel.
func (s *Survey) Drop(channel string) {
	delete(s.Active, channel)
	s.Book(channel, nil)
	s.Bursts.Drop(channel)
}
