package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/policy"
)

// addTrack gives some hosts a newer file, in which a second track starts at a slot.
func (r *trio) addTrack(from timeline.Slot, hosts ...*host) {
	all := r.hosts
	r.hosts = hosts
	r.replan(func(c *config.Cluster) {
		added := r.ch.Tracks[0]
		added.Name, added.From = "added", from
		r.ch.Tracks, r.ch.Changes = append(r.ch.Tracks[:1:1], added), []config.Change{{From: from}}
		c.Edition++
	})
	r.hosts = all
}

// expectTrackFrom demands that each host has decided the slots below to, with the second track from a slot on.
func (r *trio) expectTrackFrom(from, to timeline.Slot) {
	r.tb.Helper()
	for _, h := range r.hosts {
		for n := r.ch.First; n < to; n++ {
			if e := h.channels[r.ch.ID()].lead().Ledger().At(n); e == nil || r.ch.Has(1, e.Val.Marks) != (n >= from) {
				r.tb.Fatalf("%s has %+v for slot %d; the track should start at %d", h.name, e, n, from)
			}
		}
	}
}

func TestATrackThatTwoSitesHearOfLateStartsAfterTheirVotes(t *testing.T) {
	r := afterOneSlot(t)
	r.cutLinks([2]string{"a", "b"}, [2]string{"a", "c"})
	r.addTrack(104, r.hosts[0])
	r.supply(101, 107, 1, r.hosts...)
	r.run(500 * time.Millisecond)
	r.cut = nil
	r.supply(107, 110, 1, r.hosts...)
	r.run(time.Second)
	r.expectTrackFrom(107, 110)
}

func TestAStoreThatMissedATracksPostponementHoldsNothingUp(t *testing.T) {
	r := afterOneSlot(t)
	r.addTrack(104, r.hosts...)
	r.hosts = r.hosts[:2]
	r.addTrack(108, r.hosts[0])
	r.supply(101, 110, 1, r.hosts...)
	r.run(time.Second)
	r.expectTrackFrom(108, 110)
}

func TestAChangeOfTracksCanBePutOffWithTheLeastNotice(t *testing.T) {
	for _, seconds := range []int64{2, 4, 6} {
		r := newTrioWithSegments(t, seconds)
		r.addTrack(104, r.hosts...)
		r.feed(r.ch.Start(104).Sub(r.now.Wall) - config.MinNotice)
		r.addTrack(108, r.hosts...)
		r.feed(r.ch.Start(114).Sub(r.now.Wall))
		r.expectTrackFrom(108, 110)
	}
}

func TestARecoveryKeepsATracksFirstSlot(t *testing.T) {
	r := afterOneSlot(t)
	r.addTrack(104, r.hosts...)
	r.supply(101, 110, 1, r.hosts...)
	for _, h := range r.hosts {
		h.loseDisk()
	}
	for _, h := range r.hosts {
		h.Recover(r.now)
		h.channels[r.ch.ID()].lead().learn(108, 109, outcome.Choice{Marks: outcome.TrackTurned(1)}) // as from a packager
	}
	r.run(2*policy.RecoverAfter + time.Minute)
	r.expectTrackFrom(104, 110)
}
