package mend

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

func TestAChannelThatHasEndedOnADeadStoreGetsOneOtherToKeepItsSegments(t *testing.T) {
	r := newRig(t, 2, 2)
	ended := r.plan.Channels[0]
	ended.End = ended.SlotAt(r.now)
	r.book()
	if due := r.DecideEnded(r.survey.Room(r.now)); len(due) > 0 {
		t.Fatalf("with every store well, it decides on %+v", due)
	}
	r.down["b0"] = true
	r.run(15 * time.Second)
	due := r.DecideEnded(r.survey.Room(r.now))
	if len(due) != 1 || due[0].Channel != ended.Name || due[0].Store != "b1" || !due[0].Ended {
		t.Fatalf("it decides on %+v", due)
	}
	ended.Assigned = r.plan.WithStore(ended, config.Assignment{Site: 1, From: r.now, Store: "b1"})
	r.book()
	if due := r.DecideEnded(r.survey.Room(r.now)); len(due) > 0 {
		t.Errorf("after that, it decides on %+v", due)
	}
}
