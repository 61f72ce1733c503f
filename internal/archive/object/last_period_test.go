package object

import (
	"testing"

	"lockstep/internal/outcome"
)

func FuzzParseLastPeriodNote(f *testing.F) {
	f.Add(int64(900), int64(40), uint64(1<<63), "")
	f.Add(int64(7), int64(7), uint64(0), "\x02\x00\xff \"uk\"\n")
	f.Fuzz(func(t *testing.T, below, start int64, setup uint64, edges string) {
		mark := outcome.Bookmark{Below: max(below, start), PeriodStart: start, Setup: setup, Blackouts: outcome.BlackoutEdges(edges)}
		note := LastPeriodNote(mark)
		if got, ok := ParseLastPeriodNote(note); !ok || got != mark {
			t.Errorf("%q is read as %+v", note, got)
		}
		note[setup%uint64(len(note))] ^= 1
		for _, damaged := range [][]byte{note, []byte(edges)} {
			if _, ok := ParseLastPeriodNote(damaged); ok {
				t.Errorf("%q is believed", damaged)
			}
		}
	})
}
