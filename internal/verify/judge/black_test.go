package judge

import "testing"

func TestBlackIsBadOnlyIfAHealthySiteHadTheProgramme(t *testing.T) {
	for name, c := range map[string]struct {
		third func(*scene)
		bad   int
	}{
		"is healthy":   {func(*scene) {}, 1},
		"is black too": {func(s *scene) { s.withhold(2); s.Source.Losses[2].Black = true }, 0},
		"lost frames":  {func(s *scene) { s.withhold(2) }, 0},
		"is down":      {func(s *scene) { s.outage(4000*ms, Store, "c", "") }, 0},
	} {
		s := healthy()
		s.withhold(0, 1)
		s.Source.Losses[0].Black, s.Source.Losses[1].Black, s.served(0).Shape.Black = true, true, true
		c.third(s)
		report := verdictOn(t, s)
		if report.BadSlots != c.bad || report.ByKind[Black] != c.bad || report.Seen.Black != 1 {
			t.Errorf("the third site %s: %v", name, report)
		}
	}
}
