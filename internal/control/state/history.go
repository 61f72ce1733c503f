package state

import (
	"slices"
	"sort"
	"strings"
	"time"

	"lockstep/internal/plan/document"
)

// MaxHistory is how many events are kept. Older ones are dropped.
const MaxHistory = 500_000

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
}

func (h *history) add(e *Event) {
	key := subject(e.Kind, e.Name)
	h.events, h.bySubject[key] = append(h.events, e), append(h.bySubject[key], e)
	if len(h.events) <= MaxHistory {
		return
	}
	oldest := subject(h.events[0].Kind, h.events[0].Name)
	h.events, h.bySubject[oldest] = h.events[1:], h.bySubject[oldest][1:]
	if len(h.bySubject[oldest]) == 0 {
		delete(h.bySubject, oldest)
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
	events := s.History("", "", 0)
	return len(events) < MaxHistory || events[0].Revision <= revision
}
