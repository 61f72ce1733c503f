package mend

import (
	"strings"
	"testing"

	"lockstep/internal/control/load"
)

// shareHost puts a0 and a1 on one machine.
func (r *rig) shareHost() {
	r.plan.Sites[0].Stores[1].Address = "a0:3"
	r.plan.Place()
	r.survey.SetPlan(r.plan)
	r.book()
}

func TestAFailedStoresNeighbourIsTheLastChoice(t *testing.T) {
	r := newRig(t, 3, 4, 0, 20)
	r.shareHost()
	r.reports["a0"].Trouble = "EIO"
	r.run(2 * replaceMemberAfter)
	r.expect("a2:4")
	if store, _ := r.NextMember(r.plan); store != "a2" {
		t.Errorf("the next member is %q", store)
	}

	r = newRig(t, 2, 4)
	r.shareHost()
	r.down["a0"] = true
	r.run(FailedAfter)
	r.expect("a1:4")
}

// The store a0 has filled its part, and so counts some of the room that a1 is booked for and has yet to use.
func TestTheStoresOfAHostAreNotBookedForMoreDiskThanItHas(t *testing.T) {
	r := newRig(t, 2, 4, 4)
	r.shareHost()
	ch := r.plan.Channels[0]
	one := load.StoreDemand(r.plan, ch, ch.First)
	r.reports["a0"].Disk, r.reports["a1"].Disk = 6*one.Disk, 2*one.Disk
	r.run(load.ReportEvery)
	err := r.survey.Room(r.now).Admits("a0", load.Onward(r.now), one)
	if err == nil || !strings.Contains(err.Error(), "the stores of a0 would need") {
		t.Errorf("got %v", err)
	}
}
