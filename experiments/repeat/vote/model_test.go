package vote

import (
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

// The model visits every order of events in one slot, within a bound, and makes every offer, promise, vote and decision with Slot.
// As in test/model, the network is not a queue: any record that a voter has ever synced may be heard at any later time, or never.

// values are a gap and two copies that differ.
var values = [...]outcome.Decree{
	{}, {Value: outcome.Value{Digest: outcome.Digest{'X'}, Size: 1}}, {Value: outcome.Value{Digest: outcome.Digest{'Y'}, Size: 1}},
}

type bound struct {
	// The slot begins under the first quorums. If there are second ones, the voter set may be succeeded by one that has those.
	quorums [2]Quorums
	leaders Set // each may lead one ballot of the first round
	losses  uint8
	// With oneCopy, only X is offered in the first voter set and only Y in the second. That still shows it if both decide.
	oneCopy bool
	unaware Set // these never hear of the change
	flaw    flaw
	only    string // if set, other violations than those with these words are passed over
}

// flaw is a rule left out, to show that the search would notice.
type flaw string

const (
	twoSitesAnswer   flaw = "a packager believes any two sites"
	standbyForgets   flaw = "a standby that lost its votes goes on voting"
	twoOfThreeSeal   flaw = "any two of the three usual voters end the standing by"
	recordsUntagged  flaw = "a record does not name its voter set"
	twoSitesPromise  flaw = "any two sites' promises let a leader choose"
	twoSitesOpenZero flaw = "any two sites' offers open ballot 0"
)

// history names all the records that a voter has synced under one voter set. The zero history is one blank record.
type history uint16

type standing uint8

const (
	first  standing = iota // it votes in the first voter set
	sealed                 // it had no part in the slot, and has promised to take none until it knows the successor
	second                 // it knows that the successor has the slot
	out                    // it has lost its disk, and only a later voter set than these could have it again
)

type state struct {
	sent     [2][Voters]history
	standing [Voters]standing
	seals    Set
	losses   uint8
}

type search struct {
	bound
	histories [][]paxos.Record
	extended  map[extension]history
	origins   map[state]state
	queue     []state
}

type extension struct {
	history
	paxos.Record
}

// explore searches breadth first. It returns how many states it saw, and a broken promise with a shortest way to it, if there is one.
func explore(b bound) (states int, violation string, steps []string) {
	m := &search{bound: b, histories: [][]paxos.Record{{{}}}, extended: map[extension]history{}, origins: map[state]state{}}
	for _, s := range m.beginnings() {
		m.reach(s, s)
	}
	for i := 0; i < len(m.queue); i++ {
		s := m.queue[i]
		for _, violation := range m.wrong(s) {
			if strings.Contains(violation, b.only) {
				return len(m.queue), violation, m.wayTo(s)
			}
		}
		for me := range Voters {
			m.expand(s, me)
		}
	}
	return len(m.queue), "", nil
}

// beginnings has the offers made already, unless the voter set may change. An early offer forbids nothing, since none need hear it.
// Offers bear only on which copies can open ballot 0, so one way of dealing them stands for all that let the same ones.
func (m *search) beginnings() (all []state) {
	if m.quorums[1] != 0 {
		return []state{{}}
	}
	seen := map[[2]bool]bool{}
	for offersX := range Everyone + 1 {
		opens := [2]bool{m.opening(0).Has(offersX), m.opening(0).Has(Everyone &^ offersX)}
		if seen[opens] || seen[[2]bool{opens[1], opens[0]}] {
			continue
		}
		seen[opens] = true
		var s state
		for v := range Voters {
			offer := values[2]
			if offersX.Has(v) {
				offer = values[1]
			}
			s.sent[0][v] = m.extend(0, paxos.Record{Offer: offer})
		}
		all = append(all, s)
	}
	return all
}

func (m *search) reach(from, s state) {
	if _, seen := m.origins[s]; !seen {
		m.origins[s], m.queue = from, append(m.queue, s)
	}
}

func (m *search) extend(h history, r paxos.Record) history {
	longer, ok := m.extended[extension{h, r}]
	if !ok {
		if longer = history(len(m.histories)); longer == 0 {
			panic("the bound needs more histories than can be named")
		}
		m.histories = append(m.histories, append(slices.Clone(m.histories[h]), r))
		m.extended[extension{h, r}] = longer
	}
	return longer
}

func (m *search) last(h history) paxos.Record { return m.histories[h][len(m.histories[h])-1] }

// unless returns the right quorums, or with a flaw, the wrong ones.
func (m *search) unless(f flaw, wrong, right Quorums) Quorums {
	if m.flaw == f {
		return wrong
	}
	return right
}

func (m *search) opening(set int) Quorums {
	return m.unless(twoSitesOpenZero, anyTwoSites, m.quorums[set])
}

// expand makes every move of one voter.
func (m *search) expand(s state, me Voter) {
	become := func(st standing) state {
		next := s
		next.standing[me] = st
		return next
	}
	switch s.standing[me] {
	case first:
		m.agree(s, me, 0)
		if m.quorums[1] != 0 && s.sent[0][me] == 0 && !m.unaware.Has(me) {
			next := become(sealed)
			next.seals = s.seals.With(me)
			m.reach(s, next)
		}
	case second:
		m.agree(s, me, 1)
	case out:
		return
	case sealed:
	}
	if m.unless(twoOfThreeSeal, Today, m.quorums[0]).Has(s.seals) && !m.unaware.Has(me) {
		m.reach(s, become(second))
	}
	if s.losses < m.losses && (m.flaw != standbyForgets || me.IsStandby()) {
		next := become(out)
		if m.flaw == standbyForgets {
			next = s
			next.sent[0][me] = m.extend(s.sent[0][me], paxos.Record{})
		}
		next.losses++
		m.reach(s, next)
	}
}

// audible returns the records of a peer that count in a voter set.
func (m *search) audible(s state, set int, peer Voter) []paxos.Record {
	if m.flaw == recordsUntagged {
		return slices.Concat(m.histories[s.sent[0][peer]], m.histories[s.sent[1][peer]])
	}
	return m.histories[s.sent[set][peer]]
}

// heardOf returns a slot that holds, of each voter among some, the first audible record that is wanted.
func (m *search) heardOf(s state, set int, some Set, wanted func(*paxos.Record) bool) (slot Slot, found Set) {
	for peer := range Voters {
		if !some.Has(peer) {
			continue
		}
		records := m.audible(s, set, peer)
		for i := range records {
			if wanted(&records[i]) {
				slot.Records[peer], found = records[i], found.With(peer)
				break
			}
		}
	}
	return slot, found
}

// agree tries every step of Slot. Each rests on one peer's record, on offers alone, or on the records that promised one ballot.
func (m *search) agree(s state, me Voter, set int) {
	if !m.quorums[set].counts(me) {
		return
	}
	mine := m.last(s.sent[set][me])
	try := func(slot *Slot, step func()) {
		slot.Me, slot.Records[me] = me, mine
		if step(); slot.Mine() != mine && slot.Mine().Promised.Round() <= 1 {
			next := s
			next.sent[set][me] = m.extend(s.sent[set][me], slot.Mine())
			m.reach(s, next)
		}
	}
	join := func(slot *Slot) {
		try(slot, func() {
			if b, v, ok := slot.Joinable(); ok {
				slot.Vote(b, v)
			}
		})
	}

	var slot Slot
	for i, v := range values[1:] {
		if !m.oneCopy || i == set {
			try(&slot, func() { slot.Offer(v) })
		}
	}
	if m.leaders.Has(me) {
		try(&slot, slot.Prepare)
	}
	for peer := range Voters {
		for _, r := range m.audible(s, set, peer) {
			if peer != me && r.Promised > 0 {
				slot.Records[peer] = r
				try(&slot, func() { slot.Promise(peer) })
			}
			if peer != me && r.Voted {
				slot.Records[peer] = r
				join(&slot)
			}
		}
		slot.Records[peer] = paxos.Record{}
	}
	for _, v := range values[1:] {
		slot, _ = m.heardOf(s, set, Everyone, func(r *paxos.Record) bool { return r.Offer == v })
		for peer := range Voters {
			slot.Records[peer] = paxos.Record{Offer: slot.Records[peer].Offer}
		}
		slot.Quorums = m.opening(set)
		join(&slot)
	}
	if mine.Promised == 0 || Voter(mine.Promised.Leader()) != me || mine.VotedIn == mine.Promised {
		return
	}
	for some := range Everyone + 1 {
		if !some.Has(me) {
			continue
		}
		for _, free := range values { // a gap or any copy, offered or not
			slot, _ = m.heardOf(s, set, some, func(r *paxos.Record) bool { return r.Promised == mine.Promised })
			slot.Quorums = m.unless(twoSitesPromise, anyTwoSites, m.quorums[set])
			try(&slot, func() {
				if v, bound, ok := slot.Proposal(); ok && bound {
					slot.Vote(mine.Promised, v)
				} else if ok {
					slot.Vote(mine.Promised, free)
				}
			})
		}
	}
}

// counts reports whether a voter has a seat.
func (q Quorums) counts(v Voter) bool { return q != Today || !v.IsStandby() }

// wrong names the promises that a state breaks, given all that anyone could learn from it.
func (m *search) wrong(s state) (broken []string) {
	var listed []outcome.Decree
	for set, quorums := range m.quorums {
		var votes []paxos.Record
		for v := range Voters {
			for _, r := range m.histories[s.sent[set][v]] {
				if cast := (paxos.Record{VotedIn: r.VotedIn, Vote: r.Vote}); r.Voted && !slices.Contains(votes, cast) {
					votes = append(votes, cast)
				}
			}
		}
		for _, cast := range votes {
			slot, _ := m.heardOf(s, set, Everyone, func(r *paxos.Record) bool { return r.Voted && r.VotedIn == cast.VotedIn && r.Vote == cast.Vote })
			slot.Quorums = quorums
			v, holders, decided := slot.Decided()
			if !decided {
				continue
			}
			if len(listed) > 0 && listed[0] != v {
				broken = append(broken, "two outcomes")
			}
			if holders.Sites() < 2 {
				broken = append(broken, "a slot is saved at one site")
			}
			if m.unless(twoSitesAnswer, anyTwoSites, quorums).Has(m.deniers(s, set)) {
				broken = append(broken, "a packager is shown to be fresh without a slot that is listed")
			}
			listed = append(listed, v)
		}
	}
	return broken
}

// deniers returns who would answer a packager that they have no vote. A lease is that answer and a promise to keep it true.
func (m *search) deniers(s state, set int) (some Set) {
	for v := range Voters {
		if s.standing[v] != out && !m.last(s.sent[set][v]).Voted {
			some = some.With(v)
		}
	}
	return some
}

func (m *search) wayTo(s state) (steps []string) {
	name := func(v outcome.Decree) string { return [...]string{"none", "X", "Y"}[slices.Index(values[:], v)] }
	for from := m.origins[s]; from != s; s, from = from, m.origins[from] {
		for v := range Voters {
			if s.standing[v] != from.standing[v] {
				steps = append(steps, fmt.Sprint(v, [...]string{"", " seals", " learns the successor", " loses its disk"}[s.standing[v]]))
			}
			for set := range s.sent {
				if r := m.last(s.sent[set][v]); s.sent[set][v] != from.sent[set][v] {
					steps = append(steps, fmt.Sprintf("%v: offer %s, promised %d, voted %t for %s in %d", v, name(r.Offer), r.Promised, r.Voted, name(r.Vote), r.VotedIn))
				}
			}
		}
	}
	slices.Reverse(steps)
	return steps
}
