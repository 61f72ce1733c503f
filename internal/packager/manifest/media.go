package manifest

import (
	"cmp"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
)

// skipTargets is the least distance from a playlist's end, in target durations, that HLS lets a
// delta update skip.
const skipTargets = 6

// Media renders one track's HLS media playlist. With skip it is a delta update (_HLS_skip=YES).
// The media sequence is the slot number, so every slot is listed, gaps included, and one that
// does not have the track is listed as a gap.
//
// A change of init segment is a new EXT-X-MAP with no EXT-X-DISCONTINUITY. Timestamps run on, and the
// count of discontinuities would depend on slots that a pause has left undecided.
func Media(l Listing, track int, skip bool) []byte {
	// Players place a live playlist by its dates, so a new track's starts with its first slot. They take
	// the playlists of the other forms to start together.
	var split *splitter
	if l.Split && !l.iFrames {
		split = l.splitter()
	}
	mayBeNew := l.Form == Live && !l.outlasts(track)
	for mayBeNew && len(l.Rows) > 1 && l.Rows[0].Tracks[track].IsAbsent() {
		l.Before, l.Rows = new(l.Rows[0].Cues()), l.Rows[1:]
	}
	if l.blackOut(); split != nil {
		l.Rows = split.withMisfitsLost(l.Rows)
	}
	ch := l.Channel
	g := &ch.Tracks[track].Grid
	target := l.TargetDuration(ch)
	listFrom := l.from()
	if skip && !l.finished() {
		// Slots below the one that holds this frame end more than skipTargets before the last.
		boundary := g.FirstFrame(l.to()) - 1 - skipTargets*target*g.Timescale/g.FrameTicks
		listFrom = max(listFrom, g.SlotOf(boundary))
	}

	t := newText(320 + 96*(l.to()-listFrom) + l.Parts.room())
	formats, init := l.formats(), l.initAt(track, listFrom)
	if split.isCut(track, listFrom) {
		own, _, _ := split.cutOpening(track, listFrom)
		init = cmp.Or(own, init)
	}
	t.mediaHeader(&l, target, listFrom, init)
	breaks := breakTags{text: t, Breaks: l.Breaks}
	if l.Before != nil {
		breaks.before, breaks.follows = cue.Unpack(*l.Before), true
	}
	// begin writes all of segment n that can be listed before it is whole.
	begin := func(n timeline.Slot, row outcome.Row) {
		row.From = n
		var own mapping
		var starts time.Duration
		var delay int64
		if split.isCut(track, n) {
			own, starts, delay = split.cutOpening(track, n)
		} else {
			own, starts, delay = l.mapOf(track, row), g.FrameTime(g.FirstFrame(n)), formats.dateDelay(track, l.opening(row))
		}
		if own.file != "" && !own.equal(init) {
			init = own
			t.initMap(&l, init)
		}
		t.segmentDate(ch, g, starts, delay)
		if split != nil {
			breaks.cutRanges(split, n)
			breaks.openingMarkers(split, track, n)
		}
		switch {
		case l.Parts != nil && split.isCut(track, n):
			t.cutParts(split, &breaks, track, n, target)
		case len(l.Parts.of(n)) > 0:
			t.parts(formats, &breaks, track, n, target, l.expectedInit(track, row))
		case split == nil:
			breaks.ranges(ch, row, n, n+1)
		}
	}
	// flag marks slot n if it shows the slate for a gap.
	flag := func(n timeline.Slot, row outcome.Row) {
		if ch.SlateIn(row) || split.showsSlate(n) {
			t.slateRange(ch, row, n)
		}
	}
	opening, steer := l.openingSlot()
	for _, row := range l.Rows {
		from, flagged := max(row.From, listFrom), (ch.SlateIn(row) || split != nil) && row.HasGap() && !row.Has(outcome.Hidden)
		for n := row.From; flagged && n < min(row.To, listFrom); n++ {
			flag(n, row) // a delta update keeps date ranges
		}
		t.noSubtitlesRanges(&l, track, row, row.From, min(row.To, listFrom))
		breaks.skipped(&l, row, listFrom)
		folder, own := initOf(ch, track, row)
		for n := from; n < row.To; n++ {
			if steer && n == max(opening, listFrom) {
				t.startAt(ch, opening-l.from())
			}
			if flagged && !ch.OfParts {
				flag(n, row)
			}
			begin(n, row)
			if flagged && ch.OfParts { // its first parts were listed before any was known to be lost
				flag(n, row)
			}
			t.noSubtitlesRanges(&l, track, row, n, n+1)
			if split != nil {
				breaks.laterMarkers(split, track, n)
			} else {
				breaks.markers(&l, row, n)
			}
			switch gone := l.Takedowns.Touch(ch, n, n+1); {
			case split.isCut(track, n), split.needsParameterSets(track, n):
				t.cutSegment(split, track, n)
			case ch.Tracks[track].Kind == config.Text:
				t.textSegment(&ch.Tracks[track], n, row.Tracks[track], gone)
			default:
				t.segment(g, n, folder, own == "" || gone)
			}
		}
	}
	next := outcome.Row{From: l.to()}
	if l.finished() && split.startsEarly(track, next.From) || split.startsEarly(track, next.From+1) { // a last tail, or a splice among the newest parts
		begin(next.From, next)
		breaks.laterMarkers(split, track, next.From)
		t.cutSegment(split, track, next.From)
		next.From++
	}
	switch {
	case l.finished():
		t.raw("#EXT-X-ENDLIST\n")
	case l.Parts != nil:
		if len(l.Parts.of(next.From)) > 0 || split.startsEarly(track, next.From) {
			begin(next.From, next)
		}
		t.outlook(&l, split, track)
	}
	breaks.announce(&l)
	return t.b
}

