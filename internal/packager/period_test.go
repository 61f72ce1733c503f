package packager

import (
	"testing"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/fields"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/protocol/wire"
)

// The records note a format, hide one output for two slots, and then change a bitrate.
func TestEveryBookmarkGivesAnOutputOnlyThePeriodsThatItNeeds(t *testing.T) {
	ch := newRig(nil).channelList[0]
	grid, _ := timeline.NewGrid(timeline.NewRatio(2, 1), timeline.NewRatio(25, 1), timeline.Ratio{}, 0)
	format, err := presentation.Format{}.Under(&config.Track{Kind: config.Video, Grid: grid, Width: 640, Height: 360}, config.Format{})
	if err != nil {
		t.Fatal(err)
	}
	blank := presentation.Record{Version: outcome.Newest}
	fed := blank
	fed.Add(format)
	hidden, faster := fed, fed
	hidden.Blackouts, faster.Bitrates = []config.Blackout{{Outputs: []string{"uk"}}}, []int64{5}
	const first = 100
	marks := []outcome.Bookmark{outcome.Outset(first)}
	for i, slot := range []struct {
		record   presentation.Record
		live, uk timeline.Slot
	}{{blank, 100, 100}, {fed, 100, 100}, {hidden, 100, 102}, {hidden, 100, 102}, {fed, 100, 104}, {fed, 100, 104}, {faster, 106, 106}} {
		n, coded := first+int64(i), slot.record.Encode()
		choice := outcome.Choice{Value: outcome.Value{Digest: outcome.Digest{1}, Size: 1}, Names: outcome.NamesOf(outcome.Digest{}, outcome.DigestOf(coded))}
		ch.hearInit(&wire.Init{Digest: outcome.DigestOf(coded), Bytes: coded})
		ch.rows.Set(n, n+1, []outcome.Choice{choice})
		var mark outcome.Bookmark
		for _, from := range marks {
			mark, _ = ch.markAt(from, n+1)
			for output, want := range map[string]timeline.Slot{"live": slot.live, "uk": slot.uk} {
				if got := max(mark.PeriodStart, presentation.LastEdge(mark.Blackouts, output)); got != want || mark.Below != n+1 {
					t.Errorf("from the bookmark at %d, slot %d of %s is in Period %d; want %d", from.Below, n, output, got, want)
				}
			}
		}
		var sent codec.Coder
		fields.Bookmark(&sent, &mark)
		marks = append(marks, outcome.Bookmark{})
		fields.Bookmark(codec.Reader(sent.Buf), &marks[len(marks)-1])
	}
}

func TestAPackagerThatARecoveryDidNotHearStartsTheSamePeriodAsTheOthers(t *testing.T) {
	const first, archivedBelow, edge = 100, 110, 120
	var starts []timeline.Slot
	for _, own := range []timeline.Slot{first + 1, archivedBelow + 5} { // how far it had worked its Period out
		ch := newRig(nil).channelList[0]
		for n := timeline.Slot(first); n < edge; n++ {
			ch.rows.Set(n, n+1, []outcome.Choice{{Value: outcome.Value{Digest: outcome.Digest{1}, Size: 1}}})
		}
		mark, _ := ch.markAt(outcome.Outset(first), own)
		ch.raiseLowWatermark(outcome.Bookmark{Below: archivedBelow, PeriodStart: archivedBelow})
		mark, _ = ch.markAt(mark, edge)
		starts = append(starts, mark.PeriodStart)
	}
	if starts[0] != archivedBelow || starts[1] != archivedBelow {
		t.Errorf("their Periods start at %v", starts)
	}
}
