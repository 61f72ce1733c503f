package medialog

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/disk"
)

const (
	markerPrefix      = "media-last-"
	housekeepingEvery = 500 * time.Millisecond
)

// File is a file of the log, open for block-aligned writes.
type File interface {
	io.WriterAt
	io.Closer
	Sync() error
}

type directFile struct{ *os.File }

func (f directFile) Sync() error { return disk.SyncData(f.File) }

// CreateDirect makes a preallocated file whose writes bypass the page cache.
func CreateDirect(path string, size int64) (File, error) {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o640)
	if err != nil {
		return nil, err
	}
	if err := disk.Allocate(f, size); err != nil {
		return nil, errors.Join(err, f.Close(), os.Remove(path))
	}
	disk.BypassCache(f)
	return directFile{f}, nil
}

func fileName(number uint32) string { return fmt.Sprintf("%010d", number) }

func (l *Log) path(number uint32) string { return filepath.Join(l.dir, fileName(number)) }

// findFiles lists the files of earlier runs, picks this run's first number, and returns the path
// of the marker. The marker is an empty file named for the highest number ever used. It lies
// beside the media folder, so that no number comes back after files, or that folder, are lost.
func (l *Log) findFiles() (marker string, err error) {
	var highest uint32
	for dir, prefix := range map[string]string{l.dir: "", l.options.Data: markerPrefix} {
		entries, err := os.ReadDir(dir)
		if err != nil {
			return "", err
		}
		for _, e := range entries {
			n, err := strconv.ParseUint(strings.TrimPrefix(e.Name(), prefix), 10, 32)
			if err != nil || e.Name() != prefix+fileName(uint32(n)) {
				continue
			}
			highest = max(highest, uint32(n))
			if prefix == markerPrefix {
				marker = filepath.Join(dir, e.Name())
			} else if info, err := e.Info(); err == nil {
				l.files[uint32(n)] = info.Size()
			}
		}
	}
	l.firstFile = highest + 1
	return marker, nil
}

// Release lets go of every file that is not in use, not being written and not part of an open
// Copy. It does not wait for the disk. The caller must see to it that each committed Copy is
// either counted in inUse or not yet closed.
func (l *Log) Release(inUse map[uint32]bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	limit, _ := l.place(l.written)
	for first := range l.pins {
		limit = min(limit, first)
	}
	for number := range l.files {
		if number < limit && !inUse[number] {
			l.doomed[number] = true
		}
	}
	wake(l.wakeKeeper)
}

// keepHouse deletes released files until each is gone, and keeps Space current.
func (l *Log) keepHouse() {
	ticker := time.NewTicker(housekeepingEvery)
	defer ticker.Stop()
	defer l.opened.Purge()
	failing := false
	for {
		select {
		case <-l.stop:
			return
		case <-ticker.C:
			l.opened.Purge()
		case <-l.wakeKeeper:
		}
		err := l.deleteDoomed()
		if err != nil && !failing {
			l.options.Log.Warn("a media file cannot be deleted; trying again until it can", "error", err)
		}
		failing = err != nil
		l.measure()
	}
}

func (l *Log) deleteDoomed() (last error) {
	l.mu.Lock()
	doomed := slices.Sorted(maps.Keys(l.doomed))
	l.mu.Unlock()
	for _, number := range doomed {
		err := os.Remove(l.path(number))
		l.opened.Remove(number)
		l.mu.Lock()
		if err == nil || errors.Is(err, os.ErrNotExist) {
			delete(l.doomed, number)
			delete(l.files, number)
		} else {
			l.stats.FailedDeletes++
			last = err
		}
		l.mu.Unlock()
	}
	return last
}
