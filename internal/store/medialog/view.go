package medialog

import (
	"errors"
	"io"
	"slices"

	"lockstep/internal/outcome"
)

// ErrOvertaken means that a View's bytes changed while they were being written.
var ErrOvertaken = errors.New("the copy left the ring while it was being sent")

// View is copies as they lie in the ring, to be sent without being gathered first. Nothing keeps them
// there: appends may overwrite them. One goroutine uses it, and must Close it.
type View struct {
	recent
	copies []viewed
}

type viewed struct {
	pieces []viewedPiece
	want   outcome.Value
}

type viewedPiece struct {
	bytes    []byte
	position int64
}

func (c viewed) intact() bool {
	var checker outcome.Checker
	for _, piece := range c.pieces {
		checker.Add(piece.bytes)
	}
	return checker.Matches(c.want)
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
	l, c := v.log, viewed{want: want}
	extents, _ := readTrailer(int(want.Size), at.File, at.Offset, v.read)
	for _, e := range extents {
		position := l.positionOf(e.file, e.offset)
		start, wrapped, _ := v.find(position, int64(e.length))
		c.pieces = append(c.pieces, viewedPiece{start, position}, viewedPiece{wrapped, position + int64(len(start))})
	}
	c.pieces = slices.DeleteFunc(c.pieces, func(piece viewedPiece) bool { return len(piece.bytes) == 0 })
	if !c.intact() { // which it is not if any of that failed
		return false
	}
	v.copies = append(v.copies, c)
	return true
}

// Send writes the copies. If the head has passed a piece before that was sent, its copy is verified again before the last byte goes.
// So no wrong one ever arrives whole.
func (v *View) Send(w io.Writer) error {
	for _, c := range v.copies {
		var last [1]byte
		wasPassed := false
		for i, piece := range c.pieces {
			if end := len(piece.bytes) - 1; i == len(c.pieces)-1 {
				piece.bytes, last[0] = piece.bytes[:end], piece.bytes[end]
			}
			if _, err := w.Write(piece.bytes); err != nil {
				return err
			}
			wasPassed = wasPassed || v.hasPassed(piece.position)
		}
		if wasPassed && !c.intact() {
			return ErrOvertaken
		}
		if _, err := w.Write(last[:]); err != nil {
			return err
		}
	}
	return nil
}

// hasPassed reports whether the ring may have been overwritten at a position.
func (v *View) hasPassed(position int64) bool {
	v.log.mu.Lock()
	defer v.log.mu.Unlock()
	return position < v.ring.tail(v.log.head)
}