func (t *text) mediaHeader(l *Listing, target int64, listFrom timeline.Slot, init mapping) {
	skipped := listFrom - l.from()
	version := int64(6)
	if skipped > 0 {
		version = 9
	}
	t.playlistHeader(l, version)
	t.raw("#EXT-X-TARGETDURATION:").number(target).raw("\n")
	if l.Form != Recording {
		t.raw("#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,CAN-SKIP-UNTIL=").number(skipTargets * target)
		if l.Parts != nil {
			t.raw(",").partControl(l.Parts)
		}
		t.raw("\n")
	}
	if t.sequence(l); skipped > 0 {
		t.raw("#EXT-X-SKIP:SKIPPED-SEGMENTS=").number(skipped).raw("\n")
	}
	// EXT-X-SKIP stands for the skipped segments' tags too, so a player takes their last map to be in force after it.
	if init.file != "" {
		t.initMap(l, init)
	}
}

// sequence writes a playlist's type and its first number.
func (t *text) sequence(l *Listing) *text {
	switch l.Form {
	case Live:
	case Event:
		t.raw("#EXT-X-PLAYLIST-TYPE:EVENT\n")
	case Recording:
		t.raw("#EXT-X-PLAYLIST-TYPE:VOD\n")
	}
	return t.raw("#EXT-X-MEDIA-SEQUENCE:").number(l.from()).raw("\n")
}

// initOf returns the folder of a track's segments in a row, and their init segment. A gap has none.
func initOf(ch *config.Channel, track int, row outcome.Row) (folder, init string) {
	switch choice := row.Tracks[track]; {
	case ch.Tracks[track].Kind == config.Text: // its map never changes
		return hiddenFolder(choice), ""
	case !choice.IsGap():
		return "", outcome.InitFile(choice.Init)
	case ch.SlateIn(row) && !choice.IsAbsent():
		return SlateFolder, slateInitPath(ch, track, row)
	}
	return "", ""
}

// initAt returns the init segment in force at slot n. A gap keeps the one before it. Gaps that open a
// live window take the one after them; in the other forms that would rewrite the playlist when it came.
// Gaps that were decided before the track's first media have none, since its first init segment may not exist. Nor have
// slots that lack the track, unless they are from before presentation records, and so are published with one.
func (l *Listing) initAt(track int, n timeline.Slot) (init mapping) {
	if l.Channel.Tracks[track].Codec == config.WebVTT {
		return mapping{} // it is listed as text files
	}
	for _, row := range l.Rows {
		if row.From > n && (init.file != "" || l.Form != Live) {
			break
		}
		init = cmp.Or(l.mapOf(track, row), init)
	}
	opening := l.Rows[0].Tracks[track]
	isOutside := opening.IsAbsent() && !l.Rows[0].Record().IsZero() && l.Channel.Tracks[track].Kind != config.Text
	if opening.Marks.Has(outcome.Unfed) || isOutside {
		return init
	}
	return cmp.Or(init, mapping{outcome.InitFile(opening.Names.GapInit()), l.key(track, l.Rows[0])})
}

// dateDelay is delay, but that a segment which has lost a later part keeps the date that was listed with its first.
func (f *formats) dateDelay(track int, row outcome.Row) int64 {
	if choice := row.Tracks[track]; choice.NamesInit() {
		return f.named(track, choice.Init).Delay
	}
	return f.delay(track, row)
}

func (t *text) segmentDate(ch *config.Channel, g *timeline.Grid, starts time.Duration, delay int64) {
	shown := starts + time.Duration(delay*int64(time.Second)/g.Timescale)
	t.raw("#EXT-X-PROGRAM-DATE-TIME:").date(ch.Epoch.Add(shown)).raw("\n")
}

func (t *text) segment(g *timeline.Grid, n timeline.Slot, folder string, gap bool) {
	t.segmentAs(g, n, folder, ".m4s", gap)
}

func (t *text) segmentAs(g *timeline.Grid, n timeline.Slot, folder, suffix string, gap bool) {
	first := g.FirstFrame(n)
	if gap {
		t.raw("#EXT-X-GAP\n")
	}
	t.raw("#EXTINF:").decimal((g.FirstFrame(n+1)-first)*g.FrameTicks, g.Timescale, 1e6).raw(",\n")
	t.raw(folder).number(g.DecodeTime(first)).raw(suffix).carry().raw("\n")
}

// slateRange flags slot n. HLS wants the same date ranges in every playlist, so the tag names the
// tracks that show the slate.
func (t *text) slateRange(ch *config.Channel, row outcome.Row, n timeline.Slot) {
	t.raw(`#EXT-X-DATERANGE:ID="slate-`).number(n).raw(`",CLASS="` + SlateClass + `",START-DATE="`).date(ch.Start(n))
	t.raw(`",DURATION=`).decimal(ch.Segment.Num, ch.Segment.Den, 1e6)
	separator := `,X-TRACKS="`
	for i, choice := range row.Tracks {
		if choice.IsLost() {
			t.raw(separator).name(ch.Tracks[i].Name)
			separator = ","
		}
	}
	t.raw("\"\n")
}
