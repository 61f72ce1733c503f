package object

import (
	"path"
	"strconv"
	"strings"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// LateFolder is a set of objects with one for each late copy. They are named by slot first, so one listing finds those of any
// span or takedown, on every track.
type LateFolder struct{ name, suffix string }

var (
	// LateCopies has the media.
	LateCopies = LateFolder{"late", ".mp4"}
	// LateIndex has an empty object for each late copy that has been archived, so that its loss shows.
	LateIndex = LateFolder{"late-index", ".mark"}
)

// Dir names a channel's folder.
func (f LateFolder) Dir(ch *config.Channel) string { return ch.Name + "/" + f.name }

// From returns where a listing starts so that it holds the objects from a slot on.
func (f LateFolder) From(ch *config.Channel, from timeline.Slot) string {
	return numbered(f.Dir(ch), from)
}

// Key names the object for a track's slot.
func (f LateFolder) Key(ch *config.Channel, track int, slot timeline.Slot) string {
	return f.From(ch, slot) + "_" + ch.Tracks[track].Name + f.suffix
}

// Slot is the inverse of Key. The track is -1 if the channel has none of that name, and ok is false for anything else in the folder.
func (f LateFolder) Slot(ch *config.Channel, key string) (track int, slot timeline.Slot, ok bool) {
	number, file, _ := strings.Cut(path.Base(key), "_")
	name, fits := strings.CutSuffix(file, f.suffix)
	slot, err := strconv.ParseInt(number, 10, 48)
	if err != nil || slot < 0 || slot > MaxSlot || !fits {
		return 0, 0, false
	}
	return ch.Track(name), slot, key == f.From(ch, slot)+"_"+file
}
