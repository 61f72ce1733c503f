package catalog

import "slices"

// Holds reports whether any of a channel's holds stands in some region, though it may have left the plan.
func (s *State) Holds(channel string) bool {
	ch := s.channel(channel)
	for name, r := range s.Regions {
		if !r.hasLeft() && slices.ContainsFunc(ch.Holds, s.pair(name, ch).stands) {
			return true
		}
	}
	return false
}
