package sim

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/presentation"
)

// checkNamed demands that a voter has the presentation record and the gap's init segment that it votes for, so that
// two sites have them, and that each is what it is named as.
func (s *storeNode) checkNamed(ch *channel, track int, n timeline.Slot, vote outcome.Decree) {
	cfg := s.loaded.Channel(ch.Name)
	if cfg == nil {
		return
	}
	if d := vote.Names.Record(); !d.IsZero() {
		s.mark("presentation record")
		coded := s.core.Init(cfg, track, d)
		record, err := presentation.Decode(coded)
		s.records[d] = record
		if err != nil || track != ch.Lead() || outcome.DigestOf(coded) != d {
			s.failf("vote without the record", "%s on %s %d/%d: %v", s.name, ch.Name, track, n, err)
		}
	}
	if d := vote.Names.GapInit(); !d.IsZero() {
		s.mark("gap that names an init segment")
		if !vote.IsGap() || outcome.DigestOf(s.core.Init(cfg, track, d)) != d {
			s.failf("vote without the gap's init segment", "%s on %s %d/%d", s.name, ch.Name, track, n)
		}
	}
}
