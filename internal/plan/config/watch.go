package config

import (
	"context"
	"os"
	"time"
)

// watchEvery is how often a node looks at its file. A change must hold still from one look to the next,
// and its writer must have finished, because the first half of a list of channels is a valid file too.
const watchEvery = 250 * time.Millisecond

// Edit is a file's content or why that cannot be read, and the last time at which it was known to be as before.
type Edit struct {
	Content []byte
	Err     error
	Since   time.Time
}

// Edits notices changes to a file.
type Edits struct {
	path       string
	read, seen os.FileInfo // the file as last reported and as last looked at; nil if it was missing
	// unchangedAt is the last time that the file was known not to have changed. Notice is counted
	// from it, so that a node that was paused gives the same verdict as those that were not.
	unchangedAt time.Time
	unread      bool // the last try to read the file failed, for a cause that may pass with no change to it
}

// WatchEdits starts from the file as it is now. Call it before reading the file, so that no edit is missed.
func WatchEdits(path string) *Edits {
	e := &Edits{path: path, unchangedAt: time.Now()}
	e.read = e.look()
	e.seen = e.read
	return e
}

// Follow calls edited after each change, and whenever reload yields, until ctx ends.
// While the file cannot be read, it does so at every look.
func (e *Edits) Follow(ctx context.Context, reload <-chan os.Signal, edited func(Edit)) {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-reload:
			e.read = e.look()
			edited(e.readFile())
		case <-ticker.C:
			if e.poll() {
				edited(e.readFile())
			}
		}
	}
}

func (e *Edits) readFile() Edit {
	edit := Edit{Since: e.unchangedAt}
	edit.Content, edit.Err = ReadFile(e.path)
	if e.unread = edit.Err != nil; e.unread {
		e.unchangedAt = time.Now() // it has not arrived yet
	}
	return edit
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
	case sameFile(info, e.read) && !e.unread, hasWriter(e.path):
		e.unchangedAt = now
	case sameFile(info, e.seen):
		e.read, edited = info, true
	}
	e.seen = info
	return edited
}
