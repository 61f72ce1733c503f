package encodernode

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lockstep/internal/encoder"
	"lockstep/internal/local"
)

func TestUploadsLeaveInOneOrderHoweverTheyCame(t *testing.T) {
	var requests []*request
	for i := range 20 {
		ch := local.ReferenceChannel(i, 1, time.Now())
		for _, u := range []encoder.Upload{{Init: true}, {Slot: 7}, {Slot: 8}} {
			u.Channel = ch
			requests = append(requests, &request{part: encoder.Part{Upload: &u}})
		}
	}
	order := func() (left []*encoder.Upload) {
		var q queue
		for _, i := range rand.Perm(len(requests)) {
			q.add(requests[i])
		}
		for next := q.take(); next != nil; next = q.take() {
			left = append(left, next.part.Upload)
		}
		return left
	}
	first := order()
	if len(first) != len(requests) || !slices.Equal(first, order()) {
		t.Error("the order depends on when the uploads came")
	}
	if !slices.IsSortedFunc(first, func(a, b *encoder.Upload) int { return int(a.Slot - b.Slot) }) {
		t.Error("a slot left before an older one, or before an init segment")
	}
}
