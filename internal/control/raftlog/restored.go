package raftlog

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"lockstep/internal/base/disk"
)

// restoredFile is in a folder from the operator's word that it may be old until its member has caught up with a leader.
const restoredFile = "restored"

// MarkRestored records that a member's folder, if there is one, comes from a backup. Call it before Run.
func MarkRestored(dir string) error {
	_, err := os.Stat(filepath.Join(dir, memberFolder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return disk.WriteFile(filepath.Join(dir, memberFolder, restoredFile), nil, 0o640)
}

func (f *folder) readRestored(path string) error {
	_, err := os.Stat(filepath.Join(path, restoredFile))
	f.restored.Store(err == nil)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// clearRestored leaves the mark for the next try if it fails.
func (s *session) clearRestored() {
	path := filepath.Join(s.Dir, memberFolder)
	if s.folder.restored.Load() && s.Current() && os.RemoveAll(filepath.Join(path, restoredFile)) == nil && disk.SyncDir(path) == nil {
		s.folder.restored.Store(false)
	}
}
