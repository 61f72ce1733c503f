package manifest

import (
	"encoding/base64"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
)

// cueScheme is that of a DASH event which holds an SCTE-35 section in base64.
const cueScheme = "urn:scte:scte35:2014:xml+bin"

// NeedsBefore reports whether the tags of a playlist's first segment depend on Before.
func (l *Listing) NeedsBefore() bool {
	return l.from() > l.Channel.First && l.record(l.Rows[0]).PairsTags()
}

// breakTags writes one playlist's ad breaks. docs/ad-breaks.md says where each tag falls.
type breakTags struct {
	*text
	config.Breaks
	started, ended []uint32 // the breaks whose date ranges are written, by ID

	cues   outcome.Cues // the last that were read
	breaks []cue.Break

	before  []cue.Break // those of the segment before the next that is marked
	follows bool        // they are known
}

func (w *breakTags) read(row outcome.Row) []cue.Break {
	if cues := row.Cues(); cues != w.cues {
		w.cues, w.breaks = cues, cue.Unpack(cues)
	}
	return w.breaks
}

// ranges writes the date ranges that the slots [from, to) of a row add: a break's start the first time that
// the playlist has it, and its end in its last slot.
func (w *breakTags) ranges(ch *config.Channel, row outcome.Row, from, to timeline.Slot) {
	for _, b := range w.read(row) {
		if from >= to || !b.Touches(ch.Segment.Times(from), ch.Segment.Times(to)) {
			continue
		}
		id := b.ID()
		if !slices.Contains(w.started, id) {
			w.started = append(w.started, id)
			w.startRange(ch, b)
			w.interstitial(ch, b, w.breaks)
		}
		if !b.IsMessage() && b.Closed() && b.Closes < ch.Segment.Times(to) && !slices.Contains(w.ended, id) {
			w.ended = append(w.ended, id)
			w.dateRange(ch, b).raw(",DURATION=").seconds(b.End-b.Start).section("SCTE35-IN", b.In).raw("\n")
			w.interstitialEnd(ch, b, w.breaks)
		}
	}
}

func (t *text) startRange(ch *config.Channel, b cue.Break) {
	if t.dateRange(ch, b); b.Planned > 0 {
		t.raw(",PLANNED-DURATION=").seconds(b.Planned)
	}
	attribute := "SCTE35-OUT"
	if b.IsMessage() {
		attribute = "SCTE35-CMD"
	}
	t.section(attribute, b.Out).raw("\n")
}

// skipped writes the date ranges of a row's slots below listFrom, which a delta update keeps.
func (w *breakTags) skipped(l *Listing, row outcome.Row, listFrom timeline.Slot) {
	w.ranges(l.Channel, row, row.From, min(row.To, listFrom))
	if row.From < listFrom {
		w.before, w.follows = w.breaks, true
	}
}

func (t *text) dateRange(ch *config.Channel, b cue.Break) *text {
	t.raw(`#EXT-X-DATERANGE:ID="`).number(int64(b.Event)).raw("-").number(int64(b.ID()))
	return t.raw(`",START-DATE="`).date(ch.Epoch.Add(b.Start)).raw(`"`)
}

func (t *text) seconds(d time.Duration) *text { return t.decimal(int64(d), int64(time.Second), 1000) }

func (t *text) section(attribute, section string) *text {
	if section != "" {
		t.b = fmt.Appendf(t.b, ",%s=0x%X", attribute, section)
	}
	return t
}

// markers writes the tags that ad inserters read by their place, ahead of segment n. These cannot nest, so
// they mark the time during which any break is running. They have no type either, so an inserter would replace
// the programme during an overlay, which therefore has none.
func (w *breakTags) markers(l *Listing, row outcome.Row, n timeline.Slot) {
	breaks, before, follows := w.read(row), w.before, w.follows
	if w.before, w.follows = breaks, true; len(breaks)+len(before) == 0 {
		return
	}
	from, to := l.Channel.Segment.Times(n), l.Channel.Segment.Times(n+1)
	if follows && l.record(row).PairsTags() {
		breaks = cue.Following(before, breaks, from, to)
	}
	var entered, through, opened *cue.Break // the first that runs into the segment, right through it, and on from inside it
	for i, b := range breaks {
		earlier, lasts := b.Opens < from, !b.Closed() || b.Closes >= to
		switch b := &breaks[i]; {
		case !b.Touches(from, to), !b.Interrupts():
		case earlier && lasts && through == nil:
			through = b
		case earlier && entered == nil:
			entered = b
		case !earlier && lasts && opened == nil:
			opened = b
		}
	}
	w.mark(from, entered, through, opened)
}

// mark writes them for a segment that starts at from, given the break that ends there, the one that goes on, and the one that starts.
func (w *breakTags) mark(from time.Duration, entered, through, opened *cue.Break) {
	if through != nil {
		if w.raw("#EXT-X-CUE-OUT-CONT:ElapsedTime=").seconds(from - through.Start); through.Planned > 0 {
			w.raw(",Duration=").seconds(through.Planned)
		}
		w.raw("\n")
		return
	}
	if entered != nil {
		w.raw("#EXT-X-CUE-IN\n")
	}
	if opened != nil {
		if w.raw("#EXT-X-CUE-OUT"); opened.Planned > 0 {
			w.raw(":").seconds(opened.Planned)
		}
		w.raw("\n")
	}
}

// eventStream writes the breaks that touch a Period. Times count from the epoch, so a break that runs through
// several Periods is the same Event in each.
func (t *text) eventStream(ch *config.Channel, p period, rows []outcome.Row) {
	var written []uint32
	event := func(id uint32, at, lasts time.Duration, section string) {
		if slices.Contains(written, id) {
			return
		}
		if written = append(written, id); len(written) == 1 {
			t.raw(`<EventStream schemeIdUri="` + cueScheme + `" timescale="`).number(timeline.PTSRate)
			starts, _ := p.times(ch, 0)
			t.raw(`" presentationTimeOffset="`).number(cue.Ticks(starts)).raw("\">\n")
		}
		if t.raw(`<Event id="`).number(int64(id)).raw(`" presentationTime="`).number(cue.Ticks(at)); lasts > 0 {
			t.raw(`" duration="`).number(cue.Ticks(lasts))
		}
		t.raw(`"><Signal xmlns="http://www.scte.org/schemas/35/2016"><Binary>`)
		t.raw(base64.StdEncoding.EncodeToString([]byte(section))).raw("</Binary></Signal></Event>\n")
	}
	if p.cuts != nil && p.cuts.running != nil { // inserters read only the first
		b := p.cuts.running
		event(b.ID(), b.Start, b.Planned, b.Out)
	}
	first, _ := slices.BinarySearchFunc(rows, p.listedFrom, func(row outcome.Row, n timeline.Slot) int { return int(row.To - 1 - n) })
	for _, row := range rows[first:] {
		if row.From >= p.listedTo {
			break
		}
		for _, b := range cue.Unpack(row.Cues()) {
			from, to := ch.Segment.Times(max(row.From, p.listedFrom)), ch.Segment.Times(min(row.To, p.listedTo))
			if !b.Touches(from, to) || !p.carries(b) {
				continue
			}
			if event(b.ID(), b.Start, b.Planned, b.Out); b.In != "" && b.Closes < to {
				event(b.ID()^1, b.End, 0, b.In)
			}
		}
	}
	if len(written) > 0 {
		t.raw("</EventStream>\n")
	}
}
