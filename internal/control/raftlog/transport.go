package raftlog

import (
	"context"
	"errors"
	"time"

	"github.com/hashicorp/raft"

	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/raftlog/membership"
	"lockstep/internal/media/timeline"
)

var (
	errBelowFloor = errors.New("the candidate may lack a change that was confirmed")
	errStalled    = errors.New("this leader's disk has stalled")
)

const (
	// messageBytes is the most of several entries that one message carries. Raft itself only counts them.
	messageBytes = 256 << 10
	// bufferedBytes is about the most that a connection holds which has been written and has not arrived.
	bufferedBytes = 8 << 20
)

// transport is Raft's own, with the member's floor applied to every vote.
type transport struct {
	*raft.NetworkTransport
	ctx     context.Context
	inbox   chan raft.RPC
	floor   func() membership.Floor
	stalled func() bool
	term    func() uint64
	// answered has a heartbeat that the main loop has yet to hear.
	answered chan raft.RPC
	// leading reports whether the member still leads in a term, and has that follower.
	leading func(term uint64, follower raft.ServerID) bool
}

func (t *transport) Consumer() <-chan raft.RPC { return t.inbox }

// screen passes on all that arrives, but for requests for votes that the floor forbids.
func (t *transport) screen() {
	for {
		var rpc raft.RPC
		select {
		case rpc = <-t.NetworkTransport.Consumer():
		case rpc = <-t.answered:
		case <-t.ctx.Done():
			return
		}
		if !t.allows(rpc.Command) {
			rpc.Respond(nil, errBelowFloor)
			continue
		}
		t.deliver(rpc)
	}
}

// deliver waits for Raft's main loop to take a request.
func (t *transport) deliver(rpc raft.RPC) {
	select {
	case t.inbox <- rpc:
	case <-t.ctx.Done():
	}
}

func (t *transport) allows(request any) bool {
	switch r := request.(type) {
	case *raft.RequestVoteRequest:
		return t.floor().Allows(r.Term, chain.LogID{Term: r.LastLogTerm, Index: r.LastLogIndex})
	case *raft.RequestPreVoteRequest:
		// A pre-vote promises nothing, and Raft's refusal of a low term is how the candidate learns the right one.
		floor := t.floor()
		return r.Term < floor.Term || floor.Allows(r.Term+1, chain.LogID{Term: r.LastLogTerm, Index: r.LastLogIndex})
	}
	return true
}

// RequestVote keeps to the floor too, since a candidate counts its own vote.
func (t *transport) RequestVote(id raft.ServerID, to raft.ServerAddress, r *raft.RequestVoteRequest, answer *raft.RequestVoteResponse) error {
	if !t.allows(r) {
		return errBelowFloor
	}
	return t.NetworkTransport.RequestVote(id, to, r, answer)
}

func (t *transport) RequestPreVote(id raft.ServerID, to raft.ServerAddress, r *raft.RequestPreVoteRequest, answer *raft.RequestPreVoteResponse) error {
	if !t.allows(r) {
		return errBelowFloor
	}
	return t.NetworkTransport.RequestPreVote(id, to, r, answer)
}

// AppendEntries sends a request in parts that each cross a slow link in time. The follower keeps each part.
func (t *transport) AppendEntries(id raft.ServerID, to raft.ServerAddress, r *raft.AppendEntriesRequest, answer *raft.AppendEntriesResponse) error {
	rest := *r
	for {
		part := rest
		part.Entries = firstMessage(rest.Entries)
		if len(part.Entries) == len(rest.Entries) {
			return t.appendUntilAnswered(id, to, &part, answer)
		}
		last := part.Entries[len(part.Entries)-1]
		part.LeaderCommitIndex = min(r.LeaderCommitIndex, last.Index) // the follower's later entries are yet to be compared
		err := t.appendUntilAnswered(id, to, &part, answer)
		if err != nil || !answer.Success {
			return err
		}
		rest.Entries, rest.PrevLogEntry, rest.PrevLogTerm = rest.Entries[len(part.Entries):], last.Index, last.Term
	}
}

// firstMessage returns as many entries as fit in messageBytes, and at least one.
func firstMessage(entries []*raft.Log) []*raft.Log {
	size := 0
	for i, entry := range entries {
		size += len(entry.Data)
		if i > 0 && size > messageBytes {
			return entries[:i]
		}
	}
	return entries
}

// appendUntilAnswered tries again by itself until the follower answers. After failures that Raft sees, it waits up to 10 s
// between tries, and a member that has come back would be of no use to the quorum for that long.
func (t *transport) appendUntilAnswered(id raft.ServerID, to raft.ServerAddress, r *raft.AppendEntriesRequest, answer *raft.AppendEntriesResponse) error {
	heartbeat := r.PrevLogEntry == 0 && len(r.Entries) == 0
	for {
		if t.stalled() {
			return errStalled
		}
		err := t.NetworkTransport.AppendEntries(id, to, r, answer)
		if err == nil || heartbeat || !timeline.Sleep(t.ctx, askEvery) || !t.leading(r.Term, id) {
			return err
		}
	}
}

// AppendEntriesPipeline is silent while the disk is stalled, as heartbeats are, so that the followers elect another.
func (t *transport) AppendEntriesPipeline(id raft.ServerID, to raft.ServerAddress) (raft.AppendPipeline, error) {
	opened, err := t.NetworkTransport.AppendEntriesPipeline(id, to)
	return &pipeline{AppendPipeline: opened, stalled: t.stalled}, err
}

type pipeline struct {
	raft.AppendPipeline
	stalled func() bool

	told   logPosition // by the last request that was sent
	toldAt time.Time
}

// logPosition is all that a request with no entries says.
type logPosition struct{ term, previous, committed uint64 }

// AppendEntries drops most requests that repeat the last. Raft makes one every commitEvery, even when it has no news.
// It has no use for the future, and takes a request with no answer for one that was lost.
func (p *pipeline) AppendEntries(r *raft.AppendEntriesRequest, answer *raft.AppendEntriesResponse) (raft.AppendFuture, error) {
	if p.stalled() {
		return nil, errStalled
	}
	position := logPosition{r.Term, r.PrevLogEntry, r.LeaderCommitIndex}
	if len(r.Entries) == 0 && position == p.told && time.Since(p.toldAt) < repeatEvery {
		return nil, nil //nolint:nilnil // as above
	}
	p.told, p.toldAt = position, time.Now()
	return p.AppendPipeline.AppendEntries(r, answer)
}
