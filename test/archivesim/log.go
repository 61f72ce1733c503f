package archivesim

import (
	"time"

	"lockstep/internal/control/catalog"
	"lockstep/internal/plan/document"
)

// replicatedLog stands in for the log and its leader. It keeps every revision, since packagers follow it late.
type replicatedLog struct {
	*world
	revisions []*revision
	down      int           // while above 0, nothing commits and nobody follows
	skew      time.Duration // of the leader's clock
	heard     catalog.Tally
}

type revision struct {
	state *catalog.State
	terms [maxChannels]*catalog.Terms // worked out when first asked for
}

func (l *replicatedLog) newest() int           { return len(l.revisions) - 1 }
func (l *replicatedLog) state() *catalog.State { return l.revisions[l.newest()].state }
func (l *replicatedLog) clock() time.Time      { return l.now().Add(l.skew) }

func (l *replicatedLog) terms(n int, c *channel) catalog.Terms {
	r := l.revisions[n]
	if r.terms[c.n] == nil {
		r.terms[c.n] = new(r.state.Terms(c.Channel.Name))
	}
	return *r.terms[c.n]
}

// commit applies commands as one entry.
func (l *replicatedLog) commit(commands ...catalog.Command) {
	next := new(catalog.State)
	if len(l.revisions) > 0 {
		next = l.state().Clone()
	}
	for _, c := range commands {
		err := next.Apply(c, l.clock())
		l.require(err == nil, "the catalog refused a command: %v", err)
		if l.trace != nil {
			l.note("committed", string(document.Of(c)))
		}
	}
	l.revisions = append(l.revisions, &revision{state: next})
}

// tally commits what the packagers' progress comes to.
func (l *replicatedLog) tally() {
	if l.down > 0 {
		return
	}
	packagers := map[string][]string{}
	for _, r := range l.present() {
		for _, p := range r.packagers {
			packagers[r.name] = append(packagers[r.name], p.name)
		}
	}
	for _, c := range l.heard.Due(l.state(), packagers, l.clock()) {
		if l.state().Check(c, l.clock()) == nil { // an earlier one may have made it out of date
			l.judge.beforeCommit(c)
			l.commit(c)
			if c.CatchUp != nil || c.Claim != nil {
				l.judge.inheritHarm()
			}
			if c.CatchUp != nil {
				l.judge.checkCatchUp(*c.CatchUp)
			}
		}
	}
}
