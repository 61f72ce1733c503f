package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
)

func TestAnArchiveCountsUntilAnOwnerMissesItAndNoOtherSpeaksForIt(t *testing.T) {
	r := filled(t, 3)
	ch := r.hosts[0].news()
	first, second := &health.Peer{Name: "first", Place: "north"}, &health.Peer{Name: "second", Place: "north"}
	r.archive("south", 140, 2)
	for _, step := range []struct {
		what    string
		after   time.Duration
		from    *health.Peer
		message wire.Message
		want    timeline.Slot
	}{
		{"the first home reports", 0, first, archivedTo(120, 1), 120},
		{"it stops, and the second finds the same archive", 20 * time.Second, second, &wire.Claimed{Archive: 1}, 120},
		{"the second covers", 0, second, archivedTo(125, 1), 125},
		{"the first is back, and alone cannot reach it", 2 * wire.ReportEvery, first, &wire.Claimed{}, 125},
		{"nor can the second", 0, second, &wire.Claimed{}, 100},
		{"it is back whole", 0, first, archivedTo(130, 1), 130},
		{"another has taken its place, and records nothing", 0, first, &wire.Claimed{Archive: 3}, 100},
		{"a backup is put back", 0, second, archivedTo(127, 1), 127},
		{"the second has died, and the first starts and finds none", 20 * time.Second, first, &wire.Claimed{}, 100},
	} {
		r.run(step.after)
		if ch.hearPackager(step.from, step.message); max(ch.retention.Archives.RecordedBelow(), 100) != step.want {
			t.Errorf("%s: two archives count below %d; want %d", step.what, ch.retention.Archives.RecordedBelow(), step.want)
		}
	}
}

func TestALostArchiveDoesNotCountForARemovedChannel(t *testing.T) {
	r := filled(t, 3)
	a, owner := r.hosts[0], &health.Peer{Name: "first", Place: "north"}
	removed := a.channel(99)
	removed.hearRegion("north", archivedTo(120, 1))
	removed.hearRegion("south", archivedTo(120, 2))
	for i, message := range []wire.Message{archivedTo(120, 1), &wire.Claimed{}, archivedTo(120, 1)} {
		a.news().hearPackager(owner, message)
		if (removed.retention.Archives.RecordedBelow() == 120) != (i != 1) {
			t.Errorf("after message %d, two archives count below %d", i, removed.retention.Archives.RecordedBelow())
		}
	}
}

func TestADoubtOnOneChannelLeavesTheOthersCounted(t *testing.T) {
	r := afterOneSlot(t)
	r.addChannels(1)
	a, owner := r.hosts[0], &health.Peer{Name: "first", Place: "north"}
	a.Reconfigure(r.cluster, r.now)
	sick, well, removed := a.news(), a.channels[r.cluster.Channels[1].ID()], a.channel(99)
	for _, ch := range []*channel{sick, well} {
		ch.hearPackager(owner, archivedTo(101, 1))
	}
	removed.hearRegion("north", archivedTo(101, 1))
	sick.hearPackager(owner, &wire.Claimed{})
	if sick.retention.Archives.RecordedBelow() != 0 || well.retention.Archives.RecordedBelow() != 101 || removed.retention.Archives.RecordedBelow() != 101 {
		t.Errorf("the archive counts below %d, %d and %d; want 0, 101 and 101", sick.retention.Archives.RecordedBelow(), well.retention.Archives.RecordedBelow(), removed.retention.Archives.RecordedBelow())
	}
	well.hearPackager(owner, &wire.Claimed{})
	if removed.retention.Archives.RecordedBelow() != 0 {
		t.Error("with every channel in doubt, the archive counts for a removed one")
	}
}
