package raftlog

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/hashicorp/raft"

	"lockstep/internal/control/raftlog/chain"
)

// wholeListing is Raft's store of snapshots with another List. Raft's own passes over a snapshot that it cannot read just now,
// and the entries that the snapshot replaced would then seem to be lost.
type wholeListing struct {
	raft.SnapshotStore
	dir string
}

// List returns the newest first. It passes over only those whose description is missing or damaged.
func (l wholeListing) List() (all []*raft.SnapshotMeta, _ error) {
	entries, err := os.ReadDir(l.dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if !entry.IsDir() || filepath.Ext(entry.Name()) == ".tmp" {
			continue
		}
		text, err := os.ReadFile(filepath.Join(l.dir, entry.Name(), "meta.json"))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		meta := new(raft.SnapshotMeta)
		if json.Unmarshal(text, meta) == nil && meta.Version == raft.SnapshotVersionMax {
			all = append(all, meta)
		}
	}
	slices.SortStableFunc(all, func(a, b *raft.SnapshotMeta) int {
		return chain.LogID{Term: a.Term, Index: a.Index}.Compare(chain.LogID{Term: b.Term, Index: b.Index})
	})
	slices.Reverse(all)
	return all, nil
}
