package medialog

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/store/policy"
)

const markerPrefix = "media-last-"

func fileName(number uint32) string { return fmt.Sprintf("%010d", number) }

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
	limit := l.firstOpen()
	for number := range l.files {
		if number < limit && !inUse[number] {
			l.doomed[number] = true
		}
	}
	wake(l.wakeKeeper)

	if l.head != l.idleAt {
		l.idleAt, l.idleSince = l.head, time.Now()
	} else if len(l.pins) == 0 && !inUse[limit] && time.Since(l.idleSince) >= policy.MaxFileIdle {
		l.endFile()
	}
}

// EndFile has the log go on in a new file, so that the one being written can be released even if nothing more arrives.
func (l *Log) EndFile() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.endFile()
}

func (l *Log) endFile() {
	if l.head%l.fileSize != 0 {
		l.skipTo = l.head + l.leftInFile(l.head)
		wake(l.wakeWriter)
	}
}

// firstOpen returns the first file that is being written, or is part of an open Copy.
func (l *Log) firstOpen() uint32 {
	number, _ := l.place(l.written)
	for first := range l.pins {
		number = min(number, first)
	}
	return number
}

// keepHouse deletes released files until each is gone, and keeps Space current.
func (l *Log) keepHouse() {
	ticker := time.NewTicker(policy.Housekeeping)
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
		err := l.options.Folder.Remove(fileName(number))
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
