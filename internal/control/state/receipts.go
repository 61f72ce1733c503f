package state

import (
	"sort"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/document"
)

const (
	// MaxReceipts is how many of the latest receipts are kept.
	MaxReceipts = 100_000
	// MaxAnswerBytes bounds the latest of those, which are whole. Of the others it is only known that the request was carried out.
	MaxAnswerBytes = 64 << 20
)

// Receipt records that a request with an idempotency key was carried out. A repeat of it then changes nothing, even if others
// have changed the same thing since.
type Receipt struct {
	Key      string            `json:"key"`              // the user's name and the request's key
	Request  string            `json:"request"`          // a digest of what was asked
	Answer   document.Document `json:"answer,omitempty"` // empty once it is forgotten
	Revision uint64            `json:"revision,omitempty"`
	// Extensions has, by channel, the end that its stores must have taken before Answer is true.
	Extensions map[string]timeline.Slot `json:"extensions,omitempty"`
	// Prolonged are the channels whose voters must likewise have confirmed a blackout's later end.
	Prolonged []string `json:"prolonged,omitempty"`
	// Groups are those whose nodes keep it for a recovery, or nil for all. Apply sets them.
	Groups []string `json:"groups,omitempty"`
	// Changed are the keys of the items that a recovery must have, if it is to keep the receipt. Apply sets them.
	Changed []string `json:"changed,omitempty"`
}

// receiptOverhead is about the size of a receipt in a share, apart from its key and answer.
const receiptOverhead = 200

type receipts struct {
	inOrder []*Receipt
	ends    []int // the running total of their sizes
	byKey   map[string]*Receipt
	bare    int // how many of the oldest are known to have lost their answers
}

func (r *receipts) add(receipt *Receipt) {
	end := len(receipt.Key) + len(receipt.Answer) + receiptOverhead
	for _, key := range receipt.Changed {
		end += len(key)
	}
	if len(r.ends) > 0 {
		end += r.ends[len(r.ends)-1]
	}
	r.ends = append(r.ends, end)
	r.inOrder, r.byKey[receipt.Key] = append(r.inOrder, receipt), receipt
	if len(r.inOrder) > MaxReceipts {
		delete(r.byKey, r.inOrder[0].Key)
		r.inOrder[0] = nil
		r.inOrder, r.ends, r.bare = r.inOrder[1:], r.ends[1:], max(r.bare-1, 0)
	}
}

// forgetAnswers keeps to MaxAnswerBytes. It goes only by the sizes of later receipts, which are whole, so a restored state does the same.
func (r *receipts) forgetAnswers() {
	for ; r.bare < len(r.inOrder) && r.ends[len(r.ends)-1]-r.ends[r.bare] >= MaxAnswerBytes; r.bare++ {
		whole := r.inOrder[r.bare]
		bare := &Receipt{Key: whole.Key, Request: whole.Request, Revision: whole.Revision, Groups: whole.Groups}
		if r.inOrder[r.bare] = bare; r.byKey[bare.Key] == whole {
			r.byKey[bare.Key] = bare
		}
	}
}

// countAt returns how many there were at a revision.
func (r *receipts) countAt(revision uint64) int {
	return sort.Search(len(r.inOrder), func(i int) bool { return r.inOrder[i].Revision > revision })
}

// firstShared returns the index of the oldest that was in shares when there were so many.
func (r *receipts) firstShared(count int) int {
	return sort.Search(count, func(i int) bool { return r.ends[count-1]-r.ends[i] < SharedReceiptBytes })
}

// forgotShared reports whether some of those that shares had at a revision may no longer be kept, or kept whole.
func (r *receipts) forgotShared(revision uint64) bool {
	first := r.firstShared(r.countAt(revision))
	return len(r.inOrder) == MaxReceipts && first == 0 || first < r.bare
}

// Receipt returns the one with that key, or nil.
func (s *State) Receipt(key string) *Receipt {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.receipts.byKey[key]
}
