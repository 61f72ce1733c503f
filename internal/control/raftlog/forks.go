package raftlog

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"lockstep/internal/base/disk"
)

const forkSuffix = ".image"

// keepFork saves an image of a folder that is about to be given up, since it may have takedowns and holds that the log
// lacks.
func (m *Member) keepFork(f *folder) error {
	captured, err := f.image(m.replica)
	if errors.Is(err, errNoState) {
		return nil
	}
	dir := filepath.Join(m.Dir, forksFolder)
	err = errors.Join(err, os.MkdirAll(dir, 0o750))
	if err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(filepath.Join(dir, filepath.Base(string(f.ID))+forkSuffix), renameio.WithTempDir(dir))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // at worst it leaves a temporary file
	err = captured.write(file)
	if err != nil {
		return err
	}
	return errors.Join(file.CloseAtomicallyReplace(), disk.SyncDir(dir), disk.SyncDir(m.Dir))
}

// ForkImages returns the paths of the images of folders that the member gave up. Its host should Load each, report it
// if it is a fork, and then remove it.
func (m *Member) ForkImages() []string {
	dir := filepath.Join(m.Dir, forksFolder)
	entries, _ := os.ReadDir(dir) // with no such folder there are none
	var paths []string
	for _, e := range entries {
		if filepath.Ext(e.Name()) == forkSuffix {
			paths = append(paths, filepath.Join(dir, e.Name()))
		}
	}
	return paths
}
