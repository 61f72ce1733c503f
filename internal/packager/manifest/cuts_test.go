package manifest

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/presentation"
	"lockstep/test/openbug"
)

// scheduled lists some slots of 2 s, at 50 and 25 frames a second, with what stores decide of some fired breaks. Times are in milliseconds.
func scheduled(form Form, slots int64, breaks config.Breaks, fired ...[3]time.Duration) Listing {
	ch := channel(timeline.NewRatio(2, 1), timeline.NewRatio(50, 1), timeline.Ratio{})
	l := history{ch, make([]int, slots)}.whole(form)
	l.Breaks = breaks
	var board cue.Board
	var last outcome.Cues
	for n, row := range l.Rows {
		from, to := ch.Segment.Times(row.From), ch.Segment.Times(row.To)
		for i, times := range fired { // its start, its end, and when it returns or is called off
			at := func(ms time.Duration) time.Time { return ch.Epoch.Add(ms * time.Millisecond) }
			c := config.Cue{Event: uint32(i + 1), Fired: at(0), Start: at(times[0]), End: at(times[1])}
			if times[2] > 0 && n > 0 {
				c.Recalled, c.Return = at(2000), at(times[2])
			}
			for _, s := range cue.Fired(ch, c) {
				board.Hear(s)
			}
		}
		fixed := cue.Neighbours{Before: last, Settled: from}
		last = board.WithNesting(board.Propose(from, to, fixed), fixed)
		board.Learn(last)
		row.Tracks[ch.Lead()].Cues = board.Announce(last, to)
	}
	return l
}

var periodStart = regexp.MustCompile(`<Period id="[^"]*" start="PT([^"]*)S"[^>]*>\n(<EventStream)?`)

func periodStarts(l Listing) string {
	var all []string
	for _, found := range periodStart.FindAllStringSubmatch(string(MPD(l)), -1) {
		all = append(all, found[1]+strings.Replace(found[2], "<EventStream", " break", 1))
	}
	return strings.Join(all, ", ")
}

var cueOrLength = regexp.MustCompile(`CUE-(?:OUT|IN)\b-?|EXTINF:[\d.]*[1-9.]`)

func lengthsAndTags(l Listing) string {
	all := strings.Join(cueOrLength.FindAllString(string(Media(l, 0, false)), -1), " ") + " "
	return strings.TrimSpace(strings.NewReplacer("CUE-OUT- ", "", "CUE-", "", "EXTINF:", "", ". ", " ").Replace(all))
}

// The break runs from 2.8 s to 7 s, and its end has keyframes.
func TestASpliceTakesEffectAtTheFirstKeyframesThatAllRenditionsHave(t *testing.T) {
	for name, c := range map[string]struct {
		fast, slow []int64 // the keyframes in slot 1
		late       int64   // frames of the slower, by which pictures are presented after their decode times
		gap        bool    // in slot 2
		dash, hls  string
	}{
		"at the splice":        {fast: []int64{40}, slow: []int64{20}, dash: "0, 2.8 break, 7", hls: "2 0.8 OUT 3.2 1 IN 3 2"},
		"a frame early":        {fast: []int64{39, 50}, slow: []int64{20, 25}, dash: "0, 2.8 break, 7", hls: "2 0.78 OUT 3.22 1 IN 3 2"},
		"none there":           {fast: []int64{10, 50}, slow: []int64{5, 25}, dash: "0, 3 break, 7", hls: "2 1 OUT 3 1 IN 3 2"},
		"in one rendition":     {fast: []int64{40, 50}, slow: []int64{25}, dash: "0, 3 break, 7", hls: "2 1 OUT 3 1 IN 3 2"},
		"none in the slot":     {fast: []int64{40}, dash: "0, 4 break, 7", hls: "2 2 OUT 2 1 IN 3 2"},
		"before a gap":         {fast: []int64{40}, slow: []int64{20}, gap: true, dash: "0, 2.8 break, 7", hls: "2 0.8 OUT 3.2 1 IN 3 2"},
		"presented a bit late": {fast: []int64{36}, slow: []int64{18}, late: 2, dash: "0, 2.8 break, 7", hls: "2 0.72 OUT 3.28 0.92 IN 3.08 2"},
	} {
		t.Run(name, func(t *testing.T) {
			l := scheduled(Recording, 6, config.Breaks{Split: true}, [3]time.Duration{2800, 7000})
			for track, positions := range [][]int64{c.fast, c.slow, nil} {
				g, frames := &l.Channel.Tracks[track].Grid, int64(2-track)
				init, _ := cmaf.Canonical(l.Inits[outcome.InitName{Track: track}], g.Timescale, c.late*frames*g.FrameTicks)
				l.Inits[outcome.InitName{Track: track, Digest: outcome.DigestOf(init)}] = init
				for _, row := range l.Rows {
					row.Tracks[track].Init = outcome.DigestOf(init)
				}
				if track < 2 {
					l.Rows[1].Tracks[track].Keyframes, l.Rows[3].Tracks[track].Keyframes = outcome.KeyframesAt(positions...), outcome.KeyframesAt((25-c.late)*frames)
				}
				if c.gap {
					l.Rows[2].Tracks[track].Value = outcome.Value{}
				}
			}
			l.Rows = AppendFolded(nil, l.Rows...)
			if dash, hls := periodStarts(l), lengthsAndTags(l); dash != c.dash || hls != c.hls {
				t.Errorf("the Periods start at %s, and the playlist has %s", dash, hls)
			}
		})
	}
}

