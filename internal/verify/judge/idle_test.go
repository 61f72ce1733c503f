package judge

import (
	"strings"
	"testing"
	"time"
)

func TestAChannelThatIsNotFedIsToldFromABrokenPromise(t *testing.T) {
	unfed := func() *scene {
		s := healthy()
		s.Cluster.Channels[0].External, s.Source, s.hls.Reads = true, nil, nil
		for i := range s.hls.Entries {
			s.hls.Entries[i].Gap, s.dash.Entries[i].Gap = true, true
		}
		return s
	}
	if report := verdictOn(t, unfed()); !report.Clean() || !strings.Contains(report.String(), "Not fed: news.") {
		t.Errorf("with only gaps:\n%v", report)
	}
	if report := verdictOn(t, healthy()); len(report.Unfed)+len(report.Unlisted) > 0 {
		t.Errorf("with media:\n%v", report)
	}

	ignored := unfed()
	ignored.hls.Reads = []Read{*healthy().copyAt(0)}
	if report := verdictOn(t, ignored); report.ByKind[AvoidableGap] != 1 || len(report.Unfed) > 0 {
		t.Errorf("with a copy that was not listed:\n%v", report)
	}

	early := healthy()
	early.Cluster.Channels[0].First = lastSlot + 100
	early.hls, early.dash = Playlist{Followed: []int{0, 1}}, Playlist{DASH: true}
	if report := verdictOn(t, early); !report.SawNothing() || !strings.Contains(report.String(), "Not judged: news.") {
		t.Errorf("before its start:\n%v", report)
	}
}

func TestAWatchFailsIfEveryPackagerFallsSilentUnexplained(t *testing.T) {
	silence := func(origins ...string) *scene {
		s := healthy()
		s.Faults.Complete = false
		for _, origin := range origins {
			s.outage(time.Hour.Nanoseconds(), Packager, origin, "")
		}
		return s
	}
	if report := verdictOn(t, silence("north-1")); !report.Clean() {
		t.Errorf("with one packager left:\n%v", report)
	}
	if report := verdictOn(t, silence("north-1", "south-1")); !report.SawNothing() || report.Early() {
		t.Errorf("with none:\n%v", report)
	}
}

func TestAClusterWhoseChannelsHaveNotStartedIsSoundIfEveryNodeAnswers(t *testing.T) {
	for _, storeDown := range []bool{false, true} {
		s := healthy()
		s.Cluster.Channels[0].First = lastSlot + 100
		s.hls, s.dash = Playlist{Followed: []int{0, 1}}, Playlist{DASH: true}
		if storeDown {
			s.outage(1000*ms, Store, "a", "")
		}
		if report := verdictOn(t, s); report.Early() == storeDown {
			t.Errorf("with a store down: %v\n%v", storeDown, report)
		}
	}
}

func TestAChannelThatIsEndedDuringTheWatchOwesNoLaterSlot(t *testing.T) {
	s := healthy()
	s.End += time.Minute.Nanoseconds()
	if report := verdictOn(t, s); report.ByKind[Late] == 0 {
		t.Errorf("with no end:\n%v", report)
	}
	later := healthy().Cluster
	later.Channels[0].End = lastSlot + 1
	s.Cluster = s.Cluster.Replanned(&later)
	if report := verdictOn(t, s); !report.Clean() {
		t.Errorf("with one:\n%v", report)
	}
}
