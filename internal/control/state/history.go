package state

import (
	"slices"
	"sort"
	"strings"
	"time"

	"lockstep/internal/plan/document"
)

const (
	// MaxHistory is how many events are kept. Older ones are dropped.
	MaxHistory = 500_000
	// MaxHistoryBytes likewise bounds their changes.
	MaxHistoryBytes = 128 << 20
)

// Event says what a change did to one thing.
type Event struct {
	Revision uint64        `json:"revision,omitempty"`
	Time     time.Time     `json:"time,omitzero"`
	Who      string        `json:"who,omitempty"`
	Action   string        `json:"action"`
	Kind     document.Kind `json:"kind"`
	Name     string        `json:"name,omitempty"`
	// Change is the new value, or a merge patch from the old one.
	Change document.Document `json:"change,omitempty"`
}

func subject(kind document.Kind, name string) string {
	return document.Key(kind, strings.ToLower(name))
}

// history only appends to its slices and cuts their fronts off, so readers may keep them.
type history struct {
	events    []*Event
	bySubject map[string][]*Event
	bytes     int // of the events' changes
	cutBytes  int // of those that are cut off, and that the slices' arrays may still point to
	// cutThrough is the revision of the last event that was dropped for its bytes.
	cutThrough uint64
}

func (h *history) add(e *Event) {
	key := subject(e.Kind, e.Name)
	h.events, h.bySubject[key], h.bytes = append(h.events, e), append(h.bySubject[key], e), h.bytes+len(e.Change)
	if len(h.events) > MaxHistory {
		h.dropOldest()
	}
}

func (h *history) dropOldest() {
	oldest := h.events[0]
	key := subject(oldest.Kind, oldest.Name)
	h.events, h.bySubject[key] = h.events[1:], h.bySubject[key][1:]
	if len(h.bySubject[key]) == 0 {
		delete(h.bySubject, key)
	}
	h.bytes, h.cutBytes = h.bytes-len(oldest.Change), h.cutBytes+len(oldest.Change)
	if h.cutBytes > MaxHistoryBytes/4 {
		h.events, h.cutBytes = slices.Clone(h.events), 0
		for key, events := range h.bySubject {
			h.bySubject[key] = slices.Clone(events)
		}
	}
}

func (h *history) keepToBytes() {
	for h.bytes > MaxHistoryBytes {
		h.cutThrough = h.events[0].Revision
		h.dropOldest()
	}
}

// History returns the events after a revision, oldest first: those of one thing, or all if kind is empty.
func (s *State) History(kind document.Kind, name string, after uint64) []*Event {
	s.mu.RLock()
	defer s.mu.RUnlock()
	events := s.history.events
	if kind != "" {
		events = s.history.bySubject[subject(kind, name)]
	}
	return slices.Clip(events[sort.Search(len(events), func(i int) bool { return events[i].Revision > after }):])
}

// RemembersAllAfter reports whether History has every event after a revision.
func (s *State) RemembersAllAfter(revision uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h := &s.history
	return h.cutThrough <= revision && (len(h.events) < MaxHistory || h.events[0].Revision <= revision)
}
