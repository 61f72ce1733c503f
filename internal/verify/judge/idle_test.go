package judge

import (
	"strings"
	"testing"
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
