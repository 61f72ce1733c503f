package store

import (
	"errors"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/policy"
)

// Each test here fails without one rule of timing that random faults seldom need.

func TestASiteWhoseDiskHangsIsMadeUpFor(t *testing.T) {
	r := afterOneSlot(t)
	a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
	r.supply(101, 102, 1, a, b)
	r.run(time.Second)
	if b.hung = true; c.holds(101) {
		t.Fatal("the third site has the segment from the start")
	}
	r.supply(102, 103, 1, a, b, c)
	if r.run(policy.StuckWrite + policy.PresumedDown + time.Second); !c.holds(101) {
		t.Error("the segment is left at one site that works")
	}
}

func TestAStoreThatRestartsWithNoProgressSourceRemembersTheSourcesTime(t *testing.T) {
	const ahead = 30 * time.Second
	r := afterOneSlot(t)
	a := r.hosts[0]
	a.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch) + ahead}, r.now)
	r.run(time.Second)
	a.mustOpen()
	if offset := a.Status(r.now).Channels[0].SourceOffset; offset != ahead {
		t.Errorf("it takes the source to be %v ahead", offset)
	}
}

func TestShortCopiesEverywhereMakeAGapAtTheDeadline(t *testing.T) {
	r := afterOneSlot(t) // half way through the next
	for _, h := range r.hosts {
		h.Short(Ref{Channel: r.ch, Track: 0, Slot: 101}, r.now)
	}
	if r.run(r.ch.Duration()/2 + policy.Deadline(r.ch.Duration()) - TickEvery); r.stateOf(101) != "open" {
		t.Fatal("it is decided early")
	}
	if r.run(r.ch.Duration() / 20); r.stateOf(101) != "gap" {
		t.Error("it waits past the deadline")
	}
}

func TestACompleteCopyThatFollowsAShortOneInTimeIsPublished(t *testing.T) {
	for site := range 3 {
		r := afterOneSlot(t)
		r.deliver(101, "", "", "")
		r.run(policy.Deadline(r.ch.Duration()) - 2*TickEvery)
		r.hosts[site].complete(r.ch, 101, 1)
		r.run(time.Second)
		r.hosts[0].expectMedia(101, 102)
	}
}

func TestAnUploadIsWantedThoughItsSlotHasLongBeenAGap(t *testing.T) {
	r := afterOneSlot(t)
	r.cluster.Retention = r.cluster.MaxSourceSkew
	r.run(r.cluster.MaxSourceSkew + time.Minute)
	for n, want := range map[timeline.Slot]bool{100: false, 105: true, 150: true} {
		if keep, err := r.hosts[0].Begin(Ref{Channel: r.ch, Track: 0, Slot: n}, r.now); err != nil || want && !keep {
			t.Errorf("slot %d: %t, %v", n, keep, err)
		}
	}
}

func TestAnUploadPastTheEndIsConfirmedOnlyOnceTheEndIsDecided(t *testing.T) {
	r := afterOneSlot(t)
	all := r.hosts
	r.replan(func(*config.Cluster) { r.ch.End = 105 })
	r.hosts = all[:1]
	r.deliver(105)
	for _, want := range []error{ErrMayGoOn, nil} {
		if keep, err := all[0].Begin(Ref{Channel: r.ch, Track: 0, Slot: 105}, r.now); keep || !errors.Is(err, want) {
			t.Errorf("keep is %v, with %v; want %v", keep, err, want)
		}
		r.hosts = all
		r.run(5 * time.Second)
	}
}
