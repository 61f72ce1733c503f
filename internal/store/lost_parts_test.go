package store

import (
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Each letter is a part: c is tuned otherwise than a, b has another format, and a dot is lost. A segment has four.
func TestALostPartThatOpensASegmentNamesAnInitSegmentForTheRest(t *testing.T) {
	for parts, want := range map[string]rune{"..aa": 'a', ".bbb": 'b', "aaaa.bbb": 'b', "aa....bb": 'b', "aaaa.ccc": 'a', "aacc.ccc": 'c', "aaaa....bbbb": 'a', "aacc........": 'c'} {
		r := newSlateTrio(t, noSlate, func(ch *config.Channel) {
			inParts, _ := ch.InParts(timeline.NewRatio(1, 2))
			*ch = *inParts
		})
		initOf := func(tuning uint8, framesLate int64) []byte {
			g := &r.ch.Tracks[0].Grid
			init, err := cmaf.Canonical(picture.NewCoder(r.ch, 0, 0).With(picture.Setup{Tuning: tuning}).Init(), g.Timescale, framesLate*g.FrameTicks)
			r.check(err)
			return init
		}
		inits := map[rune][]byte{'a': initOf(0, 0), 'b': initOf(1, 2), 'c': initOf(1, 0)}
		for i, part := range parts {
			if n := r.ch.First + int64(i); part != '.' {
				r.feedUnder(inits[part], n, n+1)
			}
		}
		r.run(10 * time.Second)
		for i := 0; i < len(parts); i += 4 {
			if parts[i] != '.' {
				continue
			}
			if gap := r.gap(r.ch.First + int64(i)); gap.GapInit != outcome.DigestOf(inits[want]) || gap.Marks.Has(outcome.Unfed) {
				t.Errorf("part %d of %s does not name the init segment of %c: %+v", i, parts, want, gap)
			}
		}
	}
}
