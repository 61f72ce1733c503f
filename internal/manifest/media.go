package manifest

import (
	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// skipTargets is the least distance from a playlist's end, in target durations, that HLS lets a
// delta update skip.
const skipTargets = 6

// Media renders one track's HLS media playlist. With skip it is a delta update (_HLS_skip=YES).
// The media sequence is the slot number, so every slot is listed, gaps included.
func Media(l Listing, track int, skip bool) []byte {
	ch := l.Channel
	g := &ch.Tracks[track].Grid
	target := ch.TargetDuration()
	listFrom := l.from()
	if skip && !l.finished() {
		// Slots below the one that holds this frame end more than skipTargets before the last.
		boundary := g.FirstFrame(l.to()) - 1 - skipTargets*target*g.Timescale/g.FrameTicks
		listFrom = max(listFrom, g.SlotOf(boundary))
	}

	t := newText(320 + 96*(l.to()-listFrom))
	t.mediaHeader(&l, target, listFrom)
	folder := ""
	opening, steer := l.openingSlot()
	for _, row := range l.Rows {
		lost := row.Tracks[track].IsGap()
		flagged := ch.Slate && row.HasGap()
		if row.To <= listFrom && !flagged {
			continue
		}
		for n := row.From; n < row.To; n++ {
			if steer && n == max(opening, listFrom) {
				t.startAt(ch, opening-l.from())
			}
			if flagged {
				t.slateRange(ch, row, n) // a delta update keeps date ranges
			}
			if n < listFrom {
				continue
			}
			previous := folder
			if folder = ""; lost && ch.Slate {
				folder = SlateFolder
			}
			// The stand-in's slate decodes with the stand-in's own init segment.
			if ch.External && (n == listFrom || folder != previous) {
				t.initMap(folder)
			}
			t.segment(ch, g, n, folder, lost && !ch.Slate)
		}
	}
	if l.finished() {
		t.raw("#EXT-X-ENDLIST\n")
	}
	return t.b
}

func (t *text) mediaHeader(l *Listing, target int64, listFrom timeline.Slot) {
	skipped := listFrom - l.from()
	version := int64(6)
	if skipped > 0 {
		version = 9
	}
	t.raw("#EXTM3U\n#EXT-X-VERSION:").number(version)
	t.raw("\n#EXT-X-TARGETDURATION:").number(target).raw("\n")
	if l.Form != Recording {
		t.raw("#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,CAN-SKIP-UNTIL=").number(skipTargets * target).raw("\n")
	}
	switch l.Form {
	case Live:
	case Event:
		t.raw("#EXT-X-PLAYLIST-TYPE:EVENT\n")
	case Recording:
		t.raw("#EXT-X-PLAYLIST-TYPE:VOD\n")
	}
	t.raw("#EXT-X-MEDIA-SEQUENCE:").number(l.from()).raw("\n")
	if !l.Channel.External {
		t.initMap("")
	}
	if skipped > 0 {
		t.raw("#EXT-X-SKIP:SKIPPED-SEGMENTS=").number(skipped).raw("\n")
	}
}

func (t *text) initMap(folder string) { t.raw(`#EXT-X-MAP:URI="`).raw(folder).raw("init.mp4\"\n") }

func (t *text) segment(ch *config.Channel, g *timeline.Grid, n timeline.Slot, folder string, gap bool) {
	first := g.FirstFrame(n)
	t.raw("#EXT-X-PROGRAM-DATE-TIME:").date(ch.Epoch.Add(g.FrameTime(first))).raw("\n")
	if gap {
		t.raw("#EXT-X-GAP\n")
	}
	t.raw("#EXTINF:").decimal((g.FirstFrame(n+1)-first)*g.FrameTicks, g.Timescale, 1e6).raw(",\n")
	t.raw(folder).number(g.DecodeTime(first)).raw(".m4s\n")
}

// slateRange flags slot n. HLS wants the same date ranges in every playlist, so the tag names the
// tracks that show the slate.
func (t *text) slateRange(ch *config.Channel, row outcome.Row, n timeline.Slot) {
	t.raw(`#EXT-X-DATERANGE:ID="slate-`).number(n).raw(`",CLASS="` + slateClass + `",START-DATE="`).date(ch.Start(n))
	t.raw(`",DURATION=`).decimal(ch.Segment.Num, ch.Segment.Den, 1e6)
	separator := `,X-TRACKS="`
	for i, choice := range row.Tracks {
		if choice.IsGap() {
			t.raw(separator).name(ch.Tracks[i].Name)
			separator = ","
		}
	}
	t.raw("\"\n")
}
