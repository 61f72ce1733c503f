package manifest

import (
	"lockstep/internal/config"
	"lockstep/internal/picture"
	"lockstep/internal/timeline"
)

// SlateFolder is the folder, inside a track's, of its slate's init.mp4 and {tfdt}.m4s.
const SlateFolder = "slate/"

// slateClass marks a slate: an HLS date range's class, and a DASH property's scheme.
const slateClass = "urn:lockstep:slate:1"

// Slate returns the segment, grey or silent, that stands in for a gap in slot n of a track.
func Slate(ch *config.Channel, track int, n timeline.Slot) []byte { return picture.Slate(ch, track, n) }

// SlateInit returns the init segment of a track's slates. Manifests name it only for an external
// channel: any other channel's own init segment is the same.
func SlateInit(ch *config.Channel, track int) []byte { return picture.Init(ch, track) }
