package config

import (
	"context"
	"os"
	"time"
)

// watchEvery is how often a node looks at its file. A change must hold still from one look to the
// next, because the first half of a list of channels is a valid file too.
const watchEvery = 250 * time.Millisecond

// Edits notices changes to a file.
type Edits struct {
	path       string
	read, seen os.FileInfo // the file as last reported and as last looked at; nil if it was missing
	// unchangedAt is the last time that the file was known not to have changed. Notice is counted
	// from it, so that a node that was paused gives the same verdict as those that were not.
	unchangedAt time.Time
}

// WatchEdits starts from the file as it is now. Call it before reading the file, so that no edit is missed.
func WatchEdits(path string) *Edits {
	e := &Edits{path: path, unchangedAt: time.Now()}
	e.read = e.look()
	e.seen = e.read
	return e
}

// Follow calls edited after each change, and whenever reload yields, until ctx ends.
func (e *Edits) Follow(ctx context.Context, reload <-chan os.Signal, edited func(since time.Time)) {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-reload:
			e.read = e.look()
			edited(e.unchangedAt)
		case <-ticker.C:
			if e.poll() {
				edited(e.unchangedAt)
			}
		}
	}
}

func (e *Edits) look() os.FileInfo {
	info, _ := os.Stat(e.path) // whoever reads it reports why
	return info
}

func sameFile(a, b os.FileInfo) bool {
	if a == nil || b == nil {
		return a == b
	}
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

func (e *Edits) poll() (edited bool) {
	now := time.Now()
	info := e.look()
	switch {
	case sameFile(info, e.read):
		e.unchangedAt = now
	case sameFile(info, e.seen):
		e.read, edited = info, true
	}
	e.seen = info
	return edited
}
