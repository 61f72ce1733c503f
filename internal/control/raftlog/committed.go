package raftlog

import (
	"encoding/json"
	"errors"

	"github.com/hashicorp/raft"

	"lockstep/internal/control/raftlog/chain"
)

// Raft forgets at a restart which entries were committed, and lets a leader overwrite any of them. So a member records how far
// it has applied, and starts from there. If the log has lost one of those entries, that is then a fork like any other.

var committedKey = []byte("LastCommitted")

// noteCommitted must be called before entries are applied, since that answers their proposers. Barriers cost no write.
func (g guard) noteCommitted(logs []*raft.Log) {
	var last chain.LogID
	for _, l := range logs {
		if l.Type == raft.LogCommand && !isBarrier(l.Data) {
			last = idOf(l)
		}
	}
	if last.Index > g.replica.applied().Index {
		text, _ := json.Marshal(last) // it has only numbers
		g.must(g.setValue(committedKey, text))
	}
}

func isBarrier(encoded []byte) bool {
	c, err := decodeCommand(encoded)
	return err == nil && c.kind == barrierCommand
}

// replayCommitted takes a replica from the folder's snapshot to the last entry that is known to be committed.
func (f *folder) replayCommitted(into *replica) error {
	text, err := f.db.value(committedKey)
	if text == nil {
		return err
	}
	var committed chain.LogID
	var l raft.Log
	err = json.Unmarshal(text, &committed)
	if err != nil || committed.Index <= into.applied().Index {
		return err
	}
	err = f.db.get(committed.Index, &l)
	if errors.Is(err, raft.ErrLogNotFound) || err == nil && idOf(&l) != committed {
		return nil // an earlier release has let it be overwritten
	}
	for index := max(into.applied().Index, f.db.snapshot.Index) + 1; err == nil && index <= committed.Index; index++ {
		var entry raft.Log
		err = f.db.get(index, &entry)
		if err == nil {
			err = into.take(&entry)
		}
	}
	return err
}
