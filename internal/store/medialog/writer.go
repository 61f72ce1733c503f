package medialog

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/monitor"
	"lockstep/internal/store/policy"
)

const (
	eagerWrite  = 2 * mib  // pieces are written once this much has gathered, with nobody waiting
	maxWrite    = 8 * mib  // a vote's sync queues behind at most one such write
	maxUnsynced = 32 * mib // keeps the device's cache small, and so a slot's last sync short
)

// writer is the goroutine that moves the ring to disk. Every file before the open one is synced.
type writer struct {
	*Log
	maker      *maker
	complaints *monitor.Complaints
	file       disk.File // holds position Log.written; nil until something is written there
	unsynced   int64
	lastSync   time.Time
}

func (w *writer) run() {
	defer w.maker.discard()
	for {
		select {
		case <-w.stop:
			w.fail(ErrClosed)
			return
		case <-w.wakeWriter:
		}
		b, from, to := w.take()
		err := w.write(from, to)
		if err == nil && (b != nil || w.unsynced >= maxUnsynced) {
			err = w.sync()
		}
		if err == nil {
			err = w.skip()
		}
		if err != nil {
			w.complaints.Add("the media log cannot be written; copies in progress are refused", "error", err)
			if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
				err = fmt.Errorf("%w: %w", ErrNoRoom, err)
			}
			w.fail(err)
		}
		if b != nil {
			b.err = err
			close(b.done)
		}
	}
}

// take returns the copies that are waiting, if any, and the whole blocks to write next.
func (w *writer) take() (b *batch, from, to int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if early := policy.MediaSyncSpacing - time.Since(w.lastSync); early > 0 && w.waiting != nil && w.head-w.written < eagerWrite {
		w.mu.Unlock()
		time.Sleep(early)
		w.mu.Lock()
	}
	if b, w.waiting = w.waiting, nil; b != nil || w.head < w.skipTo {
		w.lastSync = time.Now()
		padding := disk.RoundUp(w.head) - w.head
		clear(w.ring.from(w.head)[:padding])
		w.head += padding
	}
	return b, w.written, w.head &^ (disk.Block - 1)
}

func (w *writer) write(from, to int64) (err error) {
	for from < to {
		number, offset := w.place(from)
		if w.file == nil {
			w.writingSince.Store(new(time.Now()))
			w.file, err = w.maker.take(number)
			if w.writingSince.Store(nil); err != nil {
				return err
			}
		}
		size, err := w.writeSome(from, min(to-from, w.leftInFile(from), maxWrite), int64(offset))
		if err != nil {
			return err
		}
		from += size
		w.unsynced += size
		if from%w.fileSize == 0 {
			if err := errors.Join(w.sync(), w.closeFile()); err != nil {
				return err
			}
		}
		w.mu.Lock()
		w.stats.Written += size
		w.advance(from)
		w.mu.Unlock()
	}
	return nil
}

// writeSome writes up to size bytes from a position, and fewer where the ring wraps.
func (w *writer) writeSome(from, size, offset int64) (int64, error) {
	ring := w.joinRing()
	defer ring.users.RUnlock()
	blocks := ring.from(from)
	blocks = blocks[:min(size, int64(len(blocks)))]
	w.writingSince.Store(new(time.Now()))
	defer w.writingSince.Store(nil)
	_, err := w.file.WriteAt(blocks, offset)
	return int64(len(blocks)), err
}

// skip carries out EndFile, if nothing has been appended since the last write.
func (w *writer) skip() error {
	isDue := func() bool { return w.head < w.skipTo && w.head == w.written }
	w.mu.Lock()
	due := isDue()
	w.mu.Unlock()
	if !due {
		return nil
	}
	err := w.sync()
	if err != nil {
		return err
	}

	w.mu.Lock()
	if due = isDue(); due {
		w.head = w.skipTo
		w.advance(w.head)
	}
	w.mu.Unlock()
	if !due {
		return nil
	}
	return w.closeFile()
}

func (w *writer) sync() error {
	if w.unsynced == 0 {
		return nil
	}
	w.unsynced = 0
	w.mu.Lock()
	w.stats.Syncs++
	w.mu.Unlock()
	w.writingSince.Store(new(time.Now()))
	defer w.writingSince.Store(nil)
	return w.file.Sync()
}

func (w *writer) closeFile() error {
	if w.file == nil {
		return nil
	}
	file := w.file
	w.file, w.unsynced = nil, 0
	return file.Close()
}

// fail gives up everything that is not yet durable, and moves on to a new file. A second sync of
// the old one could succeed without having written what the first one lost.
func (w *writer) fail(err error) {
	_ = w.closeFile() // nothing in it is waiting to be acknowledged
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failures++
	w.stats.Failures++
	w.failure, w.failedAt = err, time.Now()
	if b := w.waiting; b != nil {
		w.waiting, b.err = nil, err
		close(b.done)
	}
	w.head += w.leftInFile(w.head)
	w.advance(w.head)
}

func (w *writer) advance(written int64) {
	w.written = written
	close(w.moved)
	w.moved = make(chan struct{})
}
