package manifest

import (
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/presentation"
)

// A Period from before outcome.Corrected goes by its record's digest, so it cannot go on past that version's gate.
func TestOnlyTheGateOfVersionFourStartsAPeriod(t *testing.T) {
	for _, c := range []struct {
		before, after outcome.Version
		periods       int
	}{{0, outcome.Corrected, 2}, {outcome.Corrected, outcome.Newest, 1}} {
		ch := news()
		l := history{ch: ch, gaps: make([]int, 2)}.listing(Live, ch.First, ch.First+2, false)
		for i, version := range []outcome.Version{c.before, c.after} {
			record := (&presentation.Record{Version: version}).Encode()
			l.Rows[i].Tracks[ch.Lead()].Names = outcome.NamesOf(outcome.Digest{}, outcome.Of(record).Digest)
			l.Inits = l.Inits.With(l.Rows[i].RecordName(), record)
		}
		if got := len(periods(&l)); got != c.periods {
			t.Errorf("from version %d to %d there are %d Periods", c.before, c.after, got)
		}
	}
}
