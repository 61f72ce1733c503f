package medialog

import (
	"errors"
	"io"
	"slices"

	"lockstep/internal/base/buffers"
	"lockstep/internal/outcome"
)

// sendChunk is small enough to stay in the processor's cache between its copying and its encryption.
const sendChunk = 256 << 10

// ErrOvertaken means that the rest of a View's bytes must be read from the disk.
var ErrOvertaken = errors.New("the copy left the ring while it was being sent")

// View is copies as they lie in the ring, to be sent without being gathered first. Nothing keeps them
// there: appends may overwrite them. One goroutine uses it, and must Close it.
type View struct {
	recent
	pieces []viewedPiece
}

type viewedPiece struct {
	bytes    []byte
	position int64
}

// View returns an empty one.
func (l *Log) View() *View {
	v := &View{recent: l.recent()}
	if v.ring != nil {
		v.tail = v.ring.tail(v.head + v.ring.size()/4)
	}
	return v
}

// Close lets the log close.
func (v *View) Close() { v.leave() }

// Add takes a copy, if it is in the ring and undamaged. It declines one that reaches into the oldest quarter, which would be overwritten too soon.
func (v *View) Add(at Location, want outcome.Value) bool {
	if want.IsGap() {
		return false
	}
	var pieces []viewedPiece
	var checker outcome.Checker
	extents, _ := readTrailer(int(want.Size), at.File, at.Offset, v.read)
	for _, e := range extents {
		position := v.log.positionOf(e.file, e.offset)
		start, wrapped, _ := v.find(position, int64(e.length))
		pieces = append(pieces, viewedPiece{start, position}, viewedPiece{wrapped, position + int64(len(start))})
		checker.Add(start)
		checker.Add(wrapped)
	}
	if !checker.Matches(want) { // which it is not if any of that failed
		return false
	}
	v.pieces = append(v.pieces, pieces...)
	return true
}

// Send writes the copies, and returns how many bytes it wrote. Those are right, also if it ends with ErrOvertaken:
// a slow reader can hold a write for any time, so each chunk is copied out of the ring before it is written.
func (v *View) Send(w io.Writer) (sent int, err error) {
	staged := buffers.Get(sendChunk)
	defer buffers.Put(staged)
	for _, piece := range v.pieces {
		for chunk := range slices.Chunk(piece.bytes, sendChunk) {
			if copy(staged, chunk); v.hasPassed(piece.position) {
				return sent, ErrOvertaken
			}
			if _, err := w.Write(staged[:len(chunk)]); err != nil {
				return sent, err
			}
			sent, piece.position = sent+len(chunk), piece.position+int64(len(chunk))
		}
	}
	return sent, nil
}

// hasPassed reports whether the ring may have been overwritten at a position.
func (v *View) hasPassed(position int64) bool {
	v.log.mu.Lock()
	defer v.log.mu.Unlock()
	if larger := v.log.ring; larger != v.ring { // nothing has been written to the View's since that took over
		return position < larger.oldest
	}
	return position < v.ring.tail(v.log.head)
}
