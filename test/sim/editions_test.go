package sim

import "testing"

// It must not run in parallel, since it sets the focus.
func TestNothingIsDeletedOnceALongerRetentionIsInForce(t *testing.T) {
	defer func(before string) { focus = before }(focus)
	focus = daysOfFiles
	if r := Run(1830006900, nil); r.Violation != nil {
		t.Error(r.Violation)
	}
}

// fileBugs are for the story of daysOfFiles, which is the lair of each.
var fileBugs = []bug{
	{"one store's word puts a file in force", "control/edition/state.go",
		"case s.twoSites(heard, agree) && heard.twoOfEach(", "case agree != nil || heard.twoOfEach("},
	{"a node deletes whether or not its file is confirmed", "archive/ownership/retention.go",
		"	if !o.Confirmed {\n		return 0", "	if false {\n		return 0"},
	{"stores that have accepted a later file confirm the one in use", "control/edition/state.go",
		"backed && unchanged &&", "backed && (unchanged || true) &&"},
	{"a node that missed a file does not fetch it", "control/edition/state.go",
		"return a.InUse.Number > b.InUse.Number", "return false"},
	{"a node keeps its own number for a file", "control/edition/state.go",
		"s.second(inUse)", "s.Use(s.Pending, false)"},
	{"a packager's pending file outlasts another change", "control/edition/take.go",
		" || f.Plan != s.InUse.Plan && !s.IsStore)", ")"},
	{"a change that is fetched late replaces a store's later file", "control/edition/take.go",
		"if later && s.Pending == nil {", "if later && false {"},
	{"a shorter retention does not wait", "archive/ownership/retention.go",
		"case o.Present().Before(r.Due):", "case false:"},
	{"the day counts from a clock that is behind", "archive/ownership/retention.go",
		"slices.MaxFunc([]time.Time{o.Host, o.Newest}, time.Time.Compare)", "o.Host"},
	{"a second shorter retention takes over the first one's day", "archive/ownership/retention.go",
		"case r.Pending != o.Wanted:", "case r.Pending != 0 && r.Pending != o.Wanted:\n		return Retention{InForce: r.InForce, Pending: o.Wanted, Due: r.Due}\n	case r.Pending == 0:"},
}

func init() {
	bugs = append(bugs, fileBugs...)
	for _, b := range fileBugs {
		lairs[b.name] = daysOfFiles
	}
}
