// Package model searches every order of events in one slot's agreement, within a bound.
//
// Offers, promises, votes and decisions are made by the production paxos.Slot. Forgetting, the
// clean-up low watermark, the freshness question and leases are restated here from the store's rules, and
// the simulator checks the store's own code for them.
//
// The network is not a queue. Any record that a site has ever synced may be the one that a peer
// acts on, at any later time, or none may: that covers loss, repetition, reordering, and a restart
// that loses what was heard.
package model

import (
	"fmt"
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

// The slot's possible outcomes. Two that differ only in the mark of a pause count as two digests.
var values = [...]outcome.Decree{
	{}, {Value: outcome.Value{Digest: outcome.Digest{'X'}, Size: 1}}, {Value: outcome.Value{Digest: outcome.Digest{'Y'}, Size: 1}},
}

// standing is what a site may do in the slot.
type standing uint8

const (
	voting     standing = iota
	claiming            // it lost state, and waits for both peers to admit it
	abstaining          // a peer held something when it was admitted
	cleaned             // it keeps the outcome, or only a low watermark, in place of its record
)

type site struct {
	sent     recordSet                // every record of this incarnation; the last is the current one
	stale    [outcome.Sites]recordSet // records of a peer's earlier incarnations that it may still act on
	standing standing
	admitted outcome.SiteSet // while claiming: the peers that have synced its new incarnation
	barred   bool            // while claiming: one of them held something

	withholds bool // its own timer forbids a vote
	trusted   bool // a packager relies on its lease
}

// state is the whole system. It is comparable, so the search stores states exactly, not their hashes.
type state struct {
	sites   [outcome.Sites]site
	losses  uint8
	listed  uint8           // 1 + the index of the first value that any site learned, or 0
	deniers outcome.SiteSet // sites that have been able to answer "no vote" since it was listed
}

// recordSet names a list of records in a library. The zero recordSet is empty.
type recordSet uint16

// library interns lists of records, which keeps a state small.
type library struct {
	lists [][]paxos.Record
	next  map[extension]recordSet
}

type extension struct {
	set    recordSet
	record paxos.Record
}

func newLibrary() *library {
	return &library{lists: [][]paxos.Record{nil}, next: map[extension]recordSet{}}
}

func (l *library) with(set recordSet, r paxos.Record) recordSet {
	id, ok := l.next[extension{set, r}]
	if !ok {
		if id = recordSet(len(l.lists)); id == 0 {
			panic("model: the bound needs more lists of records than a recordSet can name")
		}
		l.lists = append(l.lists, append(slices.Clone(l.lists[set]), r))
		l.next[extension{set, r}] = id
	}
	return id
}

// publish adds a site's new record. Earlier records take on its offer, and so lose their order with
// it: that allows more than reality does, and merges many states.
func (l *library) publish(set recordSet, r paxos.Record) (out recordSet) {
	if r.Offered() {
		out = l.with(out, paxos.Record{Offer: r.Offer})
	}
	for _, earlier := range append(slices.Clip(l.lists[set]), r) {
		if earlier.Offer = r.Offer; earlier != l.last(out) {
			out = l.with(out, earlier)
		}
	}
	return out
}

func (l *library) last(set recordSet) paxos.Record {
	if set == 0 {
		return paxos.Record{}
	}
	return l.lists[set][len(l.lists[set])-1]
}

func describe(r paxos.Record) string {
	ballot := func(b paxos.Ballot) string { return fmt.Sprintf("%d.%d", b.Round(), b.Leader()) }
	text := "promised " + ballot(r.Promised)
	if r.Offered() {
		text += ", offered " + name(r.Offer)
	}
	if r.Voted {
		text += ", voted " + name(r.Vote) + " in " + ballot(r.VotedIn)
	}
	return text
}

func name(v outcome.Decree) string {
	if v.IsGap() {
		return "gap"
	}
	return string(v.Digest[:1])
}
