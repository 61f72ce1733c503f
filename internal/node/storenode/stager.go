package storenode

import (
	"sync"

	"lockstep/internal/base/buffers"
	"lockstep/internal/outcome"
	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
)

const minPiece, wholePiece, maxPiece = 4 << 10, store.SmallSegment, 256 << 10

// pieceSize returns how much of a segment of that size to gather before it goes to the log. Larger
// pieces make a copy cheaper to read back; smaller ones leave less to write when the slot ends.
// Each piece takes a read of its own, so less than a wholePiece goes only with the copy's end.
func pieceSize(segment int64) int {
	return int(min(max(segment/4, min(2*segment, wholePiece), minPiece), maxPiece))
}

// stager gathers a copy's bytes into pieces for the media log. One goroutine at a time writes to it,
// and any may call readAt. It holds memory only while it holds bytes.
type stager struct {
	*medialog.Copy
	pieceSize int
	inMemory  bool // nothing goes to the log before seal

	digester *outcome.Digester // if set, it is given all bytes before they leave for the log
	digested int64

	mu       sync.Mutex // around changes of these, and never while waiting for the log
	appended int64      // the bytes that are in the log
	pieces   [][]byte   // those that follow
	size     int64      // of both
}

func (s *stager) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		s.mu.Lock()
		last := len(s.pieces) - 1
		if last < 0 || len(s.pieces[last]) == s.pieceSize {
			s.pieces, last = append(s.pieces, buffers.Get(s.pieceSize)[:0]), last+1
		}
		n := min(len(rest), s.pieceSize-len(s.pieces[last]))
		s.pieces[last], rest, s.size = append(s.pieces[last], rest[:n]...), rest[n:], s.size+int64(n)
		s.mu.Unlock()
		if err := s.flush(max(s.pieceSize, wholePiece)); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// pause is called when no more bytes are due for a while.
func (s *stager) pause() error { return s.flush(max(s.pieceSize/2, wholePiece)) }

// seal starts the copy's sync.
func (s *stager) seal() error {
	s.inMemory = false
	if err := s.flush(1); err != nil {
		return err
	}
	return s.Seal()
}

func (s *stager) commit() (store.Location, error) {
	if err := s.seal(); err != nil {
		return store.Location{}, err
	}
	return s.Commit()
}

func (s *stager) close() {
	s.drop(s.appended)
	s.Close()
}

func (s *stager) flush(atLeast int) error {
	if s.inMemory || s.size-s.appended < int64(atLeast) {
		return nil
	}
	s.feedDigester()
	for _, piece := range s.pieces {
		if err := s.Append(piece); err != nil {
			return err
		}
	}
	s.drop(s.size)
	return nil
}

func (s *stager) feedDigester() {
	if s.digester == nil || s.digested == s.size {
		return
	}
	skip := s.digested - s.appended
	for _, piece := range s.pieces {
		s.digester.Add(piece[min(skip, int64(len(piece))):])
		skip = max(skip-int64(len(piece)), 0)
	}
	s.digested = s.size
}

func (s *stager) drop(appended int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, piece := range s.pieces {
		buffers.Put(piece)
	}
	clear(s.pieces)
	s.pieces, s.appended = s.pieces[:0], appended
}

// readAt fills p from offset on, which the caller knows to have been written. Like Peek, it verifies nothing.
func (s *stager) readAt(p []byte, offset int64) error {
	s.mu.Lock()
	logged := p[:min(max(s.appended-offset, 0), int64(len(p)))]
	rest, skip := p[len(logged):], max(offset-s.appended, 0)
	for _, piece := range s.pieces {
		rest = rest[copy(rest, piece[min(skip, int64(len(piece))):]):]
		skip = max(skip-int64(len(piece)), 0)
	}
	s.mu.Unlock()
	if len(rest) > 0 {
		return errNoDraft // it was closed without being saved
	}
	if len(logged) == 0 {
		return nil
	}
	return s.Peek(logged, offset)
}
