package membership_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"lockstep/internal/control/raftlog/chain"
	. "lockstep/internal/control/raftlog/membership"
)

// The model is textbook Raft, in which each step is one message that is delivered, around the real decisions of this
// package and of chain. Any message may be delayed for any time, so every outage and partition is among its schedules.

var stores = []string{"a", "b", "c", "d"}

const witnessCount = 3

type entry struct {
	term    uint64
	serial  int      // unique
	servers []Server // of a change of the members
	history chain.History
}

// disk is a member's folder. Its log starts with the generation's first snapshot. A copy of it is a backup.
type disk struct {
	id         ID
	generation chain.Generation
	term       uint64
	voted      ID
	log        []entry
}

func (d disk) last() chain.LogID {
	if len(d.log) == 0 {
		return chain.LogID{}
	}
	return d.log[len(d.log)-1].history.Now.Entry
}

// servers returns the latest configuration, and where in the log it is.
func (d disk) servers() ([]Server, int) {
	for i, e := range slices.Backward(d.log) {
		if e.servers != nil {
			return e.servers, i
		}
	}
	return nil, 0
}

func (d disk) majority(has func(ID) bool) bool {
	servers, _ := d.servers()
	voters, having := 0, 0
	for _, s := range servers {
		if s.Voter {
			voters++
		}
		if s.Voter && has(s.ID) {
			having++
		}
	}
	return 2*having > voters
}

// process is what a store forgets when it restarts.
type process struct {
	nextID   ID
	answers  map[string]Report
	claims   map[int]chain.Position
	admitted bool
	floor    Floor

	votes     map[ID]bool // of a candidate
	match     map[ID]int  // of a leader: how many entries each member has
	committed int
}

type node struct {
	name string
	disk
	process
	backups []disk
}

type model struct {
	random *rand.Rand
	admit  func(Evidence) (Floor, error)
	nodes  map[string]*node
	wanted []string
	serial int

	witnesses [witnessCount]chain.Position
	confirmed map[chain.Generation][]entry
	failure   error
}

func newModel(seed uint64, admit func(Evidence) (Floor, error)) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0)), admit: admit, nodes: map[string]*node{}, wanted: stores[:3], confirmed: map[chain.Generation][]entry{}}
	generation := chain.Generation{Number: 1, ID: "first"}
	first := entry{term: 1, servers: []Server{{"a/0", true}, {"b/0", true}, {"c/0", true}}, history: chain.Begin(generation)}
	for _, name := range stores {
		n := &node{name: name}
		if slices.Contains(m.wanted, name) {
			n.disk = disk{id: ID(name + "/0"), generation: generation, term: 1, log: []entry{first}}
		}
		m.nodes[name] = n
		m.restart(n)
	}
	return m
}

func (m *model) newID(store string) ID {
	m.serial++
	return ID(fmt.Sprint(store, "/", m.serial))
}

func (m *model) restart(n *node) {
	n.process = process{nextID: m.newID(n.name), answers: map[string]Report{}, claims: map[int]chain.Position{}}
}

func (m *model) report(n *node) Report {
	r := Report{Store: n.name, ID: n.id, NextID: n.nextID, Generation: n.generation, Term: n.term, Last: n.last(), Floor: n.floor, Admitted: n.admitted}
	r.Servers, _ = n.servers()
	if n.match != nil {
		r.Leader, r.Wanted = n.id, m.wanted
	}
	return r
}

// exchange has two stores hear each other's reports.
func (m *model) exchange(asker, other *node) {
	if asker.id == "" {
		return
	}
	asker.answers[other.name] = m.report(other)
	m.hear(other, m.report(asker))
	m.hear(asker, m.report(other))
}

func (m *model) hear(n *node, r Report) {
	next, invited := n.nextID, r.Invites(m.report(n), m.newID(n.name))
	switch {
	case n.id != "" && r.Retires(m.report(n)):
		n.disk = disk{}
		m.restart(n)
		n.nextID = next
	case n.id == "" && invited != "":
		n.disk, n.admitted = disk{id: invited, generation: r.Generation}, true
		if invited == next {
			n.nextID = m.newID(n.name)
		}
	}
}

