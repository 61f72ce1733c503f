package model

import (
	"fmt"
	"math/bits"
	"slices"
)

// Bound says how far a search goes.
type Bound struct {
	Rounds  uint32 // each adds three ballots to ballot 0
	Digests int    // different complete copies: 1 or 2
	Losses  uint8  // disks lost, at any sites and at any time
	Asking  bool   // packagers ask the freshness question
	Leases  bool   // and answers carry leases
	Flaw    Flaw
}

// Flaw is a rule left out, to show that the search would notice.
type Flaw string

// The first three are the shortcuts that the design warns of.
const (
	OfferIsVote           Flaw = "an offer counts as a vote"
	WipedSiteVotes        Flaw = "a wiped site votes on old slots"
	GapWithoutPrepare     Flaw = "a gap is proposed without a prepare"
	OneAdmission          Flaw = "one peer's admission is enough"
	OldIncarnation        Flaw = "a peer still hears the old incarnation"
	HeardIsNothing        Flaw = "an admission ignores what the peer has heard"
	AbstainerIsEmpty      Flaw = "an admission ignores the peer's own abstention"
	LowWatermarkIsNothing Flaw = "an admission ignores the peer's floor"
	NoLowWatermark        Flaw = "a site cleans up without a floor"
	AnswerLearnedOnly     Flaw = "an answer leaves out votes that are not yet decided"
	RestartEndsLease      Flaw = "a restarted site votes at once"
)

// Result is the end of a search. Violation is empty if there was none; otherwise Steps is a
// shortest way to it.
type Result struct {
	States    int
	Violation string
	Steps     []string
}

type search struct {
	Bound
	*library
	seen    map[state]struct{}
	queue   []state
	parents []int32
	current int32
	result  Result
}

// Search visits every reachable state, breadth first.
func Search(b Bound) Result {
	m := &search{Bound: b, library: newLibrary(), seen: map[state]struct{}{}, current: -1}
	m.reach(state{})
	for m.current = 0; int(m.current) < len(m.queue) && m.result.Violation == ""; m.current++ {
		m.expand(m.queue[m.current])
	}
	m.result.States = len(m.queue)
	return m.result
}

// reach checks a successor of the current state, and queues it if it is new.
func (m *search) reach(s state) {
	if s.listed > 0 && m.Asking {
		trusted := 0
		for i, at := range s.sites {
			if m.deniesVote(at) {
				s.deniers |= 1 << i
			}
			if at.trusted {
				trusted++
			}
		}
		if bits.OnesCount8(uint8(s.deniers)) > 1 {
			m.fail(s, "two answers to a question miss a slot that was listed before it was asked")
		}
		if trusted > 1 {
			m.fail(s, "a slot is listed while a packager holds two leases against it")
		}
	}
	if _, ok := m.seen[s]; !ok {
		m.seen[s] = struct{}{}
		m.queue, m.parents = append(m.queue, s), append(m.parents, m.current)
	}
}

func (m *search) fail(s state, violation string) {
	if m.result.Violation != "" {
		return
	}
	m.result.Violation = violation
	for i := m.current; i >= 0; s, i = m.queue[i], m.parents[i] {
		for n, at := range s.sites {
			if was := m.queue[i].sites[n]; at.sent != was.sent || at.standing != was.standing || at.admitted != was.admitted {
				doing := [...]string{"voting", "claiming", "abstaining", "cleaned"}[at.standing]
				m.result.Steps = append(m.result.Steps, fmt.Sprintf("site %d: %s; %s", n, doing, describe(m.last(at.sent))))
			}
		}
	}
	slices.Reverse(m.result.Steps)
}
