package transcoder

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
)

// A backlog may have thousands of pieces, and is reviewed under the encoder's one lock. So each review takes only the newest,
// and all are gone through at a fixed number a second. Between those times, an index says which slots they have.

const (
	// newestReviewed is how many pieces each review takes. They last much longer than any waits to be saved.
	newestReviewed = 32
	// timeForAPiece spaces the reviews of all.
	timeForAPiece = reviewEvery / newestReviewed
)

// backlog is what a recorder knows of its pieces without going through them.
type backlog struct {
	index     []indexed // it may still have the slots of pieces that have gone since all were reviewed
	isIndexed bool
	dueAt     time.Duration // when all are to be reviewed
	walked    int           // how many pieces have been gone through so far
}

// indexed is a stretch that has pieces, and their slots.
type indexed struct {
	stretch *stretch
	slots   slots
}

// isAllDue reports whether it is time to go through all the pieces.
func (rec *recorder) isAllDue(now time.Duration) bool {
	return len(rec.pieces) <= 2*newestReviewed || now >= rec.dueAt
}

// isDueNext reports whether they are about to be, so that whatever else needs them all is to be done now.
func (rec *recorder) isDueNext(now time.Duration) bool {
	return len(rec.pieces) <= 2*newestReviewed || now >= max(rec.dueAt, rec.feed.unaired.reviewAt)
}

// noteAllReviewed follows that.
func (rec *recorder) noteAllReviewed(now time.Duration) {
	rec.isIndexed, rec.dueAt = false, now+time.Duration(len(rec.pieces))*timeForAPiece
}

// newestFirst yields the pieces.
func (rec *recorder) newestFirst(yield func(int, *piece) bool) {
	for i, p := range slices.Backward(rec.pieces) {
		if rec.walked++; !yield(i, p) {
			return
		}
	}
}

func (rec *recorder) indexed() []indexed {
	if !rec.isIndexed {
		rec.index, rec.isIndexed, rec.walked = nil, true, rec.walked+len(rec.pieces)
		for _, p := range rec.pieces {
			rec.addToIndex(p)
		}
	}
	return rec.index
}

func (rec *recorder) addToIndex(p *piece) {
	if len(rec.index) == 0 || rec.index[len(rec.index)-1].stretch != p.stretch {
		rec.index = append(rec.index, indexed{stretch: p.stretch})
	}
	last := &rec.index[len(rec.index)-1]
	last.slots = last.slots.Union(span.Range(p.label.From, p.label.To))
}

// stretches yields each that has a piece.
func (u *unaired) stretches(yield func(*recorder, *stretch) bool) {
	for _, rec := range u.recorders {
		for _, one := range rec.indexed() {
			if !yield(rec, one.stretch) {
				return
			}
		}
	}
}

// slotsOf returns those of a stretch's pieces, or with nil those of all.
func (rec *recorder) slotsOf(s *stretch) (all slots) {
	for _, one := range rec.indexed() {
		if s == nil || one.stretch == s {
			all = all.Union(one.slots)
		}
	}
	return all
}
