package state

import (
	"encoding/json"
	"maps"
	"slices"

	"lockstep/internal/control/follower"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/document"
)

// encodedChannel is the text of one record. Records are replaced and never changed, so it is right for as long as that one stands.
type encodedChannel struct {
	record *Channel
	text   json.RawMessage
}

func (s *State) encodeItems(values map[string]Revised[any]) (items []follower.Item) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		v := values[key]
		item := follower.Item{Key: key, Revision: v.Revision, Value: s.encode(v.Value)}
		if topology, _ := v.Value.(*Topology); topology != nil {
			item.Recorded, item.Accounted = topology.Gate().Writes(outcome.Recorded), topology.Gate().Writes(outcome.Accounted)
		}
		items = append(items, item)
	}
	return items
}

// encode encodes an active channel's record only once. Dozens of nodes follow or look up each, and a member applies no change
// while it answers a follower.
func (s *State) encode(value any) json.RawMessage {
	record, _ := value.(*Channel)
	if record == nil {
		return json.RawMessage(document.Of(value))
	}
	kept, _ := s.encoded.Load(record.key)
	if known, _ := kept.(encodedChannel); known.record == record {
		return known.text
	}
	text := json.RawMessage(document.Of(record))
	if record.Stage == Active {
		s.encoded.Store(record.key, encodedChannel{record, text})
	} else {
		s.encoded.Delete(record.key)
	}
	return text
}
