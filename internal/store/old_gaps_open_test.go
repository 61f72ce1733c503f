package store

import (
	"errors"
	"testing"

	"lockstep/test/openbug"
)

func TestAGapIsFilledThoughItsChannelsEndIsPastTheRetention(t *testing.T) {
	r := afterALongCut(t)
	r.ch.External, r.ch.End = true, 110
	switch keep, err := r.hosts[0].Begin(Ref{Channel: r.ch, Slot: 105}, r.now); {
	case errors.Is(err, ErrNotKept):
		openbug.Expect(t, "ended-channel-takes-no-late-copy", "past the retention").Errorf("it is refused: %v", err)
	case !keep:
		t.Errorf("it is not kept, and gets %v", err)
	}
}
