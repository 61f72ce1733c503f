package state

import (
	"encoding/json"
	"slices"

	"lockstep/internal/control/follower"
	"lockstep/internal/plan/document"
)

// Rebooked returns the records that have earlier bookings, among those that are active or were lately deleted.
func (s *State) Rebooked() []*Channel {
	records, _ := s.Tagged(ActiveTag)
	records = slices.DeleteFunc(records, func(ch *Channel) bool { return ch.Earlier == nil })
	s.mu.RLock()
	defer s.mu.RUnlock()
	seen := map[string]bool{}
	for _, changes := range s.inactive {
		for _, change := range changes {
			_, name := document.SplitKey(change.Key)
			if ch := s.channel(name); ch.Earlier != nil && !seen[name] {
				records, seen[name] = append(records, ch), true
			}
		}
	}
	return records
}

// noteCancelled keeps config.Cluster.Cancelled in step with an item.
func (s *Share) noteCancelled(item follower.Item) {
	delete(s.cancelled, item.Key)
	var record Channel
	if kind, _ := document.SplitKey(item.Key); kind != inactiveKind || json.Unmarshal(item.Value, &record) != nil || record.Earlier == nil {
		return
	}
	for _, removal := range record.Removals {
		s.cancelled[item.Key] = append(s.cancelled[item.Key], removal.Fingerprint)
	}
}
