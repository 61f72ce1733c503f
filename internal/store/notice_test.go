package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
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

// awayRig is a store to which two of three regions report. All three keep little by the file, and south is away.
type awayRig struct {
	*trio
	store *host
}

const shortTerm = 20 * time.Second

func newAwayRig(t *testing.T, edition uint64, south time.Duration) awayRig {
	r := newTrio(t)
	r.cluster.Retention, r.cluster.Edition = 30*time.Second, edition
	r.cluster.Regions = []config.Region{{Name: "south"}, {Name: "north"}, {Name: "west"}}
	for i, keeps := range []time.Duration{south, shortTerm, shortTerm} {
		r.cluster.Regions[i].Archive.Retention = keeps
	}
	r.hosts[0].news().archives = archives{} // as on an empty disk
	r.run(time.Second)
	return awayRig{r, r.hosts[0]}
}

func (r awayRig) nextFile(edition uint64, edit func(*config.Cluster)) {
	next := *r.cluster
	next.Edition, next.Regions = edition, slices.Clone(next.Regions)
	edit(&next)
	*r.cluster = next
	r.store.Reconfigure(r.cluster, r.now)
	r.run(time.Second)
}

func (r awayRig) report(ch *channel, region int, below timeline.Slot) {
	m := archivedTo(below, uint64(region+1))
	m.Keeps = shortTerm
	ch.hearArchived(r.cluster.Regions[region].Name, m)
}

// waits reports whether the store keeps for south what the other two have.
func (r awayRig) waits(ch *channel) bool {
	r.report(ch, 1, 130)
	r.report(ch, 2, 130)
	return ch.recordedBelow() < 130
}

func TestAStoreThatHasNotSeenTheEarlierFilesWaitsForARegionsWord(t *testing.T) {
	for name, c := range map[string]struct {
		editions []uint64
		waits    bool
	}{
		"on the first file":              {[]uint64{0, 1}, false},
		"having seen every file":         {[]uint64{0, 1, 2}, false},
		"joining on a later file":        {[]uint64{3}, true},
		"learning that its file is late": {[]uint64{0, 3}, true},
		"having missed a file":           {[]uint64{0, 1, 2, 4}, true},
		"having missed an earlier file":  {[]uint64{0, 1, 3, 4}, true},
	} {
		for _, restarts := range []bool{false, true} {
			r := newAwayRig(t, c.editions[0], shortTerm)
			for _, edition := range c.editions[1:] {
				if restarts {
					r.cluster.Edition = edition
					r.store.mustOpen()
				}
				r.nextFile(edition, func(*config.Cluster) {})
			}
			if r.waits(r.store.news()) != c.waits {
				t.Errorf("%s: it should wait for south: %t", name, c.waits)
			}
			if r.report(r.store.news(), 0, 100); r.waits(r.store.news()) {
				t.Errorf("%s: it still waits once south has spoken", name)
			}
		}
	}
}

func TestANewChannelWaitsForARegionOnlyIfThatMayKeepItLonger(t *testing.T) {
	for name, c := range map[string]struct {
		south, own time.Duration // south's retention before the file that adds the channel, and the old channel's own
		waits      bool
	}{
		"no notice":                      {shortTerm, 0, false},
		"no other channel that can tell": {0, shortTerm, true},
	} {
		r := newAwayRig(t, 1, c.south)
		r.ch.ArchiveRetention = c.own
		r.addChannels(1)
		r.nextFile(2, func(next *config.Cluster) {
			next.Regions[0].Archive.Retention, next.Channels[1].ArchiveRetention = shortTerm, 0
		})
		if r.waits(r.store.channels[r.cluster.Channels[1].ID()]) != c.waits {
			t.Errorf("%s: it should wait for south: %t", name, c.waits)
		}
	}
}

func TestARegionsNoticeOutlastsItsName(t *testing.T) {
	r := newAwayRig(t, 1, 0)
	r.nextFile(2, func(next *config.Cluster) { next.Regions[0].Name, next.Regions[0].Archive.Retention = "sud", shortTerm })
	if !r.waits(r.store.news()) {
		t.Error("it does not wait for the renamed region")
	}
	r.nextFile(3, func(next *config.Cluster) {
		next.Regions = append(next.Regions, config.Region{Name: "east", Archive: config.Archive{Retention: shortTerm}})
	})
	if r.report(r.store.news(), 0, 100); r.waits(r.store.news()) {
		t.Error("it waits for a region that is new")
	}
}

