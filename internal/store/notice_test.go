package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/cluster/config"
	"lockstep/internal/media/timeline"
)

func TestAShorterRetentionFreesNothingUntilItsRegionHasPutItInForce(t *testing.T) {
	const short = 20 * time.Second
	for _, seenIt := range []bool{false, true} {
		r := filled(t, 3)
		r.cluster.Retention = 30 * time.Second
		r.cluster.Regions = []config.Region{{Name: "south"}, {Name: "north"}, {Name: "west"}}
		r.cluster.Regions[1].Archive.Retention, r.cluster.Regions[2].Archive.Retention = short, short
		report := func(region int, keeps time.Duration) {
			m := archivedTo(130, uint64(region+1))
			if m.Keeps = keeps; region == 0 {
				m.Below = 100 // south is behind
			}
			for _, h := range r.hosts {
				h.news().hearArchived(r.cluster.Regions[region].Name, m)
			}
		}
		expect := func(copies int) {
			t.Helper()
			report(1, short)
			report(2, short)
			r.run(2 * time.Minute)
			r.expectCopies(100, 130, copies)
			if full := r.hosts[0].news(); full.inTwoArchives(110) != (copies == 0) || full.inOneArchive(110) != (copies == 0) {
				t.Fatalf("a full disk would judge otherwise: %+v", full.archives)
			}
		}
		expect(3)
		if r.cluster.Regions[0].Archive.Retention = short; seenIt {
			report(0, 0)
		}
		expect(3)
		for _, h := range r.hosts {
			h.mustOpen()
		}
		expect(3)
		report(0, short)
		expect(0)
	}
}

func TestAChannelThatStartsWhileARegionIsAwayGetsItsNotice(t *testing.T) {
	const short = 20 * time.Second
	r := newTrio(t)
	r.cluster.Retention = 30 * time.Second
	r.cluster.Regions = []config.Region{{Name: "south"}, {Name: "north"}, {Name: "west"}}
	r.cluster.Regions[1].Archive.Retention, r.cluster.Regions[2].Archive.Retention = short, short
	r.run(time.Second)

	r.addChannels(1)
	r.cluster.Regions = slices.Clone(r.cluster.Regions)
	r.cluster.Regions[0].Archive.Retention = short
	a := r.hosts[0]
	a.Reconfigure(r.cluster, r.now)
	r.run(time.Second)
	report := func(ch *channel, region int, below timeline.Slot) {
		m := archivedTo(below, uint64(region+1))
		m.Keeps = short
		ch.hearArchived(r.cluster.Regions[region].Name, m)
	}
	old, added := a.news(), a.channels[r.cluster.Channels[1].ID()]
	for _, ch := range []*channel{old, added} {
		report(ch, 1, 130)
		report(ch, 2, 130)
	}
	if old.recordedBelow() > 100 {
		t.Error("the old channel does not wait for south")
	}
	if added.recordedBelow() > 100 {
		t.Error("the new channel does not wait for south")
	}
	if report(added, 0, 100); added.recordedBelow() != 130 {
		t.Error("the new channel still waits once south has the shorter retention in force")
	}
}
