package tape

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/internal/base/disk"
	"lockstep/internal/plan/config"
)

const (
	// A tape leaves so many bytes, and takes one part in so many of the rest, since the spool and a store may share its disk.
	reserve, share = 1 << 30, 4
	// leastRoom is what a small file counts as, or those would use up the inodes.
	leastRoom = 64 << 10
	// maxQueued bounds the memory of what a slow or failing disk has not taken.
	maxQueued = 512 << 20
	// reviewEvery is how often the folder is compared with what it should hold.
	reviewEvery = time.Second
	// alarmLasts is how long the State tells of input that was given up.
	alarmLasts = time.Hour
)

var (
	errNoFolder = errors.New("the encoder has no folder")
	errNoRoom   = errors.New("the disk has too little room")
)

func room(size int64) int64 { return max(size, leastRoom) }

func isGone(err error) bool { return errors.Is(err, fs.ErrNotExist) }

// Work does what the pieces have asked for, and removes those that are taken down. What fails is tried again by the next call.
// Only one goroutine may call it.
func (t *Tape) Work(now time.Time, takedowns config.Takedowns) (err error) {
	if now.Sub(t.reviewedAt).Abs() >= reviewEvery {
		t.reviewedAt = now
		t.review(takedowns)
		defer t.summarize(now)
	}
	t.mu.Lock()
	due := t.due
	t.due = nil
	for _, p := range due {
		p.isDue = false
	}
	t.mu.Unlock()

	for _, p := range due {
		if failure := t.serve(p, now, err == nil); failure != nil {
			err = failure
			t.mu.Lock()
			p.makeDue()
			t.mu.Unlock()
		}
	}
	if len(due) > 0 && t.folder != nil {
		err = errors.Join(err, t.folder.SyncDir())
	}
	return err
}

// serve brings a piece's file into line with it. After one failure, a call of Work tries no more writes.
func (t *Tape) serve(p *Piece, now time.Time, mayWrite bool) error {
	t.mu.Lock()
	was := *p
	if p.isDoomed {
		p.isDoomed, t.doomed = false, t.doomed-room(p.size)
	}
	t.mu.Unlock()
	switch {
	case was.gone && was.file == "":
		return nil
	case was.gone:
		if err := t.folder.Remove(was.file); !isGone(err) {
			return err
		}
		return nil
	case was.file == "" && !mayWrite && t.failure != nil:
		return t.failure
	case was.file == "":
		t.failure = t.write(p, &was, now)
		return t.failure
	}
	if name := was.label.name(was.sum); name != was.file {
		if err := t.folder.Rename(was.file, name); err != nil && !isGone(err) {
			return err
		}
		t.mu.Lock()
		p.file, was.file = name, name
		t.mu.Unlock()
	}
	if was.asked {
		return t.read(p, &was, now)
	}
	return nil
}

func (t *Tape) write(p, was *Piece, now time.Time) error {
	if err := t.makeRoom(room(was.size), now); err != nil {
		return err
	}
	sum := xxh3.Hash(was.data)
	name := was.label.name(sum)
	f, err := t.folder.Create(name)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(was.data, 0)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return errors.Join(err, t.folder.Remove(name))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.file, p.sum, p.data = name, sum, nil; p.gone {
		p.doom()
	} else {
		t.used, t.queued = t.used+room(p.size), t.queued-p.size
	}
	return nil
}

// read leaves a file that is damaged or unreadable for the operator, since a player may still make something of it.
func (t *Tape) read(p, was *Piece, now time.Time) error {
	data, err := disk.ReadAll(t.folder, was.file)
	isDamaged := err != nil || xxh3.Hash(data) != was.sum
	t.mu.Lock()
	defer t.mu.Unlock()
	if isDamaged {
		data, t.lostAt = []byte{}, now
	}
	if p.asked = false; !p.gone {
		p.data = data
	}
	return nil
}

// makeRoom gives up the oldest files.
func (t *Tape) makeRoom(size int64, now time.Time) error {
	if t.folder == nil {
		return errNoFolder
	}
	free, err := t.free()
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.limit = (free + t.used + t.doomed - reserve) / share; size > t.limit {
		return errNoRoom
	}
	t.giveUpOldest(now, func() bool { return t.used+size > t.limit }, true)
	return nil
}

// giveUpOldest drops pieces that are written, or else those that are not.
func (t *Tape) giveUpOldest(now time.Time, while func() bool, written bool) {
	for _, p := range t.pieces {
		if !while() {
			return
		}
		if !p.gone && (p.file != "") == written {
			p.drop()
			t.lostAt = now
		}
	}
}

// review drops the pieces that are taken down, and those whose files an operator has removed.
func (t *Tape) review(takedowns config.Takedowns) {
	t.mu.Lock()
	isEmpty := len(t.pieces) == 0
	t.mu.Unlock()
	if isEmpty {
		return
	}
	var names []string
	isKnown := false
	if t.folder != nil {
		var err error
		names, err = t.folder.List()
		isKnown = err == nil || isGone(err)
		slices.Sort(names)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pieces = slices.DeleteFunc(t.pieces, func(p *Piece) bool {
		_, listed := slices.BinarySearch(names, p.file)
		isTakenDown := slices.ContainsFunc(takedowns.Of(p.label.Channel), func(taken config.Takedown) bool {
			return taken.From*p.label.PerSegment < p.label.To && p.label.From < taken.To*p.label.PerSegment
		})
		if isTakenDown || p.file != "" && isKnown && !listed {
			p.drop()
		}
		return p.gone
	})
}
