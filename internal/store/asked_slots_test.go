package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/protocol/wire"
)

func TestAStoreSaysWhichAskedSlotsHaveAiredAndWhichAreLost(t *testing.T) {
	r := afterOneSlot(t)
	for r.now.Wall.Before(r.ch.Start(102).Add(3500 * time.Millisecond)) {
		r.run(StateEvery)
		for _, h := range r.hosts {
			h.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
		}
	}
	var reply wire.Reply
	r.hosts[0].AnswerAsks(r.ch, []wire.Pending{{From: 100, To: 110}}, &reply)
	if !slices.Equal(reply.Aired[0], []wire.Pending{{From: 100, To: 101}}) || !slices.Equal(reply.Lost[0], []wire.Pending{{From: 101, To: 102}}) {
		t.Errorf("%v have aired and %v are lost; want slot 100, slot 101, and nothing of the undecided", reply.Aired, reply.Lost)
	}
}
