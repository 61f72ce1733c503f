package judge

import (
	"testing"
	"time"
)

// broken declares an outage by its times since the victim's end.
func (s *scene) broken(from, to Time, part Part, place string) {
	s.Faults.Outages = append(s.Faults.Outages, Outage{Window: between(endOf(victim)+from, endOf(victim)+to), Part: part, Place: place, Resent: part == Store})
}

// listLate keeps both regions from listing the victim until so long after its end.
func (s *scene) listLate(after Time) {
	for i := range s.hls.Answers {
		if a := &s.hls.Answers[i]; a.Last >= victim && a.Got < endOf(victim)+after {
			a.Sent, a.Got = endOf(victim-1)+300*ms, endOf(victim)+after
		}
	}
}

func (s *scene) lateAtC(by time.Duration, until Time) {
	s.gap()
	s.withhold(0, 1)
	s.Source.Losses = append(s.Source.Losses, Loss{Site: 2, From: endOf(victim - 1), To: endOf(victim) + until, Late: by})
}

// heldUpByShardOf has the shard that feeds a channel at c run late.
func (s *scene) heldUpByShardOf(channel string) {
	s.lateAtC(3*time.Second, 9000*ms)
	s.Source.Losses[len(s.Source.Losses)-1].Share, s.Source.Shares = "c/1", map[string][]string{"c/1": {channel}}
}

// onlyCopyAway has c alone work through an outage, and go away as the others return.
func (s *scene) onlyCopyAway(outage Time) {
	s.gap()
	for _, site := range []string{"a", "b"} {
		s.broken(-3000*ms, outage, Store, site)
		s.broken(-3000*ms, outage, Encoder, site)
	}
	s.broken(outage, outage+15000*ms, Store, "c")
	s.listLate(outage + 2000*ms)
}

func (s *scene) starveEncoders(keptInput bool, wait Time) {
	s.Cluster.Channels[0].Wait = wait
	for _, site := range s.Cluster.Sites {
		s.broken(-3000*ms, 3000*ms, Encoder, site)
		s.Faults.Outages[len(s.Faults.Outages)-1].Resent = keptInput
	}
}

func (s *scene) refuseManifest() {
	s.hls.Answers = append(s.hls.Answers, Answer{Sent: endOf(victim), Got: endOf(victim) + ms, Last: -1, Origin: 1, Status: 503})
}

// Each excuse has a case in which it holds, and a like one in which it does not.
func TestWhereEachExcuseEnds(t *testing.T) {
	for name, c := range map[string]struct {
		want            Kind
		excused, blamed func(*scene)
	}{
		"silent encoders that the channel does not wait for": {
			AvoidableGap,
			func(s *scene) { s.gap(); s.starveEncoders(true, 0) },
			func(s *scene) { s.gap(); s.starveEncoders(true, 60000*ms) },
		},
		"silent encoders that the channel waits for": {
			Late,
			func(s *scene) { s.listLate(7000 * ms); s.starveEncoders(true, 60000*ms) },
			func(s *scene) { s.listLate(7000 * ms); s.starveEncoders(true, 0) },
		},
		"the end of a wait for encoders": {
			Late,
			func(s *scene) { s.listLate(7000 * ms); s.starveEncoders(true, 1000*ms) },
			func(s *scene) { s.listLate(7500 * ms); s.starveEncoders(true, 1000*ms) },
		},
		"encoders that are silent for longer than the wait": {
			AvoidableGap,
			func(s *scene) { s.gap(); s.listLate(4500 * ms); s.starveEncoders(true, 2000*ms) },
			func(s *scene) { s.gap(); s.listLate(4500 * ms); s.starveEncoders(true, 4000*ms) },
		},
		"a frame that is a little late": {
			AvoidableGap,
			func(s *scene) { s.lateAtC(500*time.Millisecond, -200*ms) },
			func(s *scene) { s.lateAtC(50*time.Millisecond, -200*ms) },
		},
		"input that is steadily late": {
			AvoidableGap,
			func(s *scene) { s.lateAtC(3*time.Second, 9000*ms) },
			func(s *scene) { s.lateAtC(time.Second, 9000*ms) },
		},
		"a shard of the source that is late": {
			AvoidableGap,
			func(s *scene) { s.heldUpByShardOf(s.Cluster.Channels[0].Name) },
			func(s *scene) { s.heldUpByShardOf("another") },
		},
		"a store that does not show its copy": {
			Unsaved,
			func(s *scene) { s.copyAt(1).Status = 0; s.broken(200*ms, 9000*ms, Store, "b") },
			func(s *scene) { s.copyAt(1).Status = 0 },
		},
		"a manifest that is refused": {
			Unfetchable,
			func(s *scene) { s.refuseManifest(); s.broken(-1000*ms, 1000*ms, Quorum, "") },
			func(s *scene) { s.refuseManifest(); s.broken(-1000*ms, 1000*ms, Store, "c") },
		},
		"a read that is shed": {
			Unfetchable,
			func(s *scene) { s.served(1).Status, s.served(1).Purpose = 503, InStorm },
			func(s *scene) { s.served(1).Status, s.served(1).Purpose = 503, ByViewer },
		},
		"a read that fails while the channel waits for encoders": {
			Unfetchable,
			func(s *scene) {
				s.served(1).Status, s.served(1).Purpose = 503, ByViewer
				s.broken(-3000*ms, 3000*ms, Quorum, "")
			},
			func(s *scene) {
				s.served(1).Status, s.served(1).Purpose = 503, ByViewer
				s.starveEncoders(true, 60000*ms)
			},
		},
		"stores that were all down": {
			AvoidableGap,
			func(s *scene) { s.gap(); s.stopStores(130_000 * ms) },
			func(s *scene) { s.gap(); s.stopStores(110_000 * ms) },
		},
		"encoders that were all starved": {
			AvoidableGap,
			func(s *scene) { s.gap(); s.starveEncoders(false, 60000*ms) },
			func(s *scene) { s.gap(); s.starveEncoders(true, 60000*ms) },
		},
		"the only copy of a live slot at a store that restarts": {
			AvoidableGap,
			func(s *scene) {
				s.gap()
				s.withhold(0, 1)
				s.listLate(3000 * ms)
				s.broken(500*ms, 2500*ms, Store, "c")
			},
			func(s *scene) {
				s.gap()
				s.withhold(0, 1)
				s.listLate(3000 * ms)
				s.broken(1800*ms, 2800*ms, Store, "c")
			},
		},
		"the only copy of an outage's slot at a site that is away": {
			AvoidableGap,
			func(s *scene) { s.onlyCopyAway(6000 * ms) },
			func(s *scene) { s.onlyCopyAway(12000 * ms) },
		},
	} {
		excused, blamed := healthy(), healthy()
		c.excused(excused)
		if report := verdictOn(t, excused); !report.Clean() {
			t.Errorf("%s, with the excuse:\n%v", name, report)
		}
		c.blamed(blamed)
		if report := verdictOn(t, blamed); report.BadSlots != 1 || report.ByKind[c.want] != 1 {
			t.Errorf("%s, without it:\n%v", name, report)
		}
	}
}
