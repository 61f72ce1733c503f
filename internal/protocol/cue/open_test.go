package cue

import (
	"testing"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/scte35"
	"lockstep/test/openbug"
)

// After an outage the live slot is decided first, and the return is heard only with the backlog.
func TestABreakEndsOnceThoughItsReturnComesWithABacklog(t *testing.T) {
	var board Board
	board.Hear(sent(5, scte35.Out, 1, 11, 20))
	opening := board.Propose(5*slot, 6*slot, Pack(nil), 5*slot)
	board.Learn(opening)
	live := board.Propose(15*slot, 16*slot, opening, 6*slot)

	var other Board // of a store that has yet to learn the live slot's outcome
	other.Learn(opening)
	other.Hear(sent(16, scte35.In, 1, 19, 0))
	backlog := Unpack(other.Propose(9*slot, 10*slot, opening, 6*slot))
	if len(backlog) != 1 || len(Unpack(live)) != 1 {
		t.Fatalf("the backlog has %v, and the live slot %v", backlog, Unpack(live))
	}
	if backlog[0].Closed() && Unpack(live)[0].Closed() {
		openbug.Expect(t, "backlogs-cue-ends-a-break-twice", "ends twice").Errorf("the break ends twice")
	}
}

func TestASavedCueStartsItsBreakAfterALongOutage(t *testing.T) {
	for _, outage := range []time.Duration{Reach / 4, Reach * 3 / 4} {
		var before, after Board
		var saved codec.Coder
		before.Hear(sent(5, scte35.Out, 1, 11, 6))
		before.Code(&saved)
		after.Code(codec.Reader(saved.Buf))
		after.Renew(outage)
		switch listed := !after.Propose(5*slot, 6*slot, Pack(nil), 5*slot).IsZero(); {
		case listed:
		case outage > Reach/2:
			openbug.Expect(t, "saved-cue-lapses", "no break").Errorf("the slot has no break")
		default:
			t.Errorf("the break is lost after %v", outage)
		}
	}
}
