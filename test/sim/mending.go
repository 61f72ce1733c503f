package sim

import (
	"cmp"
	"slices"
	"time"

	changes "lockstep/internal/control/draft"
	reports "lockstep/internal/control/load"
	"lockstep/internal/control/mend"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/policy"
)

// election is how long the members take to replace a leader.
const election = 1500 * ms

// menders are the control members of a run with mending. Each runs the production decision on the reports that reach it.
type menders struct {
	*world
	members [outcome.Sites]*mender
	leader  *mender
	ledAt   time.Duration
	deaf    map[[2]*storeNode]int // faults that keep one store's reports from a member
	made    []mended
	slow    *storeNode // it reports that it is stalled
}

// mender is what a member knows in one life.
type mender struct {
	host   *storeNode
	life   int
	booked *config.Cluster
	survey reports.Survey
	mend.Mender
}

type mended struct {
	changes.Reassignment
	at time.Duration
}

// startMending makes each site's first store a member.
func (w *world) startMending() *menders {
	m := &menders{world: w, deaf: map[[2]*storeNode]int{}}
	for site := range m.members {
		m.members[site] = &mender{host: w.processes[w.cluster.Sites[site].Member().Name].node.(*storeNode)}
	}
	for _, s := range w.stores {
		m.keepReporting(s)
	}
	m.repeat(250*ms, m.tick)
	return m
}

func (m *menders) keepReporting(s *storeNode) {
	worked, stalled, at := s.worked, s.stalled, m.now
	report := func() {
		share := func(d time.Duration) float64 { return min(1, float64(d)/float64(max(m.now-at, ms))) }
		m.report(s, reports.Report{Locked: share(s.worked - worked), Stalled: share(s.stalled - stalled)})
		worked, stalled, at = s.worked, s.stalled, m.now
	}
	look := func() {
		if s.core.LookForHoldups(s.instant()) {
			report()
		}
	}
	m.repeat(reports.ReportEvery, report)
	m.repeatFrom(0, policy.HoldupEvery, func() { s.later(0, look) })
}

func (m *menders) repeat(period time.Duration, do func()) {
	m.repeatFrom(m.dice.between(0, period), period, do)
}

func (m *menders) repeatFrom(first, period time.Duration, do func()) {
	var again func()
	again = func() {
		m.after(period, again)
		do()
	}
	m.after(first, again)
}

// isUp is true of the slow store in its stalls, which only delay what it sends and hears.
func (m *menders) isUp(s *storeNode) bool { return s.running() || s == m.slow }

func (m *menders) reaches(a, b *storeNode) bool {
	return m.isUp(a) && m.isUp(b) && (a == b || m.net.open(a.place, b.place))
}

func (m *menders) report(s *storeNode, r reports.Report) {
	if !m.isUp(s) {
		return
	}
	r.Boot, r.Cores, r.Behind, r.WriteTime = uint64(s.incarnation), 4, s.core.Behind(s.instant()), max(s.writeTime, s.disk.slowMedia/2)
	if s.disk.votesFail+s.disk.mediaFails+s.disk.full > 0 {
		r.Trouble = "its disk takes no writes"
	}
	if s == m.slow {
		r.Stalled = 0.5
	}
	r.Holdups = map[string]reports.Holdup{}
	for name, h := range s.core.Holdups() {
		r.Holdups[name] = reports.Holdup(h)
	}
	for _, peer := range s.core.Peers() {
		if peer.Role == "store" && peer.Live {
			r.Hears = append(r.Hears, peer.Name)
		}
	}
	for _, member := range m.members {
		if m.reaches(s, member.host) && m.deaf[[2]*storeNode{s, member.host}] == 0 {
			member.host.later(m.transit(s.place, member.host.place), func() {
				member.survey.Hear(s.name, r)
				if len(r.Holdups) > 0 && member == m.leader && m.hasQuorum(member) {
					m.reassign(member.DecideLate(member.look(m.cluster, m.began.Add(m.now))))
				}
			})
		}
	}
}

func (m *menders) hasQuorum(member *mender) bool {
	return member != nil && m.control.outages == 0 &&
		slices.ContainsFunc(m.members[:], func(other *mender) bool { return other != member && m.reaches(member.host, other.host) })
}

func (m *menders) tick() {
	if !m.hasQuorum(m.leader) && m.now-m.ledAt >= election {
		m.leader = pick(m.dice, m.members[:]...)
	}
	for _, member := range m.members {
		if !member.host.running() {
			continue
		}
		room := member.look(m.cluster, m.began.Add(m.now))
		if member == m.leader && m.hasQuorum(member) {
			m.ledAt = m.now
			due, _ := member.Decide(room)
			m.reassign(append(due, member.DecideSlow(room)...))
		}
	}
}

func (m *mender) look(plan *config.Cluster, now time.Time) *reports.Room {
	if m.life != m.host.incarnation {
		*m = mender{host: m.host, life: m.host.incarnation}
	}
	if m.booked != plan {
		m.booked = plan
		m.survey.SetPlan(plan)
		for _, ch := range plan.Channels {
			m.survey.Put(ch, now)
		}
	}
	m.survey.Tick(now)
	room := m.survey.Room(now)
	m.Observe(room)
	return room
}

func (m *menders) reassign(due []changes.Reassignment) {
	if len(due) == 0 {
		return
	}
	m.spread(edited(m.cluster, func(c *config.Cluster) {
		for _, r := range due {
			m.tracef("MEND %s to %s: %s", r.Channel, r.Store, r.Reason)
			m.mark("reassigned")
			ch := c.Channel(r.Channel)
			ch.Assigned = c.WithStore(ch, config.Assignment{Site: r.Site, From: cmp.Or(r.From, m.began.Add(m.now)), Store: r.Store, AtOnce: r.From.IsZero()})
			m.processes[r.Store].node.(*storeNode).awaitMembershipFrom(m.now)
			m.made = append(m.made, mended{r, m.now})
		}
	}))
}
