package verdict

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

// election is how long members must have been in touch before they owe an answer.
const election = 10_000

// setting names a value of a channel's priority. Every channel starts with 0, at revision 0.
type setting struct {
	name  string
	value int64
}

// history is the order in which the cluster says that calls took effect. No two calls set the same value, so the
// checks need no search for an order: they hold this one against what callers were told, and when.
type history struct {
	*judge
	changes []record.Change
	made    map[setting][]record.Change
}

// control checks the control API.
func (j *judge) control() {
	if len(j.Calls) == 0 {
		return
	}
	h := history{j, j.oneHistory(), map[setting][]record.Change{}}
	asked := map[setting]bool{}
	for _, c := range h.changes {
		j.report.Counts["history: "+c.Action]++
		if c.Value != 0 {
			h.made[setting{c.Name, c.Value}] = append(h.made[setting{c.Name, c.Value}], c)
		}
	}
	for _, c := range j.Calls {
		j.served(c)
		if c.Kind != record.Get {
			h.effect(c)
			for _, name := range c.Names {
				asked[setting{name, c.Value}] = true
			}
		}
	}
	for s, made := range h.made {
		j.demand(asked[s], ChangeInvented, made[0].At, "nobody asked for %+v", made[0])
	}
	h.order()
}

// demand is require for a finding that is of no slot.
func (j *judge) demand(holds bool, check Check, at record.Millis, format string, args ...any) {
	j.report.Tried[check]++
	if !holds {
		j.report.Findings[check] = append(j.report.Findings[check], Finding{at, fmt.Sprintf(format, args...)})
	}
}

// oneHistory returns the longest history, with which every other member's must begin.
func (j *judge) oneHistory() (longest []record.Change) {
	byNode := map[int32][]record.Change{}
	for _, c := range j.Changes {
		byNode[c.Node] = append(byNode[c.Node], c)
		if len(byNode[c.Node]) > len(longest) {
			longest = byNode[c.Node]
		}
	}
	j.demand(len(byNode) >= len(j.cluster.Sites), APIRefused, j.End, "only %d members gave their history at the end", len(byNode))
	for _, changes := range byNode {
		for i, c := range changes {
			j.demand(c.Hash == longest[i].Hash && c.Revision >= changes[max(0, i-1)].Revision, WrongHistory, c.At, "%+v is out of order, or not %+v", c, longest[i])
		}
	}
	return longest
}

// revision is -1 for a value that the history lacks.
func (h history) revision(name string, value int64) int64 {
	if made := h.made[setting{name, value}]; made != nil {
		return made[0].Revision
	}
	if value == 0 {
		return 0
	}
	return -1
}

// effect checks that a change was made once and whole if it was confirmed, and not at all if it was refused.
func (h history) effect(c record.Call) {
	last := c.Last()
	at := last.Got()
	// A 409 says nothing of an earlier try that is still under way.
	open := last.Unknown() || last.Status == http.StatusConflict && len(c.Tries) > 1
	for _, name := range c.Names {
		made := h.made[setting{name, c.Value}]
		if c.Kind == record.Set && last.Done() {
			h.demand(len(made) > 0, ChangeLost, at, "%s lacks %+v", name, c)
		} else if c.Kind != record.Set || !open {
			h.demand(len(made) == 0, ChangeInvented, at, "%+v made %+v", c, made)
		}
		if len(made) > 0 {
			h.demand(len(made) == 1, ChangeTwice, at, "%+v made %+v", c, made)
			h.demand(made[0].Who == c.User && c.Tries[0].Sent-1 <= made[0].At && (open || made[0].At <= at), WrongHistory, at, "%+v made %+v", c, made)
		}
		if name != c.Names[0] {
			h.demand(h.revision(name, c.Value) == h.revision(c.Names[0], c.Value), ChangeLost, at, "%+v was not made in one commit", c)
		}
	}
	if c.Kind == record.Forbidden && !last.Unknown() {
		h.demand(last.Status == http.StatusForbidden, RoleIgnored, at, "%+v", c)
	}
	for _, e := range c.Repeats {
		if !e.Unknown() {
			h.demand(e.Status == http.StatusOK && e.Hash == last.Hash, WrongRepeat, e.Got(), "%+v", c)
		}
	}
	if c.Conditional {
		h.condition(c)
	}
}

// condition checks that a conditional change came straight after the value that it had read, and that one was refused
// only after some other change.
func (h history) condition(c record.Call) {
	name, last := c.Names[0], c.Last()
	base, own := h.revision(name, c.Base), h.revision(name, c.Value)
	var overwritten, overtaken bool
	for _, other := range h.changes {
		if other.Name == name && other.Revision > base {
			overwritten = overwritten || other.Value != 0 && other.Revision < own
			overtaken = overtaken || other.At <= last.Got()
		}
	}
	h.demand(!overwritten && (overtaken || last.Status != http.StatusPreconditionFailed), WrongCondition, last.Got(), "%+v, after revision %d", c, base)
}

