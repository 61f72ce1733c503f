package judge

import "testing"

func TestAnOutputIsHeldToItsDelayAndItsWindow(t *testing.T) {
	for _, c := range []struct {
		delay, window, listedLater int64
		want                       Kind
	}{{0, window, 0, ""}, {5, 0, 5, ""}, {5, 0, 3, Invented}, {1, 0, 5, Late}, {0, window + 3, 0, Backwards}} {
		s, later := healthy(), c.listedLater*2000*ms
		s.Cluster.Channels[0].Delay, s.Cluster.Channels[0].Window = c.delay, c.window
		s.Start, s.End = s.Start+later, s.End+later
		for _, p := range []*Playlist{&s.hls, &s.dash} {
			for i := range p.Answers {
				p.Answers[i].Sent += later
				p.Answers[i].Got += later
			}
		}
		if report := verdictOn(t, s); report.Clean() != (c.want == "") || c.want != "" && report.ByKind[c.want] == 0 {
			t.Errorf("%+v:\n%v", c, report)
		}
	}
}

func TestABlackoutAccountsForItsOwnSlatesAndMustHideItsMedia(t *testing.T) {
	for _, c := range []struct {
		slate bool
		from  int64
		want  Kind
	}{{true, victim, ""}, {true, victim + 1, AvoidableGap}, {true, victim - 1, AvoidableGap}, {false, victim, Invented}} {
		s, planned := healthy(), []Blackout{{c.from, c.from + 1}}
		s.Cluster.Channels[0].Blackouts, s.Cluster.Channels[0].EarlyBlackouts = planned, planned
		if c.slate {
			s.gap()
		}
		if report := verdictOn(t, s); report.Clean() != (c.want == "") || c.want != "" && report.ByKind[c.want] == 0 {
			t.Errorf("%+v:\n%v", c, report)
		}
	}
}
