package spool

import (
	"container/list"
	"errors"
	"io/fs"
	"slices"
	"time"

	"lockstep/internal/plan/config"
)

const (
	// MaxAge ends the wait for a store that has gone for good, and clears the files of channels that have.
	MaxAge = 24 * time.Hour
	// A spool leaves so many bytes, and takes one part in so many of the rest, since a store may share its disk.
	reserve, share = 1 << 30, 4
	// maxFiles bounds the index in memory. leastRoom is what a small file counts as, or those would use up the inodes.
	maxFiles, leastRoom = 1 << 20, 16 << 10
	// maxSpares keeps that index small through a long outage of other sites: about 40 MB.
	maxSpares = 1 << 17
	// batch is how many files share one sync of the folder.
	batch = 32
)

// ErrNoRoom is Work's error on a disk that is almost full.
var ErrNoRoom = errors.New("the disk has too little room")

// errGivenUp is write's for a segment that is no longer to be saved.
var errGivenUp = errors.New("the segment is given up")

func room(size int64) int64 { return max(size, leastRoom) }

func isGone(err error) bool { return errors.Is(err, fs.ErrNotExist) }

// Work removes the files that are dropped, too old or taken down, and writes some that are queued. It reports whether
// more are. One that fails stays queued. Only one goroutine may call it.
func (s *Spool) Work(now time.Time, takedowns config.Takedowns) (more bool, err error) {
	next := s.review(now, takedowns)
	changed, err := s.remove()
	var written []*entry
	for _, e := range next {
		failure := s.write(e)
		if errors.Is(failure, errGivenUp) {
			continue
		}
		if failure != nil {
			err = errors.Join(err, failure)
			break
		}
		written = append(written, e)
	}
	var unsynced error
	if changed || len(written) > 0 {
		unsynced = s.folder.SyncDir()
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range written {
		if e.place != nil && unsynced == nil {
			s.noteWritten(e)
		} else {
			s.dropped = append(s.dropped, e.name())
		}
	}
	return s.queued.Len() > 0 || len(written) > 0 && len(s.dropped) > 0, errors.Join(err, unsynced)
}

// review drops what may not be kept, and returns the next batch.
func (s *Spool) review(now time.Time, takedowns config.Takedowns) (next []*entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropOldest(&s.written, func(e *entry) bool { return now.Sub(e.savedAt)-s.Assumed > MaxAge })
	for key, t := range s.tracks {
		for _, taken := range takedowns.Of(key.Channel) {
			if from, to := taken.From*key.PerSegment, taken.To*key.PerSegment; t.saved.Overlaps(from, to) {
				s.dropRange(t, from, to)
			}
		}
	}
	for at := s.queued.Front(); at != nil && len(next) < batch; at = at.Next() {
		e := at.Value.(*entry)
		// Its name must differ from that of the file which it replaces, and sort after it, though the clock has gone back.
		if e.savedAt = now; e.replaces != nil && now.UnixMilli() <= e.replaces.savedAt.UnixMilli() {
			e.savedAt = e.replaces.savedAt.Add(time.Millisecond)
		}
		next = append(next, e)
	}
	return next
}

func (s *Spool) dropOldest(of *list.List, while func(*entry) bool) {
	for of.Len() > 0 && while(of.Front().Value.(*entry)) {
		s.drop(of.Front().Value.(*entry))
	}
}

// remove reports whether it had anything to do. A file that stays is tried again the next time.
func (s *Spool) remove() (some bool, err error) {
	s.mu.Lock()
	names := s.dropped
	s.dropped = nil
	s.mu.Unlock()
	some = len(names) > 0
	names = slices.DeleteFunc(names, func(name string) bool {
		failure := s.folder.Remove(name)
		if failure == nil || isGone(failure) {
			return true
		}
		err = failure
		return false
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropped = append(s.dropped, names...)
	return some, err
}

func (s *Spool) write(e *entry) error {
	content := fileOf(e.name(), e.content())
	e.size = int64(len(content)) // nobody else reads the size of one that is queued
	if err := s.makeRoom(e); err != nil {
		return err
	}
	f, err := s.folder.Create(e.name())
	if err != nil {
		return err
	}
	_, err = f.WriteAt(content, 0)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return errors.Join(err, s.folder.Remove(e.name()))
	}
	return nil
}

// makeRoom gives up the oldest spares, and then the oldest of the rest. Those are the likeliest to have been decided without this site.
func (s *Spool) makeRoom(e *entry) error {
	free, err := s.free()
	if err != nil {
		return err
	}
	s.mu.Lock()
	size, limit := room(e.size), (free+s.used-reserve)/share
	isFull := func(*entry) bool { return s.used+size > limit || s.written.Len() >= maxFiles }
	s.dropOldest(&s.spares, func(*entry) bool { return isFull(e) || s.spares.Len() >= maxSpares })
	if e.isSpare && isFull(e) {
		s.drop(e)
	}
	isGivenUp := e.place == nil
	if !isGivenUp {
		s.dropOldest(&s.written, isFull)
	}
	s.mu.Unlock()
	_, err = s.remove()
	switch {
	case isGivenUp:
		return errGivenUp
	case size > limit:
		return ErrNoRoom
	}
	return err
}
