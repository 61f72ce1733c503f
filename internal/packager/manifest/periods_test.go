package manifest

import (
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// The first slot is from before an upgrade, and has no record. The third's has gained the format that was published.
func TestOnlyARecordsKeysAndBlackoutsDivideARecording(t *testing.T) {
	for _, form := range []Form{Event, Recording} {
		l := history{news(), []int{0, 0, 0, 0, 0}}.whole(form)
		init := l.Inits[outcome.InitName{Digest: l.Rows[0].Tracks[0].Init}]
		published, err := presentation.NewFormat(l.Channel, 0, 1, presentation.Published, init)
		if err != nil {
			t.Fatal(err)
		}
		var empty, fed presentation.Record
		fed.Add(published)
		hidden := fed
		hidden.Blackouts = []config.Blackout{{From: 3, To: 4, Outputs: []string{"abroad"}}}
		for i, record := range []presentation.Record{empty, fed, hidden, fed} {
			row, coded := l.Rows[i+1], record.Encode()
			row.Tracks[0].Names = outcome.NamesOf(outcome.Digest{}, outcome.DigestOf(coded))
			l.Inits[row.RecordName()] = coded
		}
		ids := ""
		for _, p := range parseMPD(t, MPD(l)).Periods {
			ids += p.ID + " "
		}
		if ids != "0 3 4 " {
			t.Errorf("form %d has Periods %q", form, ids)
		}
	}
}

// The first segment has lost its last part, and the second its first.
func TestSlatesUnderDifferentInitSegmentsShareNoPeriod(t *testing.T) {
	ch := news()
	ch.Slate = true
	l := inVersion(history{ch, []int{7, 7, 7}}.whole(Event), outcome.Newest, 0)
	l.Rows[0].Tracks[0].Init = outcome.Digest{1}
	if all := periods(&l); len(all) != 2 || all[1].start != 1 {
		t.Errorf("there are %d Periods", len(all))
	}
}