func TestAChannelThatLeavesTheFileKeepsItsRegionsNotice(t *testing.T) {
	r := newAwayRig(t, 1, 0)
	r.addChannels(1)
	r.nextFile(2, func(*config.Cluster) {})
	left := r.store.channels[r.cluster.Channels[1].ID()]
	r.waits(left)
	r.nextFile(3, func(next *config.Cluster) {
		next.Regions[0].Archive.Retention, next.Channels = shortTerm, next.Channels[:1]
	})
	if left.countArchives(); left.recordedBelow() > 100 {
		t.Error("it does not wait for south")
	}
	r.report(r.store.news(), 0, 100)
	if left.countArchives(); left.recordedBelow() != 130 {
		t.Error("it still waits once south has the shorter retention in force")
	}
}

func TestAStoresLastChannelKeepsItsRegionsNoticeWhenItLeavesTheFile(t *testing.T) {
	r := newAwayRig(t, 1, 0)
	left := r.store.news()
	r.waits(left)
	r.nextFile(2, func(next *config.Cluster) { next.Regions[0].Archive.Retention, next.Channels = shortTerm, nil })
	if left.countArchives(); left.recordedBelow() > 100 {
		t.Error("it does not wait for south")
	}
	r.nextFile(3, func(next *config.Cluster) { next.Regions = next.Regions[1:] })
	if left.countArchives(); left.recordedBelow() != 130 {
		t.Error("it still waits once south has left the file")
	}
}

func TestAStoreThatHasMissedAFileFreesWhatItsPeersDoWhileARegionIsDown(t *testing.T) {
	r := newAwayRig(t, 1, shortTerm)
	for _, peer := range r.hosts[1:] {
		peer.news().archives = archives{} // the rig has begun their terms under another file
	}
	r.run(time.Second)
	for edition := uint64(2); edition <= 3; edition++ {
		r.cluster.Edition = edition
		for _, peer := range r.hosts[1:] {
			peer.Reconfigure(r.cluster, r.now)
			peer.news().raiseTerms()
		}
	}
	r.nextFile(3, func(*config.Cluster) {})
	for _, peer := range r.hosts[1:] {
		if (awayRig{r.trio, peer}).waits(peer.news()) {
			t.Fatal("a store that has followed every file waits for south")
		}
	}
	if r.run(time.Minute); r.waits(r.store.news()) {
		openbug.Expect(t, "unsure-store-frees-nothing", "waits for south").Errorf("it waits for south, though its peers know the term")
	}
}

// unsureRig has slots at three stores. Two regions have recorded them, and the first stores have missed a file, so that they wait for south.
func unsureRig(t *testing.T, unsure int) *trio {
	r := filled(t, 3)
	r.cluster.Retention, r.cluster.Edition = 30*time.Second, 1
	r.cluster.Regions = []config.Region{{Name: "south"}, {Name: "north"}, {Name: "west"}}
	for i := range r.cluster.Regions {
		r.cluster.Regions[i].Archive.Retention = shortTerm
	}
	for _, h := range r.hosts {
		h.news().archives = archives{}
		h.news().raiseTerms()
	}
	for i, hosts := range [][]*host{r.hosts[unsure:], r.hosts} {
		r.cluster.Edition = uint64(2 + i)
		for _, h := range hosts {
			h.news().raiseTerms()
		}
	}
	return r
}

func TestAnUnsureStoreFreesOnlyWhatBothPeersHaveAndItsOwnReportsAllow(t *testing.T) {
	for name, c := range map[string]struct {
		unsure, reported, copies int
	}{
		"both peers are sure":        {1, 130, 0},
		"its own reports are behind": {1, 100, 1},
		"one peer is sure":           {2, 130, 2},
		"no store is sure":           {3, 130, 3},
	} {
		t.Run(name, func(t *testing.T) {
			r := unsureRig(t, c.unsure)
			for i, h := range r.hosts {
				for region := 1; region <= 2; region++ {
					(awayRig{r, h}).report(h.news(), region, timeline.Slot([]int{c.reported, 130, 130}[i]))
				}
			}
			r.run(2 * time.Minute)
			r.expectCopies(100, 130, c.copies)
			r.expectCopies(130, filledTo, 3)
		})
	}
}
