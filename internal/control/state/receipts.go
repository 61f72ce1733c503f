package state

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/document"
)

// MaxReceipts is how many of the latest receipts are kept.
const MaxReceipts = 100_000

// Receipt records that a request with an idempotency key was carried out. A repeat of it then changes nothing, even if others
// have changed the same thing since.
type Receipt struct {
	Key      string            `json:"key"`              // the user's name and the request's key
	Request  string            `json:"request"`          // a digest of what was asked
	Answer   document.Document `json:"answer,omitempty"` // if it cannot be read from the state again
	Revision uint64            `json:"revision,omitempty"`
	// Extensions has, by channel, the end that its stores must have taken before Answer is true.
	Extensions map[string]timeline.Slot `json:"extensions,omitempty"`
	// Prolonged are the channels whose voters must likewise have confirmed a blackout's later end.
	Prolonged []string `json:"prolonged,omitempty"`
}

type receipts struct {
	inOrder []*Receipt
	byKey   map[string]*Receipt
}

func (r *receipts) add(receipt *Receipt) {
	r.inOrder, r.byKey[receipt.Key] = append(r.inOrder, receipt), receipt
	if len(r.inOrder) > MaxReceipts {
		delete(r.byKey, r.inOrder[0].Key)
		r.inOrder = r.inOrder[1:]
	}
}

// Receipt returns the one with that key, or nil.
func (s *State) Receipt(key string) *Receipt {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.receipts.byKey[key]
}
