package manifest

import (
	"bytes"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// SlateFolder is the folder, inside a track's, of its slate's init.mp4 and {tfdt}.m4s.
const SlateFolder = "slate/"

// SlateClass marks a slate: an HLS date range's class, and a DASH property's scheme.
const SlateClass = "urn:lockstep:slate:1"

// GapFolder is the folder, inside a track's, to which an MPD points for a gap. Its init segments are
// the slate's, and each {tfdt}.m4s is MissingContent.
const GapFolder = "gap/"

// MissingContent is a segment with no media in it: one styp box with the brand "miss". DASH players
// fetch whatever a timeline lists, and an error would hold them up.
const MissingContent = "\x00\x00\x00\x14stypmiss\x00\x00\x00\x00miss"

// gapScheme marks an AdaptationSet that holds only gaps. No player knows it, so most leave the set alone.
const gapScheme = "urn:lockstep:gap:1"

// Slate returns what stands in for those of a track's gaps that name no format. init is the track's first init segment, or nil
// if it has had none.
//
// A URL has one body, so a track that the first release may have served keeps the plain slate for life. That
// release alone kept an encoder's init segment as it came; the stand-in's are the same in every release.
func Slate(ch *config.Channel, track int, init []byte) slate.Track {
	t := &ch.Tracks[track]
	s := slate.Track{Grid: t.Grid, Width: t.Width, Height: t.Height, Plain: true}
	if ch.HasParts() || ch.OfParts { // its slates lie among media, and must decode under its init segment
		s.Plain = false
	}
	if !ch.External || s.Plain && init != nil && (!cmaf.IsRewritten(init) || bytes.Equal(init, s.Init())) {
		return s
	}
	s.Like, _ = cmaf.ParseInit(init)
	s.Plain = false
	return s
}

// slateModel returns the init segment that a gap's slate is like, or the zero Digest if it names none. The synthetic
// encoder has one format, and keeps the plain slate.
func slateModel(ch *config.Channel, gap outcome.Choice) outcome.Digest {
	if !ch.External {
		return outcome.Digest{}
	}
	return gap.Names.GapInit()
}

// SlateLike returns the slate for a gap that names an init segment. The slate's own is listed under that one's digest.
func SlateLike(ch *config.Channel, track int, init []byte) slate.Track {
	like, _ := cmaf.ParseInit(init) // stores name only those that parse
	return presentation.Slate(&ch.Tracks[track], like)
}

// SlateIn returns a track's slate in the numbered format that an older gap has, if it has one.
func SlateIn(ch *config.Channel, track int, format uint8) (slate.Track, bool) {
	t := &ch.Tracks[track]
	return slate.Track{Grid: t.Grid, Width: t.Width, Height: t.Height}.In(slate.Format(format))
}

// SlateNamed returns the slate in a numbered format whose init segment has a digest.
func SlateNamed(ch *config.Channel, track int, digest outcome.Digest) (slate.Track, bool) {
	for format := uint8(1); format != 0; format++ {
		if s, ok := SlateIn(ch, track, format); ok && outcome.DigestOf(s.Init()) == digest {
			return s, true
		}
	}
	return slate.Track{}, false
}

// standInFormat returns the format of a track's gap or slate in a row, or 0 if it is like the track's first media.
func standInFormat(ch *config.Channel, track int, row outcome.Row) uint8 {
	marks := row.Tracks[track].Marks
	return marks.If(ch.SlateIn(row) || marks.Has(outcome.Unfed)).Slate()
}

// SlateDelay returns by how many ticks a track's slate in a row is presented late, or 0 if it has none there.
func SlateDelay(ch *config.Channel, inits outcome.Inits, track int, row outcome.Row) int64 {
	choice := row.Tracks[track]
	if !choice.IsLost() || !ch.SlateIn(row) {
		return 0
	}
	if choice.NamesInit() { // it begins with media
		init, _ := cmaf.ParseInit(inits.Of(track, choice.Value))
		return init.Delay
	}
	if named := slateModel(ch, choice); !named.IsZero() {
		return SlateLike(ch, track, inits[outcome.InitName{Track: track, Digest: named}]).Delay()
	}
	if s, ok := SlateIn(ch, track, choice.Marks.Slate()); ok {
		return s.Delay()
	}
	return 0
}

// slateInitPath returns the init segment, within its track's folder, of a segment that has the slate. If that begins only
// at a later part, it is the init segment of the first.
func slateInitPath(ch *config.Channel, track int, row outcome.Row) string {
	if choice := row.Tracks[track]; choice.NamesInit() {
		return outcome.InitFile(choice.Init)
	}
	return SlateFolder + standInFile(ch, track, row)
}

// standInFile returns the name of the init segment of a track's gap or slate in a row.
func standInFile(ch *config.Channel, track int, row outcome.Row) string {
	if named := slateModel(ch, row.Tracks[track]); !named.IsZero() {
		return outcome.InitFile(named)
	}
	if s, ok := SlateIn(ch, track, standInFormat(ch, track, row)); ok {
		return outcome.InitFile(outcome.DigestOf(s.Init()))
	}
	return outcome.FirstInitFile
}
