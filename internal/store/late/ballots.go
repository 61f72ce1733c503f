package late

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// Nobody is in a hurry, so there are no offers and no ballot 0. A store that holds a trusted copy leads a ballot when its turn comes,
// and turns go by the channel's order, with flawed copies last. For example, with three differing copies the first site prepares at once and votes for its own.
// The others fetch that copy, put it in place of theirs, and vote.

// restore puts this site's saved record among those that it has heard, which are not saved.
func (e *entry) restore(scene Scene) {
	e.votes.Me = scene.Me
	e.votes.Records[scene.Me] = e.mine
}

func (e *entry) mayVote(scene Scene) bool { return scene.Votes && e.mine.Stage != paxos.Abstains }

func (e *entry) holds(v outcome.Value) bool { return e.held && e.copy.Value == v }

func trusts(scene Scene, evidence wire.LateEvidence) bool { return evidence.Maker&^scene.Trusted == 0 }

func (e *entry) holdsTrusted(scene Scene) bool {
	return e.held && !e.doubted && trusts(scene, e.evidence)
}

// contest takes this site's next steps in an open entry, and notes the decision if there is one.
func (e *entry) contest(scene Scene) {
	if v := &e.votes; e.mayVote(scene) {
		for _, peer := range v.Others() {
			v.Promise(peer)
		}
		ballot, value, ok := e.nextVote(scene)
		if ok && e.holds(value) {
			v.Vote(ballot, outcome.Decree{Value: value})
		} else if e.isItsTurn(scene) {
			v.Prepare()
		}
		e.mine = v.Mine()
	}
	choice, decided := e.votes.Decided()
	if decided {
		e.chosen = choice.Value
	}
}

// nextVote returns the vote that this site would cast now if it had the bytes. Of two, it returns one whose bytes it has.
func (e *entry) nextVote(scene Scene) (ballot paxos.Ballot, value outcome.Value, ok bool) {
	v := &e.votes
	ballot, joined, ok := v.Joinable()
	if ok {
		return ballot, joined.Value, true
	}
	for _, peer := range v.Others() {
		earlier, bound, promised := v.Proposal(peer)
		switch {
		case !promised || ok && e.holds(value):
		case bound:
			value, ok = earlier.Value, true
		case e.holdsTrusted(scene):
			value, ok = e.copy.Value, true
		}
	}
	return v.Mine().Promised, value, ok
}

// isItsTurn reports whether this site should prepare a ballot: none has been, or another site's has come to a stop.
func (e *entry) isItsTurn(scene Scene) bool {
	promised, turns := e.votes.Mine().Promised, scene.Rank
	if promised > 0 {
		turns += outcome.Sites
	}
	if e.evidence.Flawed {
		turns += 2 * outcome.Sites
	}
	leads := promised > 0 && promised.Leader() == scene.Me
	aboutToJoin := e.fetch.failures == 0 && len(e.sources(scene)) > 0
	return e.holdsTrusted(scene) && !leads && !aboutToJoin && scene.Now-e.changedAt >= time.Duration(turns)*policy.LateTurn
}

// chooseAlone saves a copy on which no two stores can vote: because two have lost state, or because none has answered by the time
// that the slot has expired. Another may have been chosen, and so an archive takes this one only if no region has any.
func (e *entry) chooseAlone(scene Scene) {
	if scene.Gated || !e.holdsTrusted(scene) {
		return
	}
	abstainers := 0
	for _, r := range e.votes.Records {
		if r.Stage == paxos.Abstains {
			abstainers++
		}
	}
	// Of the holders that hear each other, the first in the channel's order acts, and the rest take its word.
	turn := time.Duration(1+scene.Rank) * policy.LateTurn
	if e.evidence.Flawed {
		turn += outcome.Sites * policy.LateTurn
	}
	waited := scene.Now - e.madeAt
	if abstainers >= outcome.Sites-1 && scene.Now-e.changedAt >= turn || scene.Expired && waited >= scene.Patience+turn {
		e.chosen, e.unvoted = e.copy.Value, true
	}
}

// Abstain ends this store's voting on a channel's slots below n. A store that takes back a membership by force calls it,
// since it may have voted on them before it lost state.
func (b *Book) Abstain(id uint64, n timeline.Slot) (do Actions) {
	ch := b.channel(id)
	ch.closedBelow = max(ch.closedBelow, n)
	do.Save = append(do.Save, ch.record(id))
	for _, e := range ch.entries {
		if e.Slot < n && e.isOpen() {
			e.mine.Stage = paxos.Abstains
			do.Save = append(do.Save, e.record())
		}
	}
	return do
}
