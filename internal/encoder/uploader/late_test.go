package uploader

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// cutRig is an encoder that has made the slots 0 to 19 while its store was away. The store is back, and says that those below 16 are gaps.
type cutRig struct {
	*chainRig
	answered  int
	abandoned []timeline.Slot
}

func afterCut(t *testing.T) *cutRig {
	r := &cutRig{chainRig: newChainRig(t, false)}
	r.uploader.Abandoned = func(_ *config.Channel, _ int, n timeline.Slot) { r.abandoned = append(r.abandoned, n) }
	r.make(0, 20, Complete)
	for _, u := range slices.Clone(r.uploads) {
		r.uploader.Answered(u, NoAnswer, "", 10*time.Second)
	}
	r.answered = len(r.uploads)
	gaps := [][]wire.Pending{{{From: 0, To: 16}}}
	r.uploader.Replied("store", []wire.Reply{{Channel: r.channel.topic.ID, Done: gaps, Gaps: gaps}})
	return r
}

// serve answers uploads until none is under way, and returns the slots of those that were taken, and of the others.
func (r *cutRig) serve(now timeline.Slot, status func(timeline.Slot) int) (taken, refused []timeline.Slot) {
	for r.at(now); r.answered < len(r.uploads); r.answered++ {
		u, answer := r.uploads[r.answered], http.StatusOK
		if !u.Init {
			answer = status(u.Slot)
		}
		if answer != http.StatusOK {
			refused = append(refused, u.Slot)
		} else if !u.Init {
			taken = append(taken, u.Slot)
		}
		r.uploader.Answered(u, answer, "", time.Duration(now)*time.Second/2)
	}
	return taken, refused
}

func always(status int) func(timeline.Slot) int { return func(timeline.Slot) int { return status } }

func TestGapsAreNoLongerPendingAndAreSentLast(t *testing.T) {
	r := afterCut(t)
	if pending := r.channel.Track(0).pending(); !slices.Equal(pending, []wire.Pending{{From: 16, To: 20}}) {
		t.Errorf("%v is pending", pending)
	}
	taken, _ := r.serve(30, always(http.StatusOK))
	slices.Sort(taken[:4])
	if want := []timeline.Slot{16, 17, 18, 19, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}; !slices.Equal(taken, want) {
		t.Errorf("the store gets %v; want %v", taken, want)
	}
}

func TestARefusedLateCopyHoldsUpNothingAndIsKeptNoLongerThanOthers(t *testing.T) {
	r := afterCut(t)
	noRoom := func(n timeline.Slot) int {
		if n < 16 {
			return http.StatusServiceUnavailable
		}
		return http.StatusOK
	}
	_, refused := r.serve(30, noRoom)
	r.channel.Track(0).Put(20, Segment{State: Complete, Body: Chunks{{1}}}, 15*time.Second)
	taken, again := r.serve(30, noRoom)
	if len(refused) != 1 || len(again) != 0 || !slices.Equal(taken, []timeline.Slot{20}) {
		t.Errorf("%v and then %v are refused, and %v is taken", refused, again, taken)
	}
	taken, _ = r.serve(r.channel.keep()+10, always(http.StatusOK))
	if !slices.Equal(taken, []timeline.Slot{10, 11, 12, 13, 14, 15}) || len(r.abandoned) != 10 {
		t.Errorf("later the store gets %v, and %v are given up", taken, r.abandoned)
	}
}
