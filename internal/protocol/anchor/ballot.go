package anchor

import (
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

// Each decision is one instance of Paxos among the three sites, on the digest of the Decision that is to follow. It has no ballot 0,
// since no two sites propose quite the same. An instance outlasts a change of the voter set: those who stay keep their
// records, a newcomer takes over theirs, and records count only between stores that know the same voter set.

// ballot is the timing of this site's attempts at the next decision.
type ballot struct {
	joining  stopwatch    // since it could have caught up with one peer
	wanted   stopwatch    // since there has been something to decide
	promised paxos.Ballot // its promise, when that was last looked at
	movedAt  time.Duration
}

// mostBackOff bounds how many times retryAfter a ballot is given to finish.
const mostBackOff = 8

// countVotes learns the next decision once a peer has joined the ballot that this site leads. That shows that both votes
// are durable. A site that has only joined cannot tell that of its own vote, and learns from the leader or by leading.
func (v *Voter) countVotes(s *Scene) {
	slot, _ := v.instance(s)
	chosen, decided := slot.Decided()
	if decided && v.record.VotedIn.Leader() == s.Me && v.record.Vote.Value == chosen.Value {
		v.learn(v.vote)
	}
}

func (v *Voter) takePart(s *Scene) {
	if v.caughtUp && (!s.Member || s.Token != v.token) {
		v.caughtUp, v.record, v.vote, v.dirty = false, paxos.Record{}, Decision{}, true
	}
	slot, peers := v.instance(s)
	if !s.Member || !s.MayVote || len(peers) == 0 {
		v.ballot = ballot{}
		return
	}
	if !v.caughtUp {
		v.catchUp(&slot, peers, s)
		return
	}
	proposal := v.advance(&slot, peers, s)
	if mine := slot.Mine(); mine != v.record {
		if proposal == nil {
			v.vote = v.votedFor(mine.Vote.Value, peers)
		} else {
			v.vote = *proposal
		}
		v.record, v.dirty = mine, true
	}
}

// instance returns the next decision's Paxos instance, and the peers that are at the same one.
func (v *Voter) instance(s *Scene) (slot paxos.Slot, peers []outcome.Site) {
	slot.Me, slot.Records[s.Me] = s.Me, v.record
	for _, site := range slot.Others() {
		p := &v.peers[site]
		if v.isCurrent(site, s) && p.Version == v.version && p.VoterSet == s.VoterSet {
			slot.Hear(site, p.Record)
			peers = append(peers, site)
		}
	}
	return slot, peers
}

// catchUp has a new member take over the other sites' promises and votes, since it cannot know its own site's.
// Whatever that site helped to decide, one of the other two voted for.
//
// With a site down it goes by the other alone, or a channel could lose its anchors just as it is mended. If the silent site
// and the old member had decided something that the third never heard of, Version.Compare settles it when they meet.
func (v *Voter) catchUp(slot *paxos.Slot, peers []outcome.Site, s *Scene) {
	waited := v.ballot.joining.note(true, s.Now)
	if waited < catchUpWait && len(peers) < outcome.Sites-1 {
		return
	}
	for _, site := range peers {
		slot.Hear(s.Me, slot.Records[site])
	}
	if slot.Leading() {
		slot.Prepare() // the old member may have voted in its own ballot
	}
	v.vote = v.votedFor(slot.Mine().Vote.Value, peers)
	v.record, v.caughtUp, v.token, v.dirty = slot.Mine(), true, s.Token, true
}

// advance promises, votes and leads as far as it can. If it votes for a proposal of its own, it returns that.
func (v *Voter) advance(slot *paxos.Slot, peers []outcome.Site, s *Scene) *Decision {
	for _, site := range peers {
		slot.Promise(site)
	}
	joined, value, joinable := slot.Joinable()
	if joinable {
		slot.Vote(joined, value)
	}
	proposal := v.propose(s)
	unfinished := slot.Records[0].Voted || slot.Records[1].Voted || slot.Records[2].Voted
	if v.ballot.isTurn(proposal != nil || unfinished, slot, peers, s) {
		slot.Prepare()
	}
	for _, site := range peers {
		value, bound, ok := slot.Proposal(site)
		switch {
		case ok && bound:
			slot.Vote(slot.Mine().Promised, value)
		case ok && proposal != nil:
			slot.Vote(slot.Mine().Promised, outcome.Decree{Value: outcome.Of(proposal.encode())})
			return proposal
		}
	}
	return nil
}

// isTurn reports whether this site should start a ballot. Sites take turns in order, and each round has longer than the last.
func (b *ballot) isTurn(wanted bool, slot *paxos.Slot, peers []outcome.Site, s *Scene) bool {
	if promised := slot.Mine().Promised; promised != b.promised {
		b.promised, b.movedAt = promised, s.Now
	}
	var turn time.Duration
	for _, site := range peers {
		if site < s.Me {
			turn += turnEvery
		}
	}
	waited := b.wanted.note(wanted, s.Now)
	given := retryAfter * time.Duration(min(b.promised.Round(), mostBackOff))
	return wanted && waited >= turn && (b.promised == 0 || s.Now-b.movedAt >= given+turn)
}

// votedFor returns the Decision that some site's vote names.
func (v *Voter) votedFor(value outcome.Value, peers []outcome.Site) Decision {
	for _, site := range peers {
		if p := &v.peers[site]; p.Record.Vote.Value == value {
			return p.Vote
		}
	}
	return v.vote
}