func (m *model) tryAdmit(n *node) {
	claims := slices.Collect(maps.Values(n.claims))
	if Stranded(m.report(n), n.answers, claims) {
		n.process = process{nextID: n.nextID, answers: map[string]Report{}, claims: map[int]chain.Position{}}
		return
	}
	if n.id == "" || n.admitted {
		return
	}
	m.serial++
	floor, err := m.admit(Evidence{
		Self: m.report(n), Answers: n.answers, Witnesses: witnessCount, Claims: claims,
		Waited: m.random.IntN(2) == 0, Now: time.UnixMilli(int64(m.serial) << 12),
	})
	if err == nil {
		n.admitted, n.floor = true, floor
		n.follow(floor.Term)
	}
}

func (n *node) follow(term uint64) {
	if term > n.term {
		n.term, n.voted, n.votes, n.match = term, "", nil, nil
	}
}

func (n *node) lists(id ID, voter bool) bool {
	servers, _ := n.servers()
	return slices.ContainsFunc(servers, func(s Server) bool { return s.ID == id && (s.Voter || !voter) })
}

func (m *model) campaign(n *node) {
	if n.admitted && n.match == nil && n.lists(n.id, true) && n.floor.Allows(n.term+1, n.last()) {
		n.follow(n.term + 1)
		n.voted, n.votes = n.id, map[ID]bool{n.id: true}
	}
}

// reaches is the fence.
func (n *node) reaches(other *node) bool {
	return other.admitted && other.generation == n.generation && n.lists(other.id, false)
}

func (m *model) requestVote(candidate, voter *node) {
	if candidate.votes == nil || !candidate.reaches(voter) || len(voter.log) > 0 && !voter.lists(candidate.id, false) {
		return
	}
	candidate.follow(voter.term)
	if candidate.votes == nil || !voter.floor.Allows(candidate.term, candidate.last()) {
		return
	}
	voter.follow(candidate.term)
	if voter.voted != "" || candidate.last().Compare(voter.last()) < 0 {
		return
	}
	voter.voted, candidate.votes[voter.id] = candidate.id, true
	if candidate.majority(func(id ID) bool { return candidate.votes[id] }) {
		candidate.votes, candidate.match, candidate.committed = nil, map[ID]int{}, 0
		m.append(candidate, nil)
	}
}

func (m *model) append(leader *node, servers []Server) {
	if leader.match == nil {
		return
	}
	m.serial++
	history := leader.log[len(leader.log)-1].history
	history.Hashes = slices.Clip(history.Hashes[max(0, len(history.Hashes)-16):])
	history.Append(chain.LogID{Term: leader.term, Index: leader.last().Index + 1}, fmt.Append(nil, m.serial))
	leader.log = append(slices.Clip(leader.log), entry{leader.term, m.serial, servers, history})
	leader.match[leader.id] = len(leader.log)
}

func (m *model) replicate(leader, follower *node) {
	if leader.match == nil || !leader.reaches(follower) {
		return
	}
	leader.follow(follower.term)
	if leader.match == nil {
		return
	}
	follower.follow(leader.term)
	follower.votes = nil
	for i, e := range leader.log[:min(len(leader.log), len(follower.log))] {
		if e.term == follower.log[i].term && e.serial != follower.log[i].serial {
			m.failure = fmt.Errorf("two entries have term %d and place %d", e.term, i)
		}
	}
	follower.log, leader.match[follower.id] = leader.log, len(leader.log)
	for n := len(leader.log); n > leader.committed && leader.log[n-1].term == leader.term; n-- {
		if leader.majority(func(id ID) bool { return leader.match[id] >= n }) {
			leader.committed = n
		}
	}
	m.confirm(leader)
}

// confirm has the witnesses hear of what is committed, and then the client. A minority of them may miss it.
func (m *model) confirm(leader *node) {
	if leader.committed == 0 {
		return
	}
	position, deaf := leader.log[leader.committed-1].history.Now, m.random.IntN(witnessCount)
	for i := range m.witnesses {
		if i != deaf && position.After(m.witnesses[i]) {
			m.witnesses[i] = position
		}
	}
	known := m.confirmed[leader.generation]
	common := min(len(known), leader.committed)
	if common > 0 && known[common-1].serial != leader.log[common-1].serial {
		m.failure = fmt.Errorf("%s has committed another entry in the place of a confirmed one", leader.id)
	}
	if leader.committed > len(known) {
		m.confirmed[leader.generation] = leader.log[:leader.committed]
	}
}

