package manifest

import (
	"slices"

	"lockstep/internal/cmaf"
	"lockstep/internal/outcome"
)

// GapFolder is the folder, inside a track's, to which an MPD points for a gap. Its init.mp4 is
// SlateInit, and each {tfdt}.m4s is MissingContent.
const GapFolder = "gap/"

// MissingContent is a segment with no media in it: one styp box with the brand "miss". DASH players
// fetch whatever a timeline lists, and an error would hold them up.
const MissingContent = "\x00\x00\x00\x14stypmiss\x00\x00\x00\x00miss"

// gapScheme marks an AdaptationSet that holds only gaps. No player knows it, so all leave the set alone.
const gapScheme = "urn:lockstep:gap:1"

// descriptions is what an MPD says of each track's init segment, where it has media and where it has a gap.
type descriptions struct{ media, gap []cmaf.Init }

// describeAll describes gaps from the configuration alone: a track that has had nothing else may
// have no init segment yet, and a Period must not change when it gets one.
func describeAll(l *Listing) descriptions {
	d := descriptions{make([]cmaf.Init, len(l.Channel.Tracks)), make([]cmaf.Init, len(l.Channel.Tracks))}
	for i := range d.media {
		d.media[i] = l.describe(i)
		if slices.ContainsFunc(l.Rows, func(row outcome.Row) bool { return row.Tracks[i].IsGap() }) {
			d.gap[i], _ = cmaf.ParseInit(SlateInit(l.Channel, i)) // the stand-in's always parses
		}
	}
	return d
}
