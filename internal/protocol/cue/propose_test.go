package cue

import (
	"testing"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/scte35"
	"lockstep/internal/outcome"
)

// After an outage the live slot is decided first, and the return is heard only with the backlog.
func TestABreakEndsOnceThoughItsReturnComesWithABacklog(t *testing.T) {
	var board Board
	board.Hear(sent(5, scte35.Out, 1, 11, 20))
	opening := board.Propose(5*slot, 6*slot, Neighbours{Settled: 5 * slot})
	board.Learn(opening)
	live := board.Propose(15*slot, 16*slot, Neighbours{Before: opening, Settled: 6 * slot})

	var other Board
	other.Learn(opening)
	other.Hear(sent(16, scte35.In, 1, 19, 0))
	backlog := Unpack(other.Propose(9*slot, 10*slot, Neighbours{Before: opening, Settled: 6 * slot, After: live, Next: 15 * slot, Live: 16 * slot}))
	if len(backlog) != 1 || len(Unpack(live)) != 1 || backlog[0].Closed() || !Unpack(live)[0].Closed() {
		t.Errorf("the backlog has %v, and the live slot %v", backlog, Unpack(live))
	}
}

func TestASavedCueStartsItsBreakAfterALongOutage(t *testing.T) {
	for _, outage := range []time.Duration{Reach / 4, Reach * 3 / 4, 3 * Reach} {
		var before, after Board
		var saved codec.Coder
		before.Hear(sent(5, scte35.Out, 1, 11, 6))
		before.Code(&saved)
		after.Code(codec.Reader(saved.Buf))
		after.Renew(outage)
		if after.Propose(5*slot, 6*slot, Neighbours{Settled: 5 * slot}).IsZero() {
			t.Errorf("the break is lost after %v", outage)
		}
	}
}

// Slot 6 is a gap, and is decided after slot 7. By then a second break has been fired.
func TestASlotThatIsDecidedLateAnnouncesWhatItsNeighboursDo(t *testing.T) {
	var board Board
	board.Hear(sent(4, scte35.Out, 1, 40, 20))
	before, after := board.Announce(outcome.Cues{}, 6*slot), board.Announce(outcome.Cues{}, 8*slot)
	board.Hear(sent(17, scte35.Out, 2, 80, 20))
	fixed := Neighbours{Before: before, Settled: 6 * slot, After: after, Next: 7 * slot, Live: 8 * slot}
	if got := board.AnnounceBetween(outcome.Cues{}, 7*slot, fixed); got != before || len(Announced(got)) != 1 {
		t.Errorf("it announces %v", Announced(got))
	}
	fixed.After = outcome.Cues{}
	if got := new(Board).AnnounceBetween(outcome.Cues{}, 7*slot, fixed); !got.IsZero() {
		t.Errorf("a break that is called off is announced: %v", Announced(got))
	}
}