func TestALivePlaylistListsABreakFromWhenItIsAgreedUntilItIsCalledOff(t *testing.T) {
	interstitial := regexp.MustCompile(`ID="ad-\d+",CLASS="com.apple.hls.interstitial",CUE="ONCE",START-DATE="1970-01-01T00:00:(.*)`)
	listed := func(l Listing) (all []string) {
		for _, found := range interstitial.FindAllStringSubmatch(string(Media(l, 0, false)), -1) {
			all = append(all, regexp.MustCompile(`ad-\d+`).ReplaceAllString(found[1], "ID"))
		}
		return all
	}
	const asks = `.000Z",PLANNED-DURATION=%d.000,X-ASSET-LIST="https://ads.example/?k=v&_HLS_interstitial_id=ID&channel=news&event=%d&duration=%[1]d.000"`
	first, second := "05"+fmt.Sprintf(asks, 30, 1), "40"+fmt.Sprintf(asks, 10, 2)
	returned := `05.000Z",DURATION=4.000,X-PLAYOUT-LIMIT=4.000`
	for slots, want := range map[int64][]string{1: {first, second}, 2: {first}, 3: {first}, 5: {first, returned}} {
		l := scheduled(Live, slots, config.Breaks{Interstitials: "https://ads.example/?k=v"}, [3]time.Duration{5000, 35000, 9000}, [3]time.Duration{40000, 50000, 2000})
		if got := listed(l); !slices.Equal(got, want) {
			t.Errorf("after %d slots it lists\n%q, want\n%q", slots, got, want)
		}
		if l.Breaks = (config.Breaks{}); strings.Contains(string(Media(l, 0, false)), "DATERANGE") != (slots > 2) {
			t.Errorf("after %d slots, another output has\n%s", slots, Media(l, 0, false))
		}
	}
}

func TestABreakInsideAnotherIsNoInterstitialAndNoPeriod(t *testing.T) {
	l, _ := cued(Event, 0, 8)
	l.Breaks = config.Breaks{Split: true, Interstitials: "https://ads.example/"}
	if playlist := string(Media(l, 0, false)); strings.Count(playlist, "X-ASSET-LIST") != 1 || strings.Count(playlist, "CUE-IN") != 1 {
		t.Errorf("the playlist is\n%s", playlist)
	}
	overlay := cue.Break{Type: 0x38, Start: time.Second, Opens: time.Second}
	l = scheduled(Recording, 3, l.Breaks)
	l.Rows[1].Tracks[2].Cues = cue.Pack([]cue.Break{overlay})
	if !scte35.IsOverlay(overlay.Type) || strings.Count(string(MPD(l)), "<Period") != 1 || strings.Contains(string(Media(l, 0, false)), "X-ASSET-LIST") {
		t.Errorf("an overlay interrupts the programme:\n%s%s", MPD(l), Media(l, 0, false))
	}
}

func FuzzParseCutName(f *testing.F) {
	for _, name := range []string{"12-34", "7/12", "12", "012", "4611686018427387904", "1-2-3"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, text string) {
		name, ok := ParseCutName([]byte(text))
		spelt := fmt.Sprint(name.From)
		if name.To > 0 {
			spelt += fmt.Sprint("-", name.To)
		}
		if name.HasLike {
			spelt = fmt.Sprint(name.Like, "/", spelt)
		}
		if ok && spelt != text {
			t.Errorf("%q is a second name of %q", text, spelt)
		}
	})
}

var periodsOwnFolder = regexp.MustCompile(`(?s)<Representation id="720p".*?media="[^/]*/([^$]*)\$Time.*?<S t="(\d+)"`)

