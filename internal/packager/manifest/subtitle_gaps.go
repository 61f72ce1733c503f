package manifest

import (
	"sort"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// An empty segment stands in for subtitles that did not come in time, as the slate does for pictures, and is flagged in the same ways.
// EXT-X-GAP would make players leave the variant, though its pictures are whole.

const noSubtitlesClass = "urn:lockstep:no-subtitles:1"

func (l *Listing) lacksSubtitles(track int, row outcome.Row) bool {
	choice := row.Tracks[track]
	return l.Channel.Tracks[track].Kind == config.Text && choice.IsGap() && !choice.Marks.Has(outcome.Absent|outcome.Hidden) && l.record(row).Corrected()
}

// noSubtitlesRanges flags a row's slots in [from, to), if they lack a track's subtitles.
func (t *text) noSubtitlesRanges(l *Listing, track int, row outcome.Row, from, to timeline.Slot) {
	if from >= to || !l.lacksSubtitles(track, row) {
		return
	}
	ch := l.Channel
	for n := from; n < to; n++ {
		t.raw(`#EXT-X-DATERANGE:ID="no-`).name(ch.Tracks[track].Name).raw("-").number(n).raw(`",CLASS="` + noSubtitlesClass + `",START-DATE="`).date(ch.Start(n))
		t.raw(`",DURATION=`).decimal(ch.Segment.Num, ch.Segment.Den, 1e6).raw("\n")
	}
}

// standIns flags each stretch of the Period in which something playable stands in for a track's media.
func (w periodWriter) standIns(track int, delay int64, lacks func(outcome.Row) bool) {
	var stretches [][2]timeline.Slot
	first := sort.Search(len(w.Rows), func(i int) bool { return w.Rows[i].To > w.listedFrom })
	for _, row := range w.Rows[first:] {
		from, to := max(row.From, w.listedFrom), min(row.To, w.listedTo)
		if from >= to {
			break
		}
		switch last := len(stretches) - 1; {
		case !lacks(row):
		case last >= 0 && stretches[last][1] == from:
			stretches[last][1] = to
		default:
			stretches = append(stretches, [2]timeline.Slot{from, to})
		}
	}
	if len(stretches) == 0 {
		return
	}
	g := &w.Channel.Tracks[track].Grid
	w.raw(`<FailoverContent valid="true">`)
	for _, s := range stretches {
		w.raw(`<FCS t="`).number(g.Name(s[0]) + delay).raw(`" d="`).number(g.Name(s[1]) - g.Name(s[0])).raw(`"/>`)
	}
	w.raw("</FailoverContent>\n")
}
