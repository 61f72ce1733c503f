package store

import (
	"bytes"
	"slices"
	"testing"
	"time"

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
