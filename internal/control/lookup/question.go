// Package lookup finds the channels that are outside a packager's share: those of other groups, and those that only the
// archives still have. A packager holds such a channel only while viewers ask for it.
package lookup

import (
	"lockstep/internal/control/follower"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
)

const (
	// MaxNames is how many channels one question may name.
	MaxNames = 1000
	// maxEvents is how much history an answer looks through. A packager that is further behind asks for all its channels again.
	maxEvents = 4096
)

// Question asks a member for some channels, and for what has changed since the last answer.
type Question struct {
	Names []string `json:"names"`
	After uint64   `json:"after"` // the last answer's revision; 0 if the packager holds nothing
}

// Answer answers a Question.
type Answer struct {
	Revision uint64                     `json:"revision"`
	Found    map[string][]follower.Item `json:"found"` // by name
	// Changed names the channels that have changed since Question.After, unless AllChanged is set.
	Changed    []string `json:"changed,omitempty"`
	AllChanged bool     `json:"all_changed,omitempty"`
	// Current says that the answer is from a member with a quorum. Otherwise a name that it lacks may yet exist.
	Current bool `json:"current"`
}

// AnswerFrom answers from a state of the plan. The caller sets Current.
func AnswerFrom(plan *state.State, q Question) Answer {
	a := Answer{Revision: plan.Revision(), Found: map[string][]follower.Item{}}
	for _, name := range q.Names[:min(len(q.Names), MaxNames)] {
		if items := plan.Lookup(name); items != nil {
			a.Found[name] = items
		}
	}
	if q.After == 0 {
		return a
	}
	events := plan.History("", "", q.After)
	a.AllChanged = len(events) > maxEvents || !plan.RemembersAllAfter(q.After)
	for i := 0; i < len(events) && !a.AllChanged; i++ {
		a.Changed, a.AllChanged = append(a.Changed, events[i].Name), events[i].Kind != document.Channel
	}
	return a
}
