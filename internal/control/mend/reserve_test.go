package mend

import (
	"testing"
	"time"

	"lockstep/internal/control/load"
)

// leaveRoomFor fills a store's disk, so that so many channels and half of one more fit above its reserve. It returns what one needs.
func (r *rig) leaveRoomFor(store string, channels int64) (one int64) {
	ch := r.plan.Channels[0]
	one = load.StoreDemand(r.plan, ch, ch.First).Disk
	r.reports[store].Disk, r.reports[store].Used = 1000*one, (900-channels)*one-one/2
	return one
}

func TestStoresThatDieTogetherShareTheTakersFreeDisk(t *testing.T) {
	r := newRig(t, 3, 4, 4)
	r.leaveRoomFor("a2", 5)
	r.down["a0"], r.down["a1"] = true, true
	r.run(FailedAfter)
	r.expect("a2:5")
}

func TestDiskThatWasGivenOutIsNotGivenAgainBeforeItIsFilled(t *testing.T) {
	r := newRig(t, 2, 10)
	one := r.leaveRoomFor("a1", 3)
	r.down["a0"] = true
	r.run(FailedAfter + 5*retryEvery)
	r.expect("a1:3")

	// Once the three have filled their part, only the store's own figure counts.
	r.reports["a1"].Used += 3 * one
	r.run(r.plan.KeptFor(r.plan.Channels[0]) + time.Minute)
	r.expect("")
	r.leaveRoomFor("a1", 2)
	r.run(5 * retryEvery)
	r.expect("a1:2")
}