// The break's first segment is blacked out and has lost its second part. Only the live window has the parts, so no name may depend on them.
func TestALiveMPDListsOnlyCutsThatCanBeMadeWithoutItsParts(t *testing.T) {
	whole := channel(timeline.NewRatio(2, 1), timeline.NewRatio(50, 1), timeline.Ratio{})
	ch, _ := whole.InParts(timeline.NewRatio(1, 2))
	parts := history{ch, make([]int, 12)}.whole(Live)
	for i, row := range parts.Rows {
		for track := range row.Tracks {
			digest := outcome.DigestOf(parts.Inits[outcome.InitName{Track: track}])
			parts.Inits[outcome.InitName{Track: track, Digest: digest}] = parts.Inits[outcome.InitName{Track: track}]
			if row.Tracks[track].Init = digest; i == 5 {
				row.Tracks[track].Value = outcome.Value{}
			}
		}
		if nameRecord(parts.Inits, row, presentation.Record{Blackouts: []config.Blackout{{}}}); i >= 4 {
			row.Tracks[ch.Lead()].Cues = cue.Pack([]cue.Break{{Start: 2 * time.Second, Opens: 2 * time.Second}})
		}
	}
	l := Listing{Channel: whole, Inits: parts.Inits, Rows: Join(ch, parts.Rows), Breaks: config.Breaks{Split: true}}
	live := l
	live.Parts = &Parts{ch, parts.Rows}
	cuts := 0
	for _, found := range periodsOwnFolder.FindAllStringSubmatch(string(MPD(live)), -1) {
		if text, isCut := strings.CutPrefix(found[1]+found[2], CutFolder); isCut {
			name, _ := ParseCutName([]byte(text))
			if _, listed := l.Cutting(0, name); !listed {
				t.Errorf("%s is listed, and would answer 404", text)
			}
			cuts++
		}
	}
	if cuts == 0 {
		t.Error("the break has no Period")
	}
}

// The splice is at 2.8 s, in the second part of its segment.
func TestASpliceInAnotherEncodersPartStartsItsPeriod(t *testing.T) {
	late := openbug.Expect(t, "splice-in-another-encoders-part", "under another init segment")
	whole := channel(timeline.NewRatio(2, 1), timeline.NewRatio(50, 1), timeline.Ratio{})
	ch, _ := whole.InParts(timeline.NewRatio(1, 2))
	const splice = 2800 * time.Millisecond
	startsWith := func(init outcome.Digest) string {
		parts := history{ch, make([]int, 8)}.whole(Live)
		for _, row := range parts.Rows[5:] {
			row.Tracks[ch.Lead()].Cues = cue.Pack([]cue.Break{{Start: splice, Opens: splice}})
		}
		for track := range 2 {
			g, spliced := &ch.Tracks[track].Grid, &parts.Rows[5].Tracks[track]
			spliced.Init, spliced.Keyframes = init, outcome.KeyframesAt(cue.FrameAt(g, splice)-g.FirstFrame(5))
		}
		return periodStarts(Listing{Channel: whole, Inits: parts.Inits, Rows: Join(ch, parts.Rows), Breaks: config.Breaks{Split: true}})
	}
	const want = "0, 2.8 break"
	if got := startsWith(outcome.Digest{}); got != want {
		t.Fatalf("Periods start at %s", got)
	}
	if got := startsWith(outcome.Digest{1}); got != want {
		late.Errorf("under another init segment, Periods start at %s", got)
	}
}

// The break runs from 2.8 s to 9 s, and the pictures' format changes at 4 s. So the slot from 4 s opens the segment that has the next one's number.
func TestASlotThatJoinsTheNextHasTheTagsOfItsOwnStart(t *testing.T) {
	listing := func(form Form, slots int64) Listing {
		l := scheduled(form, slots, config.Breaks{Split: true}, [3]time.Duration{2800, 9000})
		l.Rows[1].Tracks[0].Keyframes, l.Rows[1].Tracks[1].Keyframes = outcome.KeyframesAt(40), outcome.KeyframesAt(20)
		g := &l.Channel.Tracks[0].Grid
		init, _ := cmaf.Canonical(l.Inits[outcome.InitName{Track: 0}], g.Timescale, 2*g.FrameTicks)
		l.Inits[outcome.InitName{Track: 0, Digest: outcome.DigestOf(init)}] = init
		for _, row := range l.Rows[2:] {
			row.Tracks[0].Init = outcome.DigestOf(init)
		}
		return inVersion(l, outcome.Newest, 0)
	}
	if got := lengthsAndTags(inVersion(listing(Recording, 3), outcome.Recorded, 0)); got != "2 0.8 OUT 1.2 IN 2" {
		t.Errorf("a recording that 9b6c3242 published has changed to %s", got)
	}
	live := listing(Live, 4)
	if got := lengthsAndTags(live); got != "2 0.8 OUT 1.2 4" {
		t.Fatalf("live has %s", got)
	}
	if playlist := string(Media(live, 0, false)); !strings.Contains(playlist, "ElapsedTime=1.200,") {
		t.Errorf("the segment from 4 s counts from another moment:\n%s", playlist)
	}
	if got := lengthsAndTags(listing(Recording, 3)); got != "2 0.8 OUT 1.2 2" {
		t.Errorf("a recording that stops at 6 s ends the break: %s", got)
	}
}

