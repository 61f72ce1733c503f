package manifest

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/presentation"
)

// cued lists some of eight slots, of which 3 and 4 are gaps. A break starts in slot 1, and returns early in slot 5.
// An advertisement lies within it.
func cued(form Form, from, to timeline.Slot) (Listing, cue.Break) {
	ch := news()
	at := func(ms time.Duration) time.Duration { return ch.Segment.Times(ch.First) + ms*time.Millisecond }
	whole := cue.Break{Event: 7, Start: at(2500), Opens: at(2500), Planned: 10 * time.Second, Out: "\xfc\x01", End: at(11000), Closes: at(11000), In: "\xfc\x02"}
	inner := cue.Break{Event: 8, Type: 0x30, Start: at(4000), Opens: at(4000), Out: "\xfc\x03", End: at(7000), Closes: at(7000)}
	l := history{ch: ch, gaps: []int{0, 0, 0, 0xff, 0xff, 0, 0, 0}}.listing(Live, ch.First+from, ch.First+to, false)
	for _, row := range l.Rows {
		var all []cue.Break
		for _, b := range []cue.Break{whole, inner} {
			if b.Closes >= ch.Segment.Times(row.To) {
				b.End, b.Closes, b.In = 0, 0, ""
			}
			if b.Touches(ch.Segment.Times(row.From), ch.Segment.Times(row.To)) {
				all = append(all, b)
			}
		}
		row.Tracks[ch.Lead()].Cues = cue.Pack(all)
	}
	if l.Form = form; form != Live {
		l.Rows = AppendFolded(nil, l.Rows...)
	}
	return l, whole
}

// tagsOf returns a playlist's tags for breaks, with a dot for each segment.
func tagsOf(playlist []byte) string {
	var tags []string
	names := regexp.MustCompile(`#EXT-X-|DATERANGE:ID="|-\d+",START-DATE="[^"]*"`)
	for line := range strings.Lines(string(playlist)) {
		if strings.HasPrefix(line, "#EXTINF") {
			tags = append(tags, ".")
		} else if strings.Contains(line, "-CUE-") || strings.Contains(line, "-DATERANGE") {
			tags = append(tags, names.ReplaceAllString(strings.TrimSpace(line), ""))
		}
	}
	return strings.Join(tags, " ")
}

func TestBreaksInPlaylists(t *testing.T) {
	const (
		out  = "7,PLANNED-DURATION=10.000,SCTE35-OUT=0xFC01 "
		rest = "CUE-OUT-CONT:ElapsedTime=5.500,Duration=10.000 . 7,DURATION=8.500,SCTE35-IN=0xFC02 CUE-IN . . ."
		all  = ". " + out + "CUE-OUT:10.000 . 8,SCTE35-OUT=0xFC03 CUE-OUT-CONT:ElapsedTime=1.500,Duration=10.000 . " +
			"8,DURATION=3.000 CUE-OUT-CONT:ElapsedTime=3.500,Duration=10.000 . " + rest
	)
	for _, form := range []Form{Live, Event, Recording} {
		for from, want := range map[timeline.Slot]string{0: all, 4: out + rest, 6: ". ."} {
			l, b := cued(form, from, 8)
			for track := range l.Channel.Tracks {
				playlist := Media(l, track, false)
				if parseMedia(t, playlist); tagsOf(playlist) != want {
					t.Errorf("form %d from slot %d:\n%s\nwant\n%s", form, from, tagsOf(playlist), want)
				}
				if from < 6 {
					expectAll(t, playlist, l.Channel.Epoch.Add(b.Start).UTC().Format(`START-DATE="2006-01-02T15:04:05.000Z"`))
				}
			}
		}
	}
}

func TestCueOutStatesTheLongestOfBreaksThatStartTogether(t *testing.T) {
	l, whole := cued(Live, 0, 3)
	whole.End, whole.Closes, whole.In = 0, 0, ""
	firstAd := whole
	firstAd.Event, firstAd.Type, firstAd.Planned = 8, 0x30, 4*time.Second
	whole.Type = 0x34
	var board cue.Board
	board.Learn(cue.Pack([]cue.Break{firstAd, whole}))
	at := l.Channel.Segment.Times
	for _, row := range l.Rows[1:] {
		row.Tracks[l.Channel.Lead()].Cues = board.Propose(at(row.From), at(row.To), cue.Neighbours{Before: outcome.Cues{}, Settled: at(row.From)})
	}
	playlist := string(Media(l, 0, false))
	if !strings.Contains(playlist, "CUE-OUT:10.000") || !strings.Contains(playlist, ",Duration=10.000") {
		t.Errorf("a break of 10 s has the tags %s", tagsOf([]byte(playlist)))
	}
}

