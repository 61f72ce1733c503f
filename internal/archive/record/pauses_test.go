package record

import (
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// pausedLive has one slot, which was made during a pause.
type pausedLive struct {
	Live
	named, known []byte // the presentation record that the slot names, and the one that the packager has
}

func (l pausedLive) Init(*config.Channel, outcome.InitName) []byte { return l.known }

func (l pausedLive) Rows(*config.Channel, timeline.Slot, timeline.Slot) ([]outcome.Row, bool) {
	media := outcome.Choice{Value: outcome.Of([]byte("media")), Marks: outcome.Paused}
	if l.named != nil {
		media.Names = outcome.NamesOf(outcome.Digest{}, outcome.Of(l.named).Digest)
	}
	return []outcome.Row{{To: 1, Tracks: []outcome.Choice{media}}}, true
}

func TestAnIndexHasTheMarkOfAPauseOnlyFromTheVersionThatKeepsIt(t *testing.T) {
	older, newer := (&presentation.Record{Version: outcome.Corrected}).Encode(), (&presentation.Record{Version: outcome.Recorded}).Encode()
	ch := &config.Channel{End: 1, Segment: timeline.NewRatio(2, 1), Tracks: []config.Track{{}}}
	for name, c := range map[string]struct {
		live            pausedLive
		settled, marked bool
	}{
		"no record":        {pausedLive{}, true, false},
		"an older record":  {pausedLive{named: older, known: older}, true, false},
		"a newer record":   {pausedLive{named: newer, known: newer}, true, true},
		"a record to come": {pausedLive{named: newer}, false, false},
	} {
		w := &Writer{Live: c.live}
		x, err := plan(ch, 1, 0, nil, w.rowsToIndex)
		if err != nil || (x != nil) != c.settled || c.settled && x.Rows[0].Paused() != c.marked {
			t.Errorf("with %s, the index is %+v, %v", name, x, err)
		}
	}
}
