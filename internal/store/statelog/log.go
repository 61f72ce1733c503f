// Package statelog keeps a store's votes and ledger on disk. The records are the core's; this
// package frames them, syncs them and tells a torn write from damage.
//
// A file is a run of frames, each at a multiple of 4,096 bytes:
//
//	checksum (8) | "LSTL" | version (4) | length (8) | payload
//
// A ledger file has one frame. A votes file has a frame that lists its ledger files, the checkpoint,
// and then each Write twice. A file gets its name only once its first frames are synced, so a checkpoint
// takes effect at one instant: when its votes file is renamed.
//
// A Log is not goroutine-safe. It starts no goroutine and reads no clock, so that the simulator
// can run it.
package statelog

import (
	"errors"
	"slices"

	"lockstep/internal/base/disk"
)

// growth is how much room the votes file reserves at a time.
const growth = 256 << 10

// Log writes a store's state. After a failed Write, every Write fails: nobody knows what a failed
// sync left on the disk.
type Log struct {
	folder  disk.Folder
	ledgers []uint32 // the good ledger files that the newest votes file names
	damage  []string // for people
	damaged []string // the files to set aside
	unread  bool
	failed  error

	number         uint32    // of the newest votes file; 0 if there is none
	votes          disk.File // nil until the first checkpoint
	end, allocated int64
	frame          []byte // reused
	written        int64
}

// Write returns once w is durable. The first Write after Open must be a checkpoint, so that
// nothing is ever appended behind a torn tail.
func (l *Log) Write(w Write) error {
	switch {
	case l.failed != nil:
	case w.Checkpoint != nil:
		l.failed = l.checkpoint(w.Checkpoint, w.Records)
	case l.votes == nil:
		l.failed = errors.New("the first write after a start is not a checkpoint")
	default:
		l.failed = l.append(w.Records)
	}
	return l.failed
}

// Written returns how many bytes have gone to the disk since Open, in whole blocks.
func (l *Log) Written() int64 { return l.written }

// Close loses nothing, and nor does leaving it out.
func (l *Log) Close() error {
	if l.votes == nil {
		return nil
	}
	return l.votes.Close()
}

func (l *Log) append(records []byte) error {
	l.frame = appendTwice(l.frame[:0], fileName(votesKind, l.number), l.end, records)
	if end := l.end + int64(len(l.frame)); end > l.allocated {
		l.allocated = end + growth
		if err := l.votes.Allocate(l.allocated); err != nil {
			return err
		}
	}
	end, err := l.put(l.votes, l.frame, l.end)
	if err != nil {
		return err
	}
	l.end = end
	return l.votes.Sync()
}

func (l *Log) checkpoint(c *Checkpoint, records []byte) error {
	if err := l.setAside(); err != nil {
		return err
	}
	ledger, _, err := l.publish(fileName(ledgerKind, c.Number), c.Ledger)
	if err != nil {
		return err
	}
	if err := ledger.Close(); err != nil {
		return err
	}
	l.ledgers = slices.DeleteFunc(l.ledgers, func(n uint32) bool { return n == c.Number || !slices.Contains(c.Keep, n) })
	l.ledgers = append(l.ledgers, c.Number)
	slices.Sort(l.ledgers)

	votes, end, err := l.publish(fileName(votesKind, l.number+1), encodeNumbers(l.ledgers), records)
	if err != nil {
		return err
	}
	err = l.Close()
	l.number, l.votes, l.end, l.allocated = l.number+1, votes, end, end
	l.sweep()
	return err
}

// publish makes a file appear, whole and durable, and returns it open with the offset of its end.
func (l *Log) publish(name string, payloads ...[]byte) (f disk.File, end int64, err error) {
	if f, err = l.folder.Create(unfinished); err != nil {
		return nil, 0, err
	}
	for _, payload := range payloads {
		if err == nil {
			end, err = l.put(f, appendFrame(nil, name, end, payload), end)
		}
	}
	if err == nil {
		err = f.Sync()
	}
	if err == nil {
		err = l.folder.Rename(unfinished, name)
	}
	if err == nil {
		err = l.folder.SyncDir()
	}
	if err != nil {
		return nil, 0, errors.Join(err, f.Close())
	}
	return f, end, nil
}

// put writes a frame and returns where the next one goes.
func (l *Log) put(f disk.File, frame []byte, offset int64) (int64, error) {
	size := disk.RoundUp(int64(len(frame)))
	l.written += size
	_, err := f.WriteAt(frame, offset)
	return offset + size, err
}

// sweep deletes files that are no longer needed. Open ignores them, so whatever fails here can
// wait for the next checkpoint's sweep.
func (l *Log) sweep() {
	names, _ := l.folder.List()
	for _, name := range names {
		votes, isVotes := fileNumber(votesKind, name)
		ledger, isLedger := fileNumber(ledgerKind, name)
		if isVotes && votes != l.number || isLedger && !slices.Contains(l.ledgers, ledger) {
			_ = l.folder.Remove(name)
		}
	}
}