func TestABreakOnlyAppendsToAnEvent(t *testing.T) {
	var before string
	for to := range timeline.Slot(8) {
		l, _ := cued(Event, 0, to+1)
		now := string(Media(l, 0, false))
		if !strings.HasPrefix(now, before) {
			t.Fatalf("slot %d rewrites\n%s\nas\n%s", to, before, now)
		}
		before = now
	}
}

func TestADeltaUpdateKeepsABreaksDateRanges(t *testing.T) {
	l, _ := cued(Live, 0, 8)
	for range 8 {
		last := l.Rows[len(l.Rows)-1]
		l.Rows = append(l.Rows, outcome.Row{From: last.To, To: last.To + 1, Tracks: last.Tracks})
	}
	if delta := Media(l, 0, true); strings.Count(string(delta), "DATERANGE") != 4 || strings.Contains(string(delta), "CUE-") {
		t.Errorf("%s", delta)
	}
}

func TestEachPeriodThatABreakTouchesHasItsEvent(t *testing.T) {
	for _, form := range []Form{Live, Event, Recording} {
		l, b := cued(form, 4, 8)
		out := fmt.Sprintf(`<Event id="%d" presentationTime="%d" duration="900000"><Signal xmlns="http://www.scte.org/schemas/35/2016"><Binary>/AE=<`, b.ID(), cue.Ticks(b.Start))
		in := fmt.Sprintf(`presentationTime="%d"><Signal xmlns="http://www.scte.org/schemas/35/2016"><Binary>/AI=<`, cue.Ticks(b.End))
		mpd := MPD(l)
		parseMPD(t, mpd)
		periods := strings.Split(string(mpd), "<Period ")[1:]
		for i, p := range periods {
			expectAll(t, []byte(p), out, fmt.Sprintf(`timescale="90000" presentationTimeOffset="%d"`, (l.from()+int64(i))*180000))
			if strings.Contains(p, in) != (i == 1) || len(periods) != 2 {
				t.Errorf("form %d, Period %d of %d:\n%s", form, i, len(periods), p)
			}
		}
	}
}

func TestASegmentHasTheBreaksOfAllItsParts(t *testing.T) {
	l, b := cued(Live, 0, 8)
	parts := *l.Channel
	parts.Parts = 8
	for i := range l.Rows {
		l.Rows[i].From, l.Rows[i].To = int64(i), int64(i+1)
	}
	if got := cue.Unpack(Join(&parts, l.Rows)[0].Cues()); len(got) != 2 || !slices.Contains(got, b) {
		t.Errorf("%+v; want %+v and one more", got, b)
	}
}

func TestAnOverlayHasItsDateRangesAndDoesNotLeaveTheProgramme(t *testing.T) {
	l, _ := cued(Live, 0, 8)
	for _, row := range l.Rows {
		breaks := cue.Unpack(row.Cues())
		for i := range breaks {
			breaks[i].Type = []uint8{0x38, 0x3a}[i]
		}
		row.Tracks[l.Channel.Lead()].Cues = cue.Pack(breaks)
	}
	if tags := tagsOf(Media(l, 0, false)); strings.Contains(tags, "CUE-") || !strings.Contains(tags, "SCTE35-OUT=0xFC01") {
		t.Error(tags)
	}
}

func TestTheMPDDeclaresTheEventsThatSegmentsMayCarry(t *testing.T) {
	const id3 = `<InbandEventStream schemeIdUri="https://aomedia.org/emsg/ID3"/>`
	for _, c := range []struct {
		external bool
		events   config.Events
		want     string
		streams  int // in each set
	}{
		{false, "", "", 0},
		{true, "", id3, 3},
		{true, "none", "", 0},
		{true, `urn:a<b="2"`, `<InbandEventStream schemeIdUri="urn:a&lt;b" value="&#34;2&#34;"/>`, 1},
	} {
		l, _ := cued(Live, 0, 2)
		l.Channel.External = c.external
		for i := range l.Channel.Tracks {
			l.Channel.Tracks[i].Events = c.events
		}
		mpd := string(MPD(l))
		if !strings.Contains(mpd, c.want) || strings.Count(mpd, "<InbandEventStream") != c.streams*strings.Count(mpd, "<AdaptationSet") {
			t.Errorf("with the events %q:\n%s", c.events, mpd)
		}
	}
}

