package storenode

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"lockstep/internal/base/disk"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/store"
	"lockstep/internal/store/statelog"
)

// ErrUsed is Format's answer for a folder that holds anything.
var ErrUsed = errors.New("the data folder is not empty")

// Format readies a folder for a store of a new cluster. Never format the replacement for a lost
// disk: a store that starts on an empty folder knows that it lost state, and a formatted one does not.
func Format(dataDir string) error { return FormatFrom(dataDir, 0) }

// FormatFrom readies one for a store that claims never to have voted only on the channels that a memory covers.
func FormatFrom(dataDir string, memory voterset.Memory) error {
	lock, err := disk.Lock(dataDir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := CheckEmpty(dataDir); err != nil {
		return err
	}
	if err := disk.MakeDir(stateDir(dataDir)); err != nil {
		return err
	}
	log, _, err := statelog.Open(disk.Dir(stateDir(dataDir)))
	if err != nil {
		return err
	}
	return errors.Join(log.Write(store.FormatFrom(memory)), log.Close())
}

// CheckEmpty returns ErrUsed for a folder that holds anything. One that does not exist is empty.
func CheckEmpty(dataDir string) error {
	entries, err := os.ReadDir(dataDir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, e := range entries {
		if e.Name() != "lost+found" {
			return fmt.Errorf("%w: %s holds %s", ErrUsed, dataDir, e.Name())
		}
	}
	return err
}

// clusterIDFile names the cluster whose votes a data folder holds.
const clusterIDFile = "cluster-id"

// ClaimFolder refuses another cluster's data folder. One that names none, being new or from before
// clusters had ids, is taken for this one.
func ClaimFolder(dataDir, clusterID string) error {
	path := filepath.Join(dataDir, clusterIDFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return disk.WriteFile(path, []byte(clusterID+"\n"), 0o640)
	}
	if owner := strings.TrimSpace(string(text)); err == nil && owner != clusterID {
		return fmt.Errorf("the data folder %s is of cluster %.40q, and this store's credentials are of cluster %q; if the cluster is the same and its authority was made anew, delete %s",
			dataDir, owner, clusterID, path)
	}
	return err
}
