package storenode

import (
	"github.com/panjf2000/gnet/v2/pkg/pool/byteslice"

	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
)

const (
	minPiece, maxPiece = 4 << 10, 128 << 10
)

// pieceSize returns how much of a segment of that size to gather before it goes to the log. Larger
// pieces make a copy cheaper to read back; smaller ones leave less to write when the slot ends.
func pieceSize(segment int64) int { return int(min(max(segment/4, minPiece), maxPiece)) }

// stager gathers a copy's bytes into pieces. It holds memory only while it holds bytes.
type stager struct {
	*medialog.Copy
	size     int
	piece    []byte
	appended int64
}

func (s *stager) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		if s.piece == nil {
			s.piece = byteslice.Get(s.size)[:0]
		}
		n := min(len(rest), s.size-len(s.piece))
		s.piece, rest = append(s.piece, rest[:n]...), rest[n:]
		if err := s.flush(s.size); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// pause is called when no more bytes are due for a while.
func (s *stager) pause() error { return s.flush(s.size / 2) }

func (s *stager) commit() (store.Location, error) {
	if err := s.flush(1); err != nil {
		return store.Location{}, err
	}
	return s.Commit()
}

func (s *stager) close() {
	s.drop()
	s.Close()
}

func (s *stager) flush(atLeast int) error {
	if len(s.piece) < atLeast {
		return nil
	}
	defer s.drop()
	if err := s.Append(s.piece); err != nil {
		return err
	}
	s.appended += int64(len(s.piece))
	return nil
}

func (s *stager) drop() {
	byteslice.Put(s.piece)
	s.piece = nil
}