// order checks that no call took effect before one that had been answered when it was sent.
func (h history) order() {
	type step struct {
		call     *record.Call
		revision int64
	}
	steps := map[string][]step{}
	for i, c := range h.Calls {
		if c.Last().Done() && (c.Kind == record.Get || c.Kind == record.Set) {
			for _, name := range c.Names {
				steps[name] = append(steps[name], step{&h.Calls[i], h.revision(name, c.Value)})
			}
		}
	}
	for _, all := range steps {
		for _, s := range all {
			check, sent := ChangeReordered, s.call.Tries[0].Sent
			if s.call.Kind == record.Get {
				check, sent = StaleRead, s.call.Last().Sent
			} else if s.revision < 0 {
				continue // it has been reported as lost
			}
			var known int64
			for _, earlier := range all {
				if earlier.revision > known && earlier.call.Last().Got() <= sent {
					known = earlier.revision
				}
			}
			h.demand(s.revision >= known, check, s.call.Last().Got(), "%+v is of revision %d, after %d", s.call, s.revision, known)
		}
	}
}

// served checks that members with a quorum answer, that those without say so in time, and that no fair call is refused.
func (j *judge) served(c record.Call) {
	for _, e := range slices.Concat(c.Tries, c.Repeats) {
		me := []int{int(e.Node)}
		var fair bool
		switch e.Status {
		case 0:
			fair = e.Problem == record.HungUp || e.Problem == record.NoMember || !j.linked(me, me, e.Sent-longestStart, e.Got())
		case http.StatusServiceUnavailable:
			fair = e.Problem == record.NoMember || !j.quorum(j.site(e.Node), e.Sent-election, e.Got())
		case http.StatusForbidden:
			fair = c.Kind == record.Forbidden
		case http.StatusPreconditionFailed:
			fair = c.Conditional
		default:
			fair = e.Done() || e.Status == http.StatusConflict && c.Kind == record.Set
		}
		j.report.Counts[fmt.Sprint("API answers: ", e.Status)]++
		j.demand(fair, APIRefused, e.Got(), "%s %v: %s", c.Kind, c.Names, j.answer(e))
	}
}

// quorum reports whether a site's member must have reached a leader all through [from, to]: it was in touch with both other
// sites, or with one while the third was in touch with neither. The leader may be at the far end of any link that is cut or slow.
func (j *judge) quorum(site int, from, to record.Millis) bool {
	const replacement = 75_000 // of a member that has lost its disk or its machine
	mine, a, b := j.storesAt(site), j.storesAt(site+1), j.storesAt(site+2)
	pair := func(partner, third []int) bool {
		for t := from; t <= to; t += tick {
			if j.cutOff(mine, third, t, t) && !j.cutOff(partner, third, t, t) {
				return false
			}
		}
		return j.linked(mine, partner, from, to) && !touchAny(j.forgot, slices.Concat(mine, partner), from-replacement, to)
	}
	all := j.linked(mine, a, from, to) && j.linked(mine, b, from, to) && j.linked(a, b, from, to)
	return !touchAny(j.slowed, mine, from, to) && (all || pair(a, b) || pair(b, a))
}

func (j *judge) storesAt(site int) []int { return j.cluster.At(j.cluster.Sites[site%3], layout.Store) }

// needsRecovery reports whether two sites have lost a disk with no time to mend a match in between, which was not yet archived.
func (j *judge) needsRecovery(m record.Match) bool {
	until := j.last
	for _, c := range j.Changes {
		if c.Name == m.Name && c.Action == "archive" {
			until = c.At
		}
	}
	for t := j.At(m.End); t <= until; t += tick {
		for site := range j.cluster.Sites {
			if touchAny(j.forgot, j.storesAt(site), t-mending, t) && touchAny(j.forgot, j.storesAt(site+1), t-mending, t) {
				return true
			}
		}
	}
	return false
}

// matches checks that a channel was recorded in every region from its start to the last end that was confirmed.
func (j *judge) matches() {
	for _, m := range j.Matches {
		grid := *j.cluster.Channels[0]
		grid.Epoch = cmp.Or(m.Epoch, time.Unix(0, 0))
		for _, r := range m.Recordings {
			if r.Unknown() && !j.inService(r.Exchange) {
				continue
			}
			if r.Unknown() && j.needsRecovery(m) {
				j.report.Counts["matches' recordings refused after two sites lost a disk"]++
				continue
			}
			whole := r.First == grid.SlotAt(m.Start.Add(-1))+1 && !m.Planned.Before(m.End)
			ended := r.Type == "ENDED" && r.Last == grid.SlotAt(m.Planned.Add(-1))
			if j.At(m.Planned)+election < j.End {
				j.demand(parsed(&r) && whole && ended, WrongEnd, j.At(m.End), "%s from %v to %v, and in the plan to %v: %s", m.Name, m.Start, m.End, m.Planned, j.describe(&r))
			}
		}
	}
}
