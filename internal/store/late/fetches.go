package late

import (
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
)

// Fetch is a copy to get from another store.
type Fetch struct {
	From  string
	Value outcome.Value
}

// fetch is how an entry's wish for a copy stands.
type fetch struct {
	pending  bool // it is in line, or under way
	failures int  // since the entry last got a copy
	endedAt  time.Duration
}

// needs returns the copy that an entry must have in place of any other: the chosen one, or the one that it is to vote for. Otherwise it returns a gap.
func (e *entry) needs(scene Scene) outcome.Value {
	value := e.chosen
	if e.isOpen() && e.mayVote(scene) {
		_, next, ok := e.nextVote(scene)
		if ok {
			value = next
		}
	}
	if e.done || e.holds(value) {
		return outcome.Value{}
	}
	return value
}

// sources returns the fetches that would bring an entry on. A voter with no copy takes any, so that one which a store merely lends can be chosen.
func (e *entry) sources(scene Scene) (all []Fetch) {
	needed := e.needs(scene)
	takesAny := needed.IsGap() && e.isOpen() && scene.Votes && !e.held
	for _, p := range e.peers {
		if (p.held == needed || takesAny) && (p.held == e.chosen || trusts(scene, p.evidence)) {
			all = append(all, Fetch{p.name, p.held})
		}
	}
	return all
}

func (b *Book) queueFetch(e *entry, scene Scene) {
	rests := e.fetch.failures > 0 && scene.Now-e.fetch.endedAt < policy.LateTurn
	if !e.fetch.pending && !rests && len(e.sources(scene)) > 0 && len(b.wanting) < MaxSlots {
		e.fetch.pending, b.wanting = true, append(b.wanting, e.Key)
	}
}

// FirstInLine returns the slot that has waited longest to fetch a copy. It stays first until LeaveLine.
func (b *Book) FirstInLine() (Key, bool) {
	if len(b.wanting) == 0 {
		return Key{}, false
	}
	return b.wanting[0], true
}

// Source returns what a slot should fetch now, if anything. After a failure it turns to the next store.
func (b *Book) Source(key Key, scene Scene) (Fetch, bool) {
	e := b.find(key)
	if e == nil {
		return Fetch{}, false
	}
	e.restore(scene)
	all := e.sources(scene)
	if len(all) == 0 {
		return Fetch{}, false
	}
	return all[e.fetch.failures%len(all)], true
}

// LeaveLine takes the first slot out of the line. FetchEnded must follow, even if no fetch began.
func (b *Book) LeaveLine() { b.wanting = b.wanting[1:] }

// FetchEnded says that a slot's turn is over. It counts as a failure until Take is given the copy.
func (b *Book) FetchEnded(key Key, now time.Duration) {
	if e := b.find(key); e != nil {
		e.fetch = fetch{failures: e.fetch.failures + 1, endedAt: now}
	}
}
