package manifest

import (
	"bytes"

	"lockstep/internal/cluster/config"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
)

// SlateFolder is the folder, inside a track's, of its slate's init.mp4 and {tfdt}.m4s.
const SlateFolder = "slate/"

// slateClass marks a slate: an HLS date range's class, and a DASH property's scheme.
const slateClass = "urn:lockstep:slate:1"

// GapFolder is the folder, inside a track's, to which an MPD points for a gap. Its init.mp4 is
// the slate's, and each {tfdt}.m4s is MissingContent.
const GapFolder = "gap/"

// MissingContent is a segment with no media in it: one styp box with the brand "miss". DASH players
// fetch whatever a timeline lists, and an error would hold them up.
const MissingContent = "\x00\x00\x00\x14stypmiss\x00\x00\x00\x00miss"

// gapScheme marks an AdaptationSet that holds only gaps. No player knows it, so most leave the set alone.
const gapScheme = "urn:lockstep:gap:1"

// Slate returns what stands in for a track's gaps. init is the track's first init segment, or nil
// if it has had none.
//
// A URL has one body, so a track that the first release may have served keeps the plain slate for life. That
// release alone kept an encoder's init segment as it came; the stand-in's are the same in every release.
func Slate(ch *config.Channel, track int, init []byte) slate.Track {
	t := &ch.Tracks[track]
	s := slate.Track{Grid: t.Grid, Width: t.Width, Height: t.Height, Plain: true}
	if !ch.External || init != nil && (!cmaf.IsRewritten(init) || bytes.Equal(init, s.Init())) {
		return s
	}
	s.Like, _ = cmaf.ParseInit(init)
	s.Plain = false
	return s
}
