package storenode

import (
	"errors"
	"fmt"
	"os"

	"lockstep/internal/disk"
	"lockstep/internal/store"
	"lockstep/internal/store/statelog"
)

// ErrUsed is Format's answer for a folder that holds anything.
var ErrUsed = errors.New("the data folder is not empty")

// Format readies a folder for a store of a new cluster. Never format the replacement for a lost
// disk: a store that starts on an empty folder knows that it forgot, and a formatted one does not.
func Format(dataDir string) error {
	lock, err := disk.Lock(dataDir)
	if err != nil {
		return err
	}
	defer lock.Close()
	entries, err := os.ReadDir(dataDir)
	if err != nil {
		return err
	}
	for _, e := range entries {
		if e.Name() != "lost+found" {
			return fmt.Errorf("%w: %s holds %s", ErrUsed, dataDir, e.Name())
		}
	}
	if err := disk.MakeDir(stateDir(dataDir)); err != nil {
		return err
	}
	log, _, err := statelog.Open(statelog.Dir(stateDir(dataDir)))
	if err != nil {
		return err
	}
	return errors.Join(log.Write(store.Format()), log.Close())
}
