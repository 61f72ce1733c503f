package transfer

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots/slotstest"
)

func TestRepairsMakeWayWhileLiveSlotsAreBeingDecided(t *testing.T) {
	r, track, _ := newTrack(t)
	s := track.ch.scheduler
	expect := func(when string, want bool) {
		s.TickRepairs()
		if got := s.HasRoom(policy.RepairFetch, r.B); got != want {
			t.Errorf("%s, room for a repair is %t", when, got)
		}
	}
	r.RunTo(first + 1)
	for range policy.RepairsBesideLive {
		expect("with few under way", true)
		s.flows[policy.RepairFetch][r.B.Site].begin(1)
	}
	expect("as a slot ends", false)
	r.Run(300 * time.Millisecond)
	expect("while it is undecided", false)
	r.Decide(first, slotstest.Copy("media", 1), 0b111)
	expect("once it is decided", true)
	r.RunTo(first + 2)
	r.Run(time.Second)
	expect("in the lull after one that stays undecided", true)
	r.B.BacklogTime = time.Second
	expect("from a store with a backlog", false)
	r.B.BacklogTime, r.B.Aside.Until = 0, 1
	expect("from one that stands aside", false)
}

func TestRepairsGoOnEvenlyWhereEpochsAreSpread(t *testing.T) {
	r, track, _ := newTrack(t)
	s := track.ch.scheduler
	for n := 1; n < config.Epochs; n++ {
		cfg, other := *r.Cfg, r.Add(uint64(n))
		cfg.Epoch = cfg.NthEpoch(n)
		other.Cfg, other.Segment, other.Source = &cfg, r.Segment, r.Source
		other.Source.Epoch = cfg.Epoch
		other.AddTrack()
	}
	r.RunTo(first + 2)
	repairs := &s.flows[policy.RepairFetch][r.B.Site]
	for range policy.RepairsWithNoLull - 1 {
		repairs.begin(1)
	}
	for range r.Segment / policy.Chores {
		r.Run(policy.Chores)
		s.TickRepairs()
		before := s.yieldsToLive(r.B)
		repairs.begin(1)
		if at := s.yieldsToLive(r.B); before || !at {
			t.Errorf("%s into the channel, repairs yield below their limit: %t; at it: %t", r.Now(), before, at)
		}
		repairs.end(1, 0)
	}
	if s.endsInBurst(r.Channel) {
		t.Error("its slots' ends would hush the links")
	}
}
