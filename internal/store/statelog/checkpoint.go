package statelog

import (
	"errors"
	"slices"
	"sync"

	"lockstep/internal/base/disk"
)

// successor is the votes file that is to replace the one in use. Until it has its name, Open ignores it and its ledger.
type successor struct {
	number  uint32
	ledgers []uint32
	batches [][]byte // that have been written since its snapshot

	// These are prepare's until it has returned.
	file         disk.File
	end, written int64
	failed       error
}

// Aside returns the slow work that the last Write has left: to write a Draft, or to delete the files that a Switch has replaced.
// The host calls it on another goroutine, beside later Writes. A Write that needs it done waits for it, or does it.
func (l *Log) Aside() func() { return l.aside }

// checkpoint replaces the log at once.
func (l *Log) checkpoint(c *Checkpoint, snapshot []byte) error {
	if l.next != nil { // c builds on its ledger
		err := l.switchFiles()
		if err != nil {
			return err
		}
	}
	l.aside()
	err := l.setAside()
	if err != nil {
		return err
	}
	d := &Draft{Number: c.Number, Keep: c.Keep, Ledger: [][]byte{c.Ledger}, Snapshot: [][]byte{snapshot}}
	l.next = l.successorFor(d)
	l.next.prepare(l.folder, d)
	err = l.switchFiles()
	l.aside()
	return err
}

func (l *Log) beginDraft(d *Draft) {
	l.aside()
	next := l.successorFor(d)
	l.next, l.aside = next, sync.OnceFunc(func() {
		next.prepare(l.folder, d)
		if next.failed == nil {
			next.failed = next.file.Sync() // so that the switch has little left to sync
		}
	})
}

func (l *Log) successorFor(d *Draft) *successor {
	ledgers := slices.DeleteFunc(slices.Clone(l.ledgers), func(n uint32) bool { return n == d.Number || !slices.Contains(d.Keep, n) })
	ledgers = append(ledgers, d.Number)
	slices.Sort(ledgers)
	return &successor{number: l.number + 1, ledgers: ledgers}
}

// prepare publishes the draft's ledger, and writes the first frames of the votes file.
func (s *successor) prepare(folder disk.Folder, d *Draft) {
	ledger := fileName(ledgerKind, d.Number)
	s.failed = s.create(folder, ledger, d.Ledger)
	if s.failed == nil {
		s.failed = errors.Join(s.publish(folder, ledger), s.close())
	}
	if s.failed == nil {
		s.failed = s.create(folder, fileName(votesKind, s.number), [][]byte{encodeNumbers(s.ledgers)}, d.Snapshot)
	}
}

// create begins the file that is to have that name, with a frame for each payload.
func (s *successor) create(folder disk.Folder, name string, payloads ...[][]byte) error {
	file, err := folder.Create(unfinished)
	if err != nil {
		return err
	}
	s.file, s.end = file, 0
	for _, pieces := range payloads {
		size, err := writeFrame(file, name, s.end, pieces)
		if err != nil {
			return err
		}
		s.end, s.written = s.end+size, s.written+size
	}
	return nil
}

// publish makes the file appear, whole and durable.
func (s *successor) publish(folder disk.Folder, name string) error {
	err := s.file.Sync()
	if err == nil {
		err = folder.Rename(unfinished, name)
	}
	if err == nil {
		err = folder.SyncDir()
	}
	return err
}

func (s *successor) close() error {
	file := s.file
	if file == nil {
		return nil
	}
	s.file = nil
	return file.Close()
}

// switchFiles brings the successor up to date, and puts it in place of the votes file.
func (l *Log) switchFiles() error {
	l.aside()
	next, name := l.next, fileName(votesKind, l.next.number)
	l.written += next.written
	if next.failed != nil {
		return next.failed
	}
	for _, records := range next.batches {
		l.frame = appendTwice(l.frame[:0], name, next.end, records)
		end, err := l.put(next.file, l.frame, next.end)
		if err != nil {
			return err
		}
		next.end = end
	}
	err := next.publish(l.folder, name)
	if err != nil {
		return err
	}
	replaced := l.votes
	l.next, l.number, l.ledgers, l.votes, l.end, l.allocated = nil, next.number, next.ledgers, next.file, next.end, next.end
	l.aside = sync.OnceFunc(func() {
		if replaced != nil {
			_ = replaced.Close() // nothing in it is needed
		}
		sweep(l.folder, next.number, next.ledgers)
	})
	return nil
}

// sweep deletes all but one votes file and its ledgers. Open ignores the others, so whatever fails here can
// wait for the next checkpoint's sweep.
func sweep(folder disk.Folder, number uint32, ledgers []uint32) {
	names, _ := folder.List()
	for _, name := range names {
		votes, isVotes := fileNumber(votesKind, name)
		ledger, isLedger := fileNumber(ledgerKind, name)
		if isVotes && votes != number || isLedger && !slices.Contains(ledgers, ledger) {
			_ = folder.Remove(name)
		}
	}
}