func TestAMessageIsPassedOnAndMarksNoBreak(t *testing.T) {
	l, _ := cued(Live, 5, 8)
	at := l.Channel.Segment.Times
	message := cue.Break{Event: 9, Type: scte35.Message, Start: at(l.from() + 1), Opens: at(l.from() + 1), Out: "\xfc\x04"}
	over := message
	over.End, over.Closes = at(l.from()+2), at(l.from()+2)
	for i, all := range [][]cue.Break{nil, {message}, {over}} {
		l.Rows[i].Tracks[l.Channel.Lead()].Cues = cue.Pack(all)
	}
	if got := tagsOf(Media(l, 0, false)); got != ". 9,SCTE35-CMD=0xFC04 . ." {
		t.Errorf("the playlist has %s", got)
	}
	if mpd := string(MPD(l)); strings.Count(mpd, "<Event ") != 1 || !strings.Contains(mpd, "<Binary>/AQ=<") {
		t.Errorf("the MPD is\n%s", mpd)
	}
}

// decidedAs lists slots that were each decided with one break running (r), starting (s), ending (e) or not at all.
func decidedAs(decided string, version outcome.Version) Listing {
	ch := news()
	l := history{ch: ch, gaps: make([]int, len(decided))}.listing(Live, ch.First, ch.First+int64(len(decided)), false)
	record := (&presentation.Record{Version: version}).Encode()
	for i, row := range l.Rows {
		start, middle := ch.Segment.Times(ch.First), ch.Segment.Times(row.From)+time.Second
		lead := &row.Tracks[ch.Lead()]
		lead.Names = outcome.NamesOf(outcome.Digest{}, outcome.Of(record).Digest)
		l.Inits = l.Inits.With(row.RecordName(), record)
		lead.Cues = cue.Pack(map[byte][]cue.Break{
			'r': {{Start: start, Opens: start}}, 's': {{Start: start, Opens: middle}}, 'e': {{Start: start, Opens: start, End: middle, Closes: middle}},
		}[decided[i]])
	}
	return l
}

// placesOf returns just a playlist's CUE tags, with a dot for each segment.
func placesOf(l Listing) string {
	places := strings.NewReplacer("CUE-OUT-", "", "CUE-", "").Replace(tagsOf(Media(l, 0, false)))
	return regexp.MustCompile(`0(,\S*)? |:\S*`).ReplaceAllString(places, "")
}

func TestTagsPairUpThoughSlotsDisagree(t *testing.T) {
	for _, c := range []struct{ decided, want, earlier string }{
		{"--rre-", ". . OUT . CONT . IN . .", ". . CONT . CONT . IN . ."},
		{"-sr---", ". OUT . CONT . IN . . .", ". OUT . CONT . . . ."},
		{"-see--", ". OUT . IN . . . .", ". OUT . IN . IN . . ."},
		{"-ssre-", ". OUT . CONT . CONT . IN . .", ". OUT . OUT . CONT . IN . ."},
		{"-sere-", ". OUT . IN . OUT . IN . .", ". OUT . IN . CONT . IN . ."},
	} {
		for version, want := range map[outcome.Version]string{outcome.Recorded: c.want, outcome.Corrected: c.earlier} {
			if got := placesOf(decidedAs(c.decided, version)); got != want {
				t.Errorf("%s under version %d is %q; want %q", c.decided, version, got, want)
			}
		}
	}
}

const waysToDecide = 4 * 4 * 4 * 4 * 4

// wayToDecide returns one of the runs of five slots that decidedAs takes.
func wayToDecide(n int) (decided string) {
	for ; len(decided) < 5; n /= 4 {
		decided += string("-sre"[n%4])
	}
	return decided
}

func TestASegmentKeepsItsTagsAsTheWindowSlides(t *testing.T) {
	for way := range waysToDecide {
		decided := wayToDecide(way)
		l := decidedAs(decided, outcome.Recorded)
		for listed := strings.Split(placesOf(l), "."); len(l.Rows) > 1; {
			l.Before, l.Rows, listed = new(l.Rows[0].Cues()), l.Rows[1:], listed[1:]
			if got, want := placesOf(l), strings.TrimSpace(strings.Join(listed, ".")); got != want {
				t.Fatalf("in %s, segments were listed as %q, and are %q as the oldest", decided, want, got)
			}
		}
	}
}

func TestABreakIsMarkedOnceUnlessASlotEndsItAndALaterOneGoesOn(t *testing.T) {
	running, paired := regexp.MustCompile(`[sr]+`), regexp.MustCompile(`^(\.|OUT\.(CONT\.)*IN\.)*$`)
	for way := range waysToDecide {
		decided := "-" + wayToDecide(way) + "-"
		places := strings.ReplaceAll(placesOf(decidedAs(decided, outcome.Recorded)), " ", "")
		if pieces := len(running.FindAllString(decided, -1)); !paired.MatchString(places) || strings.Count(places, "OUT") != pieces {
			t.Fatalf("%s is marked as %s; want %d whole pieces", decided, places, pieces)
		}
	}
}
