package status

import (
	"strings"
	"testing"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/membership"
	"lockstep/internal/node/controlnode"
)

// withLog adds a sound control log, which a-1 leads.
func withLog(got answers) answers {
	for name, a := range got.stores {
		id := membership.ID(name + "/1")
		report := membership.Report{Store: name, ID: id, Leader: "a-1/1", Servers: []membership.Server{{ID: id, Voter: true}}}
		a.said.Control = &controlnode.Status{Quorum: true, Member: &raftlog.Status{Report: report}}
		a.said.Control.Share.Current = true
	}
	for _, a := range got.packagers {
		a.said.Control = &controlnode.Status{}
		a.said.Control.Share.Current = true
	}
	return got
}

func TestEachTroubleOfTheControlLogIsNamedOnce(t *testing.T) {
	noQuorum := func(g answers) {
		for _, a := range g.stores {
			a.said.Control.Quorum, a.said.Control.Share.Current = false, false
		}
	}
	for _, c := range []struct {
		trouble func(answers)
		state   State
		says    string
	}{
		{func(answers) {}, OK, "a-1 leads, and 3 of 3 members vote"},
		{noQuorum, Degraded, "DEGRADED: the control log is degraded\n"},
		{func(g answers) {
			noQuorum(g)
			g.stores["a-1"].said.Control.AwaitsImport, g.stores["a-1"].said.Control.ImportWaits = true, "south-1 is old"
		}, OK, "is upgraded: south-1 is old"},
		{func(g answers) { g.packagers["south-1"].said.Control.Share.Current = false }, Degraded, "may have missed a change to the plan"},
		{func(g answers) { g.stores["b-1"].said.Control.Member.Trouble = "no space" }, Degraded, "takes no part: no space"},
		{func(g answers) { g.stores["b-1"].said.Control.Member.Servers = nil }, Degraded, "only b can be stopped"},
		{func(g answers) { g.stores["b-1"].said.Control.Member.Forks = []raftlog.Fork{{Node: "north-1"}} }, Degraded, "north-1 had changes that it has lost"},
	} {
		got := withLog(healthy(cluster()))
		c.trouble(got)
		report := sumUp(cluster(), got, now)
		if text := report.Text(false); report.State != c.state || strings.Count(text, c.says) != 1 {
			t.Errorf("want %s and %q, got:\n%s", c.state, c.says, text)
		}
	}
}
