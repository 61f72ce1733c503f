package raftlog

import (
	"encoding/json"
	"errors"

	"github.com/hashicorp/raft"

	"lockstep/internal/control/raftlog/chain"
)

// Raft forgets at a restart which entries were committed, and lets a leader overwrite any of them. So a member records how far
// it has applied, and starts from there. If the log has lost one of those entries, that is then a fork like any other.
//
// A follower hears of a commit some time after the leader, and acknowledges nothing for it. So each barrier states its proposer's
// position, and a member applies that much before it acknowledges the barrier. A change is confirmed only after such a barrier,
// unless its proposer is a follower, and has the leader's word that it has applied the change too.

var committedKey = []byte("LastCommitted")

// applyCommitted takes the entries that Raft has found to be committed. Barriers cost no write.
func (g guard) applyCommitted(logs []*raft.Log) {
	var last chain.LogID
	for _, l := range logs {
		if _, isBarrier := barrierOf(l); l.Type == raft.LogCommand && !isBarrier {
			last = idOf(l)
		}
	}
	g.recordAndApply(last, func() {
		for _, l := range logs {
			g.must(g.replica.take(l))
		}
	})
}

// applyStated applies what the barriers among some newly stored entries state to be committed.
func (g guard) applyStated(logs []*raft.Log) {
	var last chain.LogID
	for _, l := range logs {
		stated, isBarrier := barrierOf(l)
		isNews := isBarrier && stated.Entry.Index > max(last.Index, g.replica.applied().Index)
		if isNews && stated.Generation == g.replica.position().Generation {
			has, err := g.has(stated.Entry) // its proposer may be on a fork
			if g.must(err); has {
				last = stated.Entry
			}
		}
	}
	if last.Index > 0 {
		g.recordAndApply(last, func() { g.must(g.replay(last.Index, g.replica)) })
	}
}

// recordAndApply writes the last committed entry down first, since applying one answers its proposer.
func (g guard) recordAndApply(last chain.LogID, apply func()) {
	g.applying <- struct{}{}
	defer func() { <-g.applying }()
	if last.Index > g.replica.applied().Index {
		text, _ := json.Marshal(last) // it has only numbers
		g.must(g.setValue(committedKey, text))
	}
	apply()
}

// barrierOf returns the position that a barrier states. Those of earlier releases state none.
func barrierOf(l *raft.Log) (stated chain.Position, isBarrier bool) {
	c, err := decodeCommand(l.Data)
	isBarrier = l.Type == raft.LogCommand && err == nil && c.kind == barrierCommand
	if !isBarrier || json.Unmarshal(c.data, &stated) != nil {
		return chain.Position{}, isBarrier
	}
	return stated, true
}

// replayCommitted takes a replica from the folder's snapshot to the last entry that is known to be committed.
func (f *folder) replayCommitted(into *replica) error {
	text, err := f.db.value(committedKey)
	if text == nil {
		return err
	}
	var committed chain.LogID
	err = json.Unmarshal(text, &committed)
	if err != nil || committed.Index <= into.applied().Index {
		return err
	}
	has, err := f.db.has(committed)
	if !has {
		return err // an earlier release may have let it be overwritten
	}
	return f.db.replay(committed.Index, into)
}

func (c *checked) has(id chain.LogID) (bool, error) {
	var l raft.Log
	err := c.get(id.Index, &l)
	if errors.Is(err, raft.ErrLogNotFound) {
		return false, nil
	}
	return err == nil && idOf(&l) == id, err
}

// replay applies the entries up to a committed one.
func (c *checked) replay(committed uint64, into *replica) (err error) {
	snapshot, _ := c.ends()
	for index := max(into.applied().Index, snapshot.Index) + 1; err == nil && index <= committed; index++ {
		var entry raft.Log
		err = c.get(index, &entry)
		if err == nil {
			err = into.take(&entry)
		}
	}
	return err
}
