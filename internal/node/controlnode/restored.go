package controlnode

import (
	"errors"
	"os"
	"path/filepath"

	"lockstep/internal/base/disk"
	"lockstep/internal/control/raftlog"
)

// restoredFile keeps a store that was restored from before an upgrade from importing its old plan a second time.
const restoredFile = "was-restored"

// MarkRestored records the operator's word that a store's data folder may be old. Call it from Options.Open.
func MarkRestored(data string) error {
	dir := filepath.Join(data, Folder)
	return errors.Join(disk.MakeDir(dir), disk.WriteFile(filepath.Join(dir, restoredFile), nil, 0o600), raftlog.MarkRestored(dir))
}

func (m *member) wasRestored() bool {
	_, err := os.Stat(filepath.Join(m.Dir, restoredFile))
	return err == nil
}
