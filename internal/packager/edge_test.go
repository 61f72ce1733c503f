package packager

import (
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/protocol/wire"
)

func TestAWindowIsListedOnlyWithTheCuesThatItsTagsFollowFrom(t *testing.T) {
	for version, waits := range map[outcome.Version]bool{outcome.Corrected: false, outcome.Recorded: true} {
		r, record := newRig(nil), (&presentation.Record{Version: version}).Encode()
		hear := func(from, to timeline.Slot, cues outcome.Cues) {
			row := gaps(from, to)
			row.Tracks[0] = outcome.Choice{Cues: cues, Names: outcome.NamesOf(outcome.Digest{}, outcome.DigestOf(record))}
			r.hear("a", append(r.body(&wire.Init{Digest: outcome.DigestOf(record), Bytes: record}), r.body(row)...))
		}
		if hear(110, 116, outcome.Cues{}); (len(r.view.Rows) == 0) != waits {
			t.Fatalf("under version %d, a window with nothing before it gives %+v", version, r.view)
		}
		running := cue.Pack([]cue.Break{{Start: 1, Opens: 1}})
		if hear(109, 110, running); len(r.view.Rows) != 6 || waits && *r.view.Before != running {
			t.Errorf("under version %d, the view is %+v", version, r.view)
		}
	}
}