// The break runs from 2.8 s to 5.2 s, and the pictures' format changes at 4 s. So it ends in the third part of a slot that joins the next.
func TestAnOpenSegmentKeepsItsTagIfABreakEndsInItsJoinedSlot(t *testing.T) {
	whole := channel(timeline.NewRatio(2, 1), timeline.NewRatio(50, 1), timeline.Ratio{})
	ch, _ := whole.InParts(timeline.NewRatio(1, 2))
	const opens, closes = 2800 * time.Millisecond, 5200 * time.Millisecond
	parts := history{ch, make([]int, 16)}.whole(Live)
	inVersion(parts, outcome.Newest, 0)
	for _, row := range parts.Rows[5:10] {
		row.Tracks[ch.Lead()].Cues = cue.Pack([]cue.Break{{Start: opens, Opens: opens}})
	}
	parts.Rows[10].Tracks[ch.Lead()].Cues = cue.Pack([]cue.Break{{Start: opens, Opens: opens, Closes: closes}})
	for track := range 2 {
		for n, splice := range map[timeline.Slot]time.Duration{5: opens, 10: closes} {
			g := &ch.Tracks[track].Grid
			parts.Rows[n].Tracks[track].Keyframes = outcome.KeyframesAt(cue.FrameAt(g, splice) - g.FirstFrame(n))
		}
	}
	g := &ch.Tracks[0].Grid
	init, _ := cmaf.Canonical(parts.Inits[outcome.InitName{Track: 0}], g.Timescale, 2*g.FrameTicks)
	parts.Inits[outcome.InitName{Track: 0, Digest: outcome.DigestOf(init)}] = init
	for _, row := range parts.Rows[8:] {
		row.Tracks[0].Init = outcome.DigestOf(init)
	}
	tagAfter := func(count int) string {
		listed := &Parts{ch, parts.Rows[:count]}
		l := Listing{Channel: whole, Inits: parts.Inits, Rows: Join(ch, listed.Rows), Breaks: config.Breaks{Split: true}, Parts: listed, Stored: listed}
		_, open, _ := strings.Cut(string(Media(l, 0, false)), "#EXTINF:1.2")
		return strings.Join(regexp.MustCompile(`CUE-.*`).FindAllString(open, -1), " ")
	}
	before, after := tagAfter(10), tagAfter(11)
	if before != "CUE-OUT-CONT:ElapsedTime=1.200" {
		t.Fatalf("the joined slot opens with %q", before)
	}
	if after != before {
		t.Errorf("the open segment had %s, and now has %s", before, after)
	}
	if whole := tagAfter(16); whole != before+" CUE-IN" {
		t.Errorf("the whole segment has %s", whole)
	}
}

func TestTheTargetDurationCoversTwoSlots(t *testing.T) {
	for segment, want := range map[timeline.Ratio][2]int{
		timeline.NewRatio(2, 1): {4, 4}, timeline.NewRatio(12, 5): {4, 5}, timeline.NewRatio(32, 25): {2, 3}, timeline.NewRatio(48, 25): {4, 4},
	} {
		l := history{channel(segment, timeline.NewRatio(50, 1), timeline.Ratio{}), make([]int, 3)}.whole(Recording)
		l.Split = true
		for i, version := range []outcome.Version{outcome.Recorded, outcome.Accounted} {
			if playlist := string(Media(inVersion(l, version, 0), 0, false)); !strings.Contains(playlist, fmt.Sprintf("TARGETDURATION:%d\n", want[i])) {
				t.Errorf("with segments of %v s in version %d, the target is not %d:\n%s", segment, version, want[i], playlist)
			}
		}
	}
}

// The second break starts inside the first, and outlasts it by three slots.
func TestABreakThatBeganInsideAnotherIsNeverAnInterstitial(t *testing.T) {
	l := scheduled(Live, 10, config.Breaks{Interstitials: "https://ads.example/list"}, [3]time.Duration{2800, 9000}, [3]time.Duration{6500, 15000})
	all := l.Rows
	for from := range all {
		l.Rows = all[from:]
		for line := range strings.Lines(string(Media(l, 0, false))) {
			if strings.Contains(line, "interstitial") && strings.Contains(line, "00:00:06.500Z") {
				t.Fatalf("the window from slot %d has %s", from, line)
			}
		}
	}
	if l.Rows = all; !strings.Contains(string(Media(l, 0, false)), "X-ASSET-LIST") {
		t.Error("the first break has no interstitial")
	}
}
