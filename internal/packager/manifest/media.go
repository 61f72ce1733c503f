package manifest

import (
	"cmp"
	"sort"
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
	w := newMediaWriter(l, track, skip)
	w.b = make([]byte, 0, 320+96*(w.l.to()-w.listFrom)+l.Parts.room())
	w.head()
	w.segments(w.listFrom, w.l.to())
	w.end()
	return w.b
}

// mediaWriter writes one media playlist.
type mediaWriter struct {
	*text
	l        *Listing
	formats  *formats
	split    *splitter // nil unless the output splits
	track    int
	target   int64
	listFrom timeline.Slot // a delta update skips those before
	opening  timeline.Slot // the slot that EXT-X-START stands before, or -1

	init   mapping // in force
	breaks breakTags
}

func newMediaWriter(l Listing, track int, skip bool) *mediaWriter {
	w := &mediaWriter{text: new(text), l: &l, track: track, opening: -1}
	if l.Split && !l.iFrames {
		w.split = l.splitter()
	}
	// Players place a live playlist by its dates, so a new track's starts with its first slot. They take
	// the playlists of the other forms to start together.
	mayBeNew := l.Form == Live && !l.outlasts(track)
	for mayBeNew && len(l.Rows) > 1 && l.Rows[0].Tracks[track].IsAbsent() {
		l.Before, l.Rows = new(l.Rows[0].Cues()), l.Rows[1:]
	}
	if l.blackOut(); w.split != nil {
		l.Rows = w.split.withMisfitsLost(l.Rows)
	}
	w.formats, w.target, w.listFrom = l.formats(), l.target(), l.from()
	if g := &l.Channel.Tracks[track].Grid; skip && !l.finished() {
		// Slots below the one that holds this frame end more than skipTargets before the last.
		boundary := g.FirstFrame(l.to()) - 1 - skipTargets*w.target*g.Timescale/g.FrameTicks
		w.listFrom = max(w.listFrom, g.SlotOf(boundary))
	}
	if opening, steer := l.openingSlot(); steer {
		w.opening = opening
	}
	w.breaks = breakTags{text: w.text, Breaks: l.Breaks}
	if l.Before != nil {
		w.breaks.before, w.breaks.follows = cue.Unpack(*l.Before), true
	}
	return w
}

// head writes all that comes before the first listed segment. A delta update keeps the date ranges of those that it skips.
func (w *mediaWriter) head() {
	l := w.l
	w.init = l.initAt(w.track, w.listFrom)
	if w.split.isCut(w.track, w.listFrom) {
		own, _, _ := w.split.cutOpening(w.track, w.listFrom)
		w.init = cmp.Or(own, w.init)
	}
	w.mediaHeader(l, w.target, w.listFrom, w.init)
	for _, row := range l.Rows {
		if row.From >= w.listFrom {
			break
		}
		to := min(row.To, w.listFrom)
		for n := row.From; n < to && w.mayFlag(row); n++ {
			w.flag(n, row)
		}
		w.noSubtitlesRanges(l, w.track, row, row.From, to)
		w.breaks.skipped(l, row, w.listFrom)
	}
}

// rowsOf returns the listed rows that have any of the slots [from, to).
func (w *mediaWriter) rowsOf(from, to timeline.Slot) []outcome.Row {
	rows := w.l.Rows
	rows = rows[sort.Search(len(rows), func(i int) bool { return rows[i].To > from }):]
	return rows[:sort.Search(len(rows), func(i int) bool { return rows[i].From >= to })]
}

// segments lists those of the slots [from, to).
func (w *mediaWriter) segments(from, to timeline.Slot) {
	l, ch, track, split := w.l, w.l.Channel, w.track, w.split
	for _, row := range w.rowsOf(from, to) {
		flagged := w.mayFlag(row)
		folder, own := initOf(ch, track, row)
		for n := max(row.From, from); n < min(row.To, to); n++ {
			if w.opening >= 0 && n == max(w.opening, w.listFrom) {
				w.startAt(ch, w.opening-l.from())
			}
			if flagged && !ch.OfParts {
				w.flag(n, row)
			}
			w.begin(n, row)
			if flagged && ch.OfParts { // its first parts were listed before any was known to be lost
				w.flag(n, row)
			}
			w.noSubtitlesRanges(l, track, row, n, n+1)
			if split != nil {
				w.breaks.laterMarkers(split, track, n)
			} else {
				w.breaks.markers(l, row, n)
			}
			switch gone := l.Takedowns.Touch(ch, n, n+1); {
			case split.isCut(track, n), split.needsParameterSets(track, n):
				w.cutSegment(split, track, n)
			case ch.Tracks[track].Kind == config.Text:
				w.textSegment(&ch.Tracks[track], n, row.Tracks[track], gone)
			default:
				w.segment(&ch.Tracks[track].Grid, n, folder, own == "" || gone)
			}
		}
	}
}

// begin writes all of segment n that can be listed before it is whole.
func (w *mediaWriter) begin(n timeline.Slot, row outcome.Row) {
	l, track, split, g := w.l, w.track, w.split, &w.l.Channel.Tracks[w.track].Grid
	row.From = n
	var own mapping
	var starts time.Duration
	var delay int64
	if split.isCut(track, n) {
		own, starts, delay = split.cutOpening(track, n)
	} else {
		own, starts, delay = l.mapOf(track, row), g.FrameTime(g.FirstFrame(n)), w.formats.dateDelay(track, l.opening(row))
	}
	if own.file != "" && !own.equal(w.init) {
		w.init = own
		w.initMap(l, own)
	}
	w.segmentDate(l.Channel, g, starts, delay)
	if split != nil {
		w.breaks.cutRanges(split, n)
		w.breaks.openingMarkers(split, track, n)
	}
	switch {
	case l.Parts != nil && split.isCut(track, n):
		w.cutParts(split, &w.breaks, track, n, w.target)
	case len(l.Parts.of(n)) > 0:
		w.parts(w.formats, &w.breaks, track, n, w.target, l.expectedInit(track, row))
	case split == nil:
		w.breaks.ranges(l.Channel, row, n, n+1)
	}
}

// mayFlag reports whether a row has a gap for which the slate may stand in.
func (w *mediaWriter) mayFlag(row outcome.Row) bool {
	return (w.l.Channel.SlateIn(row) || w.split != nil) && row.HasGap() && !row.Has(outcome.Hidden)
}

// flag marks slot n of such a row if it shows the slate.
func (w *mediaWriter) flag(n timeline.Slot, row outcome.Row) {
	if w.l.Channel.SlateIn(row) || w.split.showsSlate(n) {
		w.slateRange(w.l.Channel, row, n)
	}
}

// end writes all that follows the last slot's segment.
func (w *mediaWriter) end() {
	l, track, split := w.l, w.track, w.split
	next := outcome.Row{From: l.to()}
	if l.finished() && split.startsEarly(track, next.From) || split.startsEarly(track, next.From+1) { // a last tail, or a splice among the newest parts
		w.begin(next.From, next)
		w.breaks.laterMarkers(split, track, next.From)
		w.cutSegment(split, track, next.From)
		next.From++
	}
	switch {
	case l.finished():
		w.raw("#EXT-X-ENDLIST\n")
	case l.Parts != nil:
		if len(l.Parts.of(next.From)) > 0 || split.startsEarly(track, next.From) {
			w.begin(next.From, next)
		}
		w.outlook(l, split, track)
	}
	w.breaks.announce(l)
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
	if l.iFrames {
		t.raw("#EXT-X-I-FRAMES-ONLY\n")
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
