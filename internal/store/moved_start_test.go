package store

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

func TestAnInitSegmentOutlastsAMovedStartAndThenARestart(t *testing.T) {
	for _, sameTrack := range []bool{true, false} {
		r := afterOneSlot(t)
		a := r.hosts[0]
		r.ch = r.create("match", 110)
		r.follow(r.hosts...)
		r.check(a.PutInit(r.ch, 0, initSegment, r.now))
		r.check(a.PutRunInit(Ref{Channel: r.ch}, "run", initSegment, r.now))
		r.run(time.Second)
		if !sameTrack {
			wider := *r.ch
			wider.Tracks = slices.Clone(wider.Tracks)
			wider.Tracks[0].Width++
			r.ch = &wider
		}
		r.ch = r.create("match", 130)
		r.follow(r.hosts...)
		r.run(time.Second)
		a.mustOpen()
		own, _ := a.OwnInit(r.ch, 0)
		ofRun, _ := a.RunInit(Ref{Channel: r.ch}, "run")
		if bytes.Equal(own, initSegment) != sameTrack || bytes.Equal(ofRun, initSegment) != sameTrack {
			t.Errorf("the track is the same: %t; the store has %d and %d bytes", sameTrack, len(own), len(ofRun))
		}
	}
}

func TestStoresSayWhichBookingTheyAiredAndGoOnWhenThePlanTakesItBack(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		r := afterOneSlot(t)
		r.ch = r.create("match", 110)
		r.follow(r.hosts...)
		feeds := map[*host]feeding{}
		for _, h := range r.hosts {
			h.putInits()
			feeds[h] = feeding{}
		}
		r.feedLive(r.ch.Start(113).Sub(r.now.Wall), feeds)
		if cancelled {
			r.commit(func(c *config.Cluster) {
				c.Channels, c.Cancelled = without(c.Channels, "match"), []uint64{r.ch.Fingerprint()}
			})
		} else {
			r.create("match", 200)
		}
		r.follow(r.hosts...)
		r.run(4 * time.Second)
		if got := r.hosts[0].Endings([]string{"match"})["match"]; got.Aired != r.ch.Fingerprint() {
			t.Errorf("a store says %+v", got)
		}
		r.commit(func(c *config.Cluster) { c.Channels = append(without(c.Channels, "match"), r.ch) })
		r.follow(r.hosts...)
		r.feedLive(20*time.Second, feeds)
		if before, after := r.stateOf(111), r.stateOf(120); before != "media" || after != "media" {
			t.Errorf("a slot from before is %s, and one from after is %s", before, after)
		}
	}
}

// rebook commits another start for r.ch, with some first voters.
func (r *trio) rebook(first timeline.Slot, voters config.VoterSet) *config.Channel {
	ch := r.create(r.ch.Name, first)
	ch.Creation.Voters = voters
	return ch
}

// aired returns the bookings of the match that any store has an outcome of.
func (r *trio) aired() map[uint64]bool {
	all := map[uint64]bool{}
	for _, h := range r.hosts {
		all[h.Endings([]string{"match"})["match"].Aired] = true
	}
	delete(all, 0)
	return all
}

// A new start gives every site another store. Two of the earlier ones may miss that.
func TestAChangedBookingThatBeginsWithItsVotersHasOneOutcome(t *testing.T) {
	kept, fresh := config.VoterSet{"a", "b", "c"}, config.VoterSet{"a2", "b2", "c2"}
	for _, test := range []struct {
		first            config.VoterSet
		missing          int
		earlier, changed bool
	}{{kept, 0, false, true}, {kept, 1, false, true}, {kept, 2, true, false}, {fresh, 2, true, true}} {
		r := afterOneSlot(t)
		r.planMoves(0, r.now.Wall)
		r.ch = r.create("match", 120)
		r.follow(r.hosts...)
		r.run(time.Second)
		r.planMoves(outcome.Sites, r.ch.Start(121))
		earlier, changed := r.ch, r.rebook(122, test.first)
		r.startNewStores()
		r.follow(r.hosts[test.missing:]...)
		for n := changed.First; n < changed.First+5; n++ {
			r.deliver(n)
			for i, h := range r.hosts {
				if i < test.missing {
					h.complete(earlier, n, 1)
				} else if i >= outcome.Sites {
					h.complete(changed, n, 2)
				}
			}
		}
		r.run(10 * time.Second)
		if aired := r.aired(); aired[earlier.Fingerprint()] != test.earlier || aired[changed.Fingerprint()] != test.changed {
			t.Errorf("%+v: the earlier booking has aired: %t, and the changed one: %t", test, aired[earlier.Fingerprint()], aired[changed.Fingerprint()])
		}
		says := r.hosts[len(r.hosts)-1].Endings([]string{"match"})["match"]
		if tookOver := says.Voters[0] == config.NameID("a2"); tookOver != test.changed {
			t.Errorf("%+v: a new store says %+v", test, says)
		}
	}
}

// The successor and b could air the earlier booking, and a and c the changed one.
func TestAStoreThatHasHandedABookingOnHasNoFirstSeatOnItsReplacement(t *testing.T) {
	r := afterOneSlot(t)
	r.ch = r.create("match", 110)
	r.planMoves(1, r.ch.Start(111))
	r.follow(r.hosts...)
	r.startNewStores()
	r.follow(r.hosts...)
	a, c := r.hosts[0], r.hosts[2]
	for a.Endings([]string{"match"})["match"].Voters != [outcome.Sites]uint64{} || len(a.channels[r.ch.ID()].voters.VoterSets()) < 2 {
		if r.run(TickEvery); len(r.aired()) > 0 {
			t.Fatal("the booking has aired before it was handed on")
		}
	}
	r.planMoves(0, r.now.Wall)
	changed := r.rebook(130, config.VoterSet{"a", "b", "c"})
	r.follow(a, c)
	r.run(10 * time.Second)
	if a.votesOn(changed) {
		t.Error("it votes")
	}
}
