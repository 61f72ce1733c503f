package manifest

import (
	"cmp"
	"image"
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// A slot whose presentation record says so has a thumbnail: its first picture, as the output shows it. Each is a tile by itself,
// since a Period may start at any slot.

// ThumbnailFolder is the folder, inside a video track's, of its thumbnails' media.m3u8 and {slot}.jpg.
const ThumbnailFolder, ThumbnailSuffix = "thumbnail/", ".jpg"

const (
	thumbnailHeight = 180
	thumbnailBytes  = 24_000 // is more than all but pure noise needs
)

// ThumbnailSize returns that of a track's thumbnails.
func ThumbnailSize(t *config.Track) image.Point {
	shape := cmp.Or(t.Format.Aspect, config.Aspect{Width: int64(t.Width), Height: int64(t.Height)})
	return image.Pt(int(min(max((thumbnailHeight*shape.Width+shape.Height/2)/shape.Height, 1), 4*thumbnailHeight)), thumbnailHeight)
}

func thumbnailRate(ch *config.Channel) int64 {
	return 8 * thumbnailBytes * int64(time.Second) / int64(ch.Duration())
}

func (l *Listing) hasThumbnail(track int, shown outcome.Row) bool {
	return l.record(shown).Thumbnails && !shown.Tracks[track].IsAbsent() && l.Output != AsRecorded
}

// Thumbnail returns what a track's thumbnail is made from, in a listing of the first slot that was decided for its segment.
func (l Listing) Thumbnail(track int) (_ outcome.Choice, offered bool) {
	shown := l.shown(l.Rows[0])
	return shown.Tracks[track], l.hasThumbnail(track, shown)
}

// smallest returns the video track that is cheapest to decode.
func (l *Listing) smallest(video []int) int {
	return slices.MinFunc(video, func(a, b int) int { return l.Channel.Tracks[a].Height - l.Channel.Tracks[b].Height })
}

func (t *text) thumbnailResolution(track *config.Track) *text {
	size := ThumbnailSize(track)
	return t.raw("RESOLUTION=").number(int64(size.X)).raw("x").number(int64(size.Y))
}

// imageStream names the thumbnails' playlist. Players would list them once for each pathway, so it is where the manifest came from.
func (m *master) imageStream() {
	if len(m.video) == 0 {
		return
	}
	track, rows := m.smallest(m.video), m.Rows
	if m.Form == Live {
		rows = rows[len(rows)-1:]
	}
	if slices.ContainsFunc(rows, func(row outcome.Row) bool { return m.hasThumbnail(track, row) }) {
		m.raw("#EXT-X-IMAGE-STREAM-INF:BANDWIDTH=").number(thumbnailRate(m.Channel)).raw(",").thumbnailResolution(&m.Channel.Tracks[track])
		m.raw(`,CODECS="jpeg",URI="`).name(m.Channel.Tracks[track].Name).raw("/" + ThumbnailFolder + "media.m3u8").carryAfter(m.Query).raw("\"\n")
	}
}

// Thumbnails renders that playlist. A slot with no thumbnail is a gap.
//
// Shaka reads it first, and takes its distance from live from it, so it has the other playlists' hold-back. It offers no
// blocking reload, which would hold up their parts.
func Thumbnails(l Listing, track int) []byte {
	l.blackOut()
	ch := l.Channel
	t := newText(320 + 160*(l.to()-l.from()))
	t.playlistHeader(&l, 7)
	t.raw("#EXT-X-TARGETDURATION:").number(l.target()).raw("\n")
	if l.Parts != nil {
		t.raw("#EXT-X-SERVER-CONTROL:").partControl(l.Parts).raw("\n")
	}
	t.sequence(&l).raw("#EXT-X-IMAGES-ONLY\n")
	for _, row := range l.Rows {
		offered := l.hasThumbnail(track, row)
		for n := row.From; n < row.To; n++ {
			t.raw("#EXT-X-PROGRAM-DATE-TIME:").date(ch.Start(n)).raw("\n")
			if !offered || l.Takedowns.Touch(ch, n, n+1) {
				t.raw("#EXT-X-GAP\n")
			}
			t.raw("#EXTINF:").decimal(ch.Segment.Num, ch.Segment.Den, 1e6).raw(",\n#EXT-X-TILES:").thumbnailResolution(&ch.Tracks[track])
			t.raw(",LAYOUT=1x1,DURATION=").decimal(ch.Segment.Num, ch.Segment.Den, 1e6).raw("\n").number(n).raw(ThumbnailSuffix).carry().raw("\n")
		}
	}
	if l.finished() {
		t.raw("#EXT-X-ENDLIST\n")
	}
	return t.b
}

// imageSet writes a Period's thumbnails, by number, as DASH-IF asks. An MPD of parts has none.
func (w periodWriter) imageSet() {
	const id = 2000 // above those of subtitles
	ch := w.Channel
	if !w.record(w.row).Thumbnails || ch.HasParts() {
		return
	}
	video := slices.DeleteFunc(w.tracksOf(config.Video), func(track int) bool { return !w.hasThumbnail(track, w.row) })
	if len(video) == 0 {
		return
	}
	track := &ch.Tracks[w.smallest(video)]
	size, length := ThumbnailSize(track), ch.Segment
	w.raw(`<AdaptationSet id="`).number(id).raw(`" contentType="image" mimeType="image/jpeg">` + "\n")
	w.raw(`<SegmentTemplate timescale="`).number(length.Den).raw(`" duration="`).number(length.Num).raw(`" startNumber="`).number(w.start)
	w.raw(`" media="`).name(track.Name).raw("/" + ThumbnailFolder + "$Number$" + ThumbnailSuffix + "\"/>\n")
	w.raw(`<Representation id="thumbnails.jpg" bandwidth="`).number(thumbnailRate(ch)).raw(`" width="`).number(int64(size.X)).raw(`" height="`).number(int64(size.Y)).raw("\">\n")
	w.descriptor("EssentialProperty", "http://dashif.org/guidelines/thumbnail_tile", "1x1")
	w.raw("</Representation>\n</AdaptationSet>\n")
}