func (m *model) repair(leader *node) {
	servers, changed := leader.servers()
	if leader.match == nil || leader.committed <= changed {
		return
	}
	step := Repair(m.report(leader), leader.answers)
	servers = slices.DeleteFunc(slices.Clone(servers), func(s Server) bool { return s.ID == step.ID })
	switch step.Action {
	case AddLearner, Promote:
		m.append(leader, append(servers, Server{step.ID, step.Action == Promote}))
	case StepDown:
		leader.match = nil
	case Remove:
		m.append(leader, servers)
	}
}

// step delivers one message between two stores, or lets one act.
func (m *model) step(x, y *node) {
	switch kind := m.random.IntN(24); {
	case kind == 0:
		if m.leader() == nil || m.random.IntN(8) == 0 {
			m.campaign(x)
		}
	case kind < 3:
		m.append(x, nil)
	case kind < 5:
		m.repair(x)
	case kind < 7:
		m.tryAdmit(x)
	case kind < 10:
		i := m.random.IntN(witnessCount)
		x.claims[i] = m.witnesses[i]
	case x == y:
	case kind < 14:
		m.exchange(x, y)
	case kind < 18:
		m.requestVote(x, y)
	default:
		m.replicate(x, y)
	}
}

// run takes steps among some stores, while the others are out of reach.
func (m *model) run(steps int, reachable ...string) {
	pick := func() *node { return m.nodes[reachable[m.random.IntN(len(reachable))]] }
	for range steps {
		m.step(pick(), pick())
	}
}

// leader returns one that has the highest term of the latest generation, or nil.
func (m *model) leader() *node {
	var top *node
	for _, name := range stores {
		n := m.nodes[name]
		if n.match != nil && (top == nil || n.generation.Supersedes(top.generation) || n.generation == top.generation && n.term > top.term) {
			top = n
		}
	}
	return top
}

// whole reports whether exactly the wanted stores vote, with all that has been confirmed, and no other has a folder.
func (m *model) whole() bool {
	leader := m.leader()
	if leader == nil || leader.committed < len(leader.log) {
		return false
	}
	servers, _ := leader.servers()
	for _, n := range m.nodes {
		sound := n.admitted && n.last() == leader.last() && n.term == leader.term && leader.lists(n.id, true)
		if wanted := slices.Contains(m.wanted, n.name); wanted && !sound || !wanted && n.id != "" {
			return false
		}
	}
	return len(servers) == len(m.wanted)
}

// heal runs with every store in reach until the cluster is whole.
func (m *model) heal() {
	for steps := 0; !m.whole() && m.failure == nil; steps++ {
		m.run(1, stores...)
		if steps == 30_000 {
			m.failure = fmt.Errorf("the cluster does not become whole, with %v wanted", m.wanted)
			for _, name := range stores {
				m.failure = fmt.Errorf("%w\n%+v", m.failure, m.report(m.nodes[name]))
			}
		}
	}
}

// recover begins a generation at one store, from the newest state in reach, as raftlog does. It returns that state.
func (m *model) recover(reachable []string) *node {
	var states []*node
	var voters []Server
	for _, name := range m.wanted {
		n, id := m.nodes[name], m.newID(name)
		if slices.Contains(reachable[1:], name) {
			id = n.nextID
		}
		if slices.Contains(reachable, name) && len(n.log) > 0 {
			states = append(states, n)
		}
		voters = append(voters, Server{id, true})
	}
	if len(states) == 0 {
		return nil
	}
	base := *slices.MaxFunc(states, func(a, b *node) int { return CompareStates(m.report(a), m.report(b)) })
	history := base.log[len(base.log)-1].history
	history.Recover(string(m.newID("generation")), nil)
	founder := m.nodes[reachable[0]]
	founder.disk = disk{id: voters[slices.Index(m.wanted, founder.name)].ID, generation: history.Now.Generation, term: 1}
	founder.log = []entry{{term: 1, servers: voters, history: history}}
	m.restart(founder)
	founder.admitted = true
	return &base
}
