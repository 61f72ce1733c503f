package membership

import "slices"

// maxLag is how many entries a new member may lack when it becomes a voter: a moment's worth at full load.
const maxLag = 1024

// Action is a kind of change to Raft's configuration.
type Action string

// The actions.
const (
	AddLearner Action = "add as a learner"
	Promote    Action = "make a voter"
	Remove     Action = "remove"
	// StepDown comes before a leader's own removal. If only it had that entry, it would have the longest log and could not stand.
	StepDown Action = "hand over the lead"
)

// Step is one change to Raft's configuration. The zero Step changes nothing.
type Step struct {
	Action Action
	ID     ID
}

// Repair returns a leader's next step towards having the current folder of each wanted store as a voter, and nothing
// else. answers holds the recent reports of the other stores.
//
// A voter is removed only once its successor has caught up. One that no longer answers goes before its successor is
// promoted, since four voters with one dead could not survive the loss of the new one. One that answers goes after.
func Repair(leader Report, answers map[string]Report) Step {
	report := func(store string) Report {
		if store == leader.Store {
			return leader
		}
		return answers[store]
	}
	alive := func(id ID) bool { return report(id.Store()).ID == id && report(id.Store()).Admitted }
	surplus := func(id ID) bool {
		r := report(id.Store())
		return !slices.Contains(leader.Wanted, id.Store()) || r.Store != "" && r.ID != id
	}

	var ready, leaving, dead ID
	voters, living := 0, 0
	for _, s := range leader.Servers {
		r := report(s.ID.Store())
		switch {
		case !s.Voter && surplus(s.ID):
			return Step{Remove, s.ID}
		case !s.Voter && alive(s.ID) && r.Last.Term == leader.Last.Term && r.Last.Index+maxLag >= leader.Last.Index:
			ready = s.ID
		case s.Voter && surplus(s.ID) && alive(s.ID):
			leaving = s.ID
		case s.Voter && surplus(s.ID):
			dead = s.ID
		}
		if s.Voter {
			voters++
		}
		if s.Voter && alive(s.ID) {
			living++
		}
	}

	tooMany := voters > len(leader.Wanted)
	switch {
	case dead != "" && 2*living > voters-1 && (tooMany || ready != "" && voters == len(leader.Wanted)):
		return Step{Remove, dead}
	case leaving == leader.ID && tooMany:
		return Step{StepDown, leaving}
	case leaving != "" && tooMany && 2*(living-1) > voters-1:
		return Step{Remove, leaving}
	case ready != "" && !tooMany:
		return Step{Promote, ready}
	}
	for _, store := range leader.Wanted {
		r := report(store)
		if r.Generation == leader.Generation && r.Admitted && !leader.lists(r.ID) {
			return Step{AddLearner, r.ID}
		}
	}
	return Step{}
}

// HandedOver reports whether the wanted stores are a quorum by themselves, by the configuration that each of them has.
func HandedOver(wanted []string, reports map[string]Report) bool {
	agreeing := 0
	for _, store := range wanted {
		voters, staying := 0, 0
		for _, s := range reports[store].Servers {
			if s.Voter {
				voters++
			}
			if r := reports[s.ID.Store()]; s.Voter && slices.Contains(wanted, r.Store) && r.ID == s.ID && r.Leader != "" && r.Votes() {
				staying++
			}
		}
		if 2*staying > voters {
			agreeing++
		}
	}
	return 2*agreeing > len(wanted)
}
