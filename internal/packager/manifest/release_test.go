package manifest

import (
	"bytes"
	"regexp"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

func nameRecord(inits outcome.Inits, row outcome.Row, record presentation.Record) {
	row.Tracks[0].Names = outcome.NamesOf(row.Tracks[0].Names.GapInit(), outcome.DigestOf(record.Encode()))
	inits[row.RecordName()] = record.Encode()
}

// inVersion gives a version to the records of a listing's rows from a slot on.
func inVersion(l Listing, v outcome.Version, from timeline.Slot) Listing {
	for _, row := range l.Rows {
		if record := *l.record(row); row.From >= from {
			record.Version = v
			nameRecord(l.Inits, row, record)
		}
	}
	return l
}

func TestAPeriodKeepsTheBandwidthThatAnEarlierReleaseStated(t *testing.T) {
	ch := news()
	ch.First, ch.External = today, true
	h := history{ch, make([]int, 8)}
	firstBandwidths := regexp.MustCompile(`(?s)<Period .*?bandwidth="(\d+)`)
	for _, form := range []Form{Live, Event, Recording} {
		l := inVersion(keyed(h.whole(form), "vendor", func(timeline.Slot) byte { return 1 }, config.Widevine), 0, today)
		l.Delay = time.Minute
		undelayed := l
		undelayed.Delay = 0
		if older := MPD(l); !bytes.Equal(older, MPD(undelayed)) || bytes.Contains(older, []byte(ClockQuery)) {
			t.Errorf("in form %d, the earlier release's slots have another clock:\n%s", form, older)
		}
		var stated []string
		for _, match := range firstBandwidths.FindAllSubmatch(MPD(inVersion(l, outcome.Corrected, today+4)), -1) {
			stated = append(stated, string(match[1]))
		}
		if !slices.Equal(stated, []string{"5400000", "5493000"}) {
			t.Errorf("in form %d, the Periods state %s", form, stated)
		}
	}
}

func TestAnEarlierReleasesEndAndBlackedOutSubtitlesStayAsPublished(t *testing.T) {
	for _, version := range []outcome.Version{0, outcome.Corrected} {
		l := history{news(), make([]int, 2)}.whole(Live)
		l.Ended = true
		for _, row := range l.Rows {
			nameRecord(l.Inits, row, presentation.Record{Version: version, Blackouts: []config.Blackout{{}}})
		}
		closed := regexp.MustCompile(`<Period [^>]*duration`).Match(MPD(l))
		l.Rows[0].Tracks[2] = outcome.Choice{Value: outcome.Value{Size: 1, Init: outcome.Digest{1}}, Marks: outcome.Text}
		named := !l.shown(l.Rows[0]).Tracks[2].Names.GapInit().IsZero()
		if closed != (version == 0) || named != (version == 0) {
			t.Errorf("in version %d, the last Period states its length: %v, and hidden subtitles name an init segment: %v", version, closed, named)
		}
	}
}
