package judge

import "testing"

// loseAHolder has the second site lose its store, so that one site and two archives hold the victim at the end.
// It returns the read of the second archive.
func (s *scene) loseAHolder() *Read {
	second := *s.leaveToAnArchive(AtEnd)
	second.Archive, second.Place = 2, 1
	lost := s.copyAt(1)
	lost.Status, lost.Full, lost.Lost = 0, false, true
	s.hls.Reads = append(s.hls.Reads, second)
	return &s.hls.Reads[len(s.hls.Reads)-1]
}

func TestASegmentOfALostStoreMustBeReadFromTwoArchives(t *testing.T) {
	inOneRegion := func(s *scene) { s.Cluster.Origins[1].Region, s.loseAHolder().Archive = "north", 1 }
	for name, c := range map[string]struct {
		stage   func(*scene)
		isSaved bool
	}{
		"both archives have it":          {func(s *scene) { s.loseAHolder() }, true},
		"the only region has it":         {inOneRegion, true},
		"one archive lacks it":           {func(s *scene) { s.loseAHolder().Status = 404 }, false},
		"one archive has other bytes":    {func(s *scene) { s.loseAHolder().Hash++ }, false},
		"two regions read one archive":   {func(s *scene) { s.loseAHolder().Archive = 1 }, false},
		"the site has lost no store":     {func(s *scene) { s.loseAHolder(); s.copyAt(1).Lost = false }, false},
		"the other holder has let it go": {func(s *scene) { s.loseAHolder(); s.copyAt(0).Status = 404 }, false},
		"the only region lacks it": {func(s *scene) {
			inOneRegion(s)
			s.hls.Reads = s.hls.Reads[:len(s.hls.Reads)-2]
		}, false},
	} {
		s := healthy()
		c.stage(s)
		if report := verdictOn(t, s); report.Clean() != c.isSaved || (report.ByKind[Unsaved] == 0) != c.isSaved {
			t.Errorf("%s: %v", name, report.ByKind)
		}
	}
}
