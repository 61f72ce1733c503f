// Package tape keeps on an encoder's disk the bytes of its feeds that are not on air. Some wait for an anchor or for processor time,
// and are encoded from here. The rest could not be encoded, and are left for an operator. See journal/feed-on-disk.md.
//
// A Tape is safe for concurrent use. Only Open and Work touch the disk, so a slow disk holds up no live segment.
package tape

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"lockstep/internal/base/disk"
)

// Tape is one encoder's folder of pieces.
type Tape struct {
	folder disk.Folder // nil if there is none
	free   func() (int64, error)

	mu     sync.Mutex
	pieces []*Piece // that have been saved, oldest first
	due    []*Piece // for which Work has something to do
	used   int64    // by those that are written
	queued int64    // by those that are not yet
	doomed int64    // by the files of those that are gone, until Work tries to remove them
	state  State
	lostAt time.Time // when input was last given up

	// Only Work uses these.
	reviewedAt time.Time
	failure    error // of the last write
	limit      int64
}

// Piece is some seconds of one input, as they arrived. It is only in memory until it is saved.
type Piece struct {
	tape  *Tape
	label Label
	size  int64
	data  []byte // nil once it is written, except when it has been asked for
	sum   uint64
	file  string // "" until it is written

	saved, asked, gone, isDue, isDoomed bool
}

// Open reads what an earlier process left in a folder. free returns the room on its file system.
// With a nil folder nothing is written, and pieces stay in memory up to a bound.
func Open(folder disk.Folder, free func() (int64, error)) (*Tape, error) {
	t := &Tape{folder: folder, free: free}
	if folder == nil {
		return t, nil
	}
	names, err := folder.List()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if label, sum, ok := parseName(name); ok {
			p := &Piece{tape: t, label: label, size: t.sizeOf(name), sum: sum, file: name, saved: true}
			t.pieces, t.used = append(t.pieces, p), t.used+room(p.size)
		}
	}
	slices.SortFunc(t.pieces, byAge)
	return t, nil
}

func byAge(a, b *Piece) int { return a.label.Began.Compare(b.label.Began) }

func (t *Tape) sizeOf(name string) (size int64) {
	if r, err := t.folder.Open(name); err == nil {
		defer r.Close()
		size, _ = r.Size() // it only shares out room
	}
	return size
}

// New returns a piece, which keeps the slice.
func (t *Tape) New(data []byte) *Piece { return &Piece{tape: t, data: data, size: int64(len(data))} }

// Waiting returns a channel's saved pieces that may yet be encoded, oldest first. They may be of any booking that it has had.
func (t *Tape) Waiting(channel string) (found []*Piece) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.pieces {
		if l := &p.label; l.Channel == channel && !l.Left && !p.gone {
			found = append(found, p)
		}
	}
	slices.SortFunc(found, func(a, b *Piece) int { return cmp.Compare(a.label.Number, b.label.Number) }) // the clock may have stepped
	return found
}

// Label returns the one that the piece was last saved with.
func (p *Piece) Label() Label {
	p.tape.mu.Lock()
	defer p.tape.mu.Unlock()
	return p.label
}

// Save has Work write the piece, or rename it if its label has changed.
func (p *Piece) Save(label Label) {
	t := p.tape
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.gone || p.saved && p.label == label {
		return
	}
	if p.label = label; !p.saved {
		at, _ := slices.BinarySearchFunc(t.pieces, p, byAge)
		t.pieces, t.queued, p.saved = slices.Insert(t.pieces, at, p), t.queued+p.size, true
	}
	p.makeDue()
	// Work cannot keep this bound, or tell of it, since a disk may hold it up for good.
	if t.queued > maxQueued {
		t.giveUpOldest(label.Ended, func() bool { return t.queued > maxQueued }, false)
		t.state.Alarm = lossAlarm(t.lostAt)
	}
}

// Drop forgets the piece, and has Work remove any file.
func (p *Piece) Drop() {
	p.tape.mu.Lock()
	defer p.tape.mu.Unlock()
	p.drop()
}

// Bytes returns them, or else has Work read them for a later call. A piece that is gone is ready, and has none.
func (p *Piece) Bytes() (data []byte, ready bool) {
	p.tape.mu.Lock()
	defer p.tape.mu.Unlock()
	data, ready = p.data, p.data != nil || p.gone
	if p.asked = !ready; p.asked {
		p.makeDue()
	} else if p.file != "" {
		p.data = nil
	}
	return data, ready
}

// IsGone reports whether the piece was dropped, taken down, damaged, removed by an operator, or given up for lack of room.
func (p *Piece) IsGone() bool {
	p.tape.mu.Lock()
	defer p.tape.mu.Unlock()
	return p.gone
}

func (p *Piece) makeDue() {
	if !p.isDue {
		p.isDue, p.tape.due = true, append(p.tape.due, p)
	}
}

// doom has Work remove the file, whose room counts as free meanwhile.
func (p *Piece) doom() {
	p.isDoomed, p.tape.doomed = true, p.tape.doomed+room(p.size)
	p.makeDue()
}

func (p *Piece) drop() {
	switch {
	case p.gone:
	case p.file != "":
		p.tape.used -= room(p.size)
		p.doom()
	case p.saved:
		p.tape.queued -= p.size
	}
	p.gone, p.data = true, nil
}
