package manifest

import (
	"cmp"
	"sort"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

const (
	// PartFolder is the folder, inside a track's, of its parts. It is laid out as the track's own is.
	PartFolder = "part/"
	// PartsMPD is the name of the MPD that lists a channel's parts as short segments.
	PartsMPD = "low-latency.mpd"

	// A playlist lists the parts of its last partTargets target durations, and has players stay
	// holdBackParts of them from its end. HLS advises both numbers.
	partTargets, holdBackParts = 3, 3
)

// Parts is the live window of a channel that has parts, as it was decided.
type Parts struct {
	Channel *config.Channel // its slots are parts
	Rows    []outcome.Row   // one for each part of the listed segments, and for the parts after them
}

func (p *Parts) to() timeline.Slot { return p.Rows[len(p.Rows)-1].To }

// room returns about how many bytes parts add to a playlist.
func (p *Parts) room() int64 {
	if p == nil {
		return 0
	}
	return 96 * (p.Channel.Slots(partTargets+1) + int64(len(p.Channel.Tracks)))
}

// of returns the rows of as many of segment n's parts as there are. An output's own window may begin before the first.
func (p *Parts) of(n int64) []outcome.Row {
	if p == nil || p.Channel.Slots(n) < p.Rows[0].From || p.Channel.Slots(n) > p.to() {
		return nil
	}
	rows := p.Rows[p.Channel.Slots(n)-p.Rows[0].From:]
	return rows[:min(p.Channel.Parts, int64(len(rows)))]
}

// mapOf returns the init segment that a row's segment is listed under, or none for a plain gap. With parts
// it is that of the first saved one, even if another makes the segment a gap, so that no saved part changes its init.
func (l *Listing) mapOf(track int, row outcome.Row) mapping {
	if expected := l.expectedInit(track, row); !expected.IsZero() {
		return mapping{outcome.InitFile(expected), l.key(track, row)}
	}
	rows := l.Parts.of(row.From)
	if len(rows) == 0 {
		rows = []outcome.Row{row}
	}
	for _, r := range rows {
		if _, init := initOf(l.Channel, track, r); init != "" {
			return mapping{init, l.key(track, row)}
		}
	}
	return l.withheldMap(track, row)
}

// expectedInit returns the init segment of a segment whose first part is listed as a gap, and otherwise the zero Digest.
//
// HLS puts the map before the first part, so it must be chosen before any later part is known. It is the one that the gap names,
// which stores take from the parts around it, or for want of that the one of the segment before.
func (l *Listing) expectedInit(track int, row outcome.Row) (init outcome.Digest) {
	if l.Parts == nil || !l.record(row).Corrected() {
		return init
	}
	opening := l.opening(row)
	gap := opening.Tracks[track]
	if !gap.IsLost() || gap.NamesInit() || gap.Marks.Has(outcome.Unfed|outcome.Text) || l.Channel.SlateIn(opening) ||
		l.Channel.Encrypts(track) && l.key(track, row) == nil {
		return init
	}
	if i := sort.Search(len(l.Rows), func(i int) bool { return l.Rows[i].From >= row.From }); i > 0 {
		init = l.Rows[i-1].Tracks[track].Init
	}
	return cmp.Or(gap.Names.GapInit(), init)
}

// playsUnder reports whether a part plays under an init segment that may be another encoder's. Parts carry their own
// parameter sets, so only another format prevents it.
func (f *formats) playsUnder(track int, own, other outcome.Digest) bool {
	a, b := f.named(track, own), f.named(track, other)
	return presentation.Barrier(a, b) == "" && a.Delay == b.Delay
}

// opening returns the row that settles a segment's date, which is listed with its first part.
func (l *Listing) opening(row outcome.Row) outcome.Row {
	if parts := l.Parts.of(row.From); len(parts) > 0 {
		return parts[0]
	}
	return row
}

// partControl continues EXT-X-SERVER-CONTROL.
func (t *text) partControl(p *Parts) *text {
	target := p.Channel.PartTarget().Milliseconds()
	t.raw("PART-HOLD-BACK=").decimal(holdBackParts*target, 1000, 1000)
	return t.raw("\n#EXT-X-PART-INF:PART-TARGET=").decimal(target, 1000, 1000)
}

// isFar reports whether a segment that ends before a part is too far from the playlist's end to have its parts listed.
func (p *Parts) isFar(end timeline.Slot, target int64) bool {
	return p.Channel.Segment.Times(p.to()-end) >= time.Duration(partTargets*target)*time.Second
}

// parts lists those of segment n, if it is near enough to the playlist's end. A break's date range comes with its part.
// If the segment is listed under an expected init segment, a part that cannot play under that is listed as a gap.
func (t *text) parts(f *formats, breaks *breakTags, track int, n, target int64, expected outcome.Digest) {
	p := f.Parts
	ch, rows := p.Channel, p.of(n)
	far := p.isFar(rows[len(rows)-1].To, target)
	g := &ch.Tracks[track].Grid
	for _, row := range rows {
		if breaks.ranges(ch, row, row.From, row.To); far {
			continue
		}
		folder, _ := initOf(ch, track, row)
		t.raw("#EXT-X-PART:DURATION=").decimal(g.Frames(row.From)*g.FrameTicks, g.Timescale, 1e6).raw(",").partURI(&ch.Tracks[track], row.From, folder)
		choice := row.Tracks[track]
		gone := choice.IsAbsent() || f.Takedowns.Touch(ch, row.From, row.To)
		if gone || choice.IsLost() && folder == "" || !expected.IsZero() && !f.playsUnder(track, choice.Init, expected) {
			t.raw(",GAP=YES\n")
		} else {
			t.raw(",INDEPENDENT=YES\n")
		}
	}
}

func (t *text) partURI(track *config.Track, n timeline.Slot, folder string) *text {
	return t.raw(`URI="` + PartFolder).raw(folder).number(track.Grid.Name(n)).raw(suffixOf(track)).carry().raw(`"`)
}

// outlook ends a live playlist with the part that comes next, and with where the other tracks are. A
// part is listed on all tracks at once, so they are all where this one is.
func (t *text) outlook(l *Listing, split *splitter, track int) {
	p := l.Parts
	ch, last := p.Channel, p.Rows[len(p.Rows)-1]
	if n := p.segmentWith(split, track, last.To); split.startsEarly(track, n) {
		t.raw(`#EXT-X-PRELOAD-HINT:TYPE=PART,URI="`).cutName(&ch.Tracks[track], split.partName(track, n, last.To)).raw("\"\n")
	} else if !last.Tracks[track].IsAbsent() { // a blackout is taken to go on
		t.raw("#EXT-X-PRELOAD-HINT:TYPE=PART,").partURI(&ch.Tracks[track], last.To, hiddenFolder(last.Tracks[track])).raw("\n")
	}
	for other, choice := range last.Tracks {
		if other != track && !choice.IsAbsent() && l.Lists(other) {
			n := p.segmentWith(split, other, last.From)
			t.raw(`#EXT-X-RENDITION-REPORT:URI="../`).name(ch.Tracks[other].Name).raw("/media.m3u8").carry().raw(`",LAST-MSN=`).number(n)
			t.raw(",LAST-PART=").number(last.From - p.firstPartOf(split, other, n)).raw("\n")
		}
	}
}
