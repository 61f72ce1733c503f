package object

import (
	"path"
	"strconv"
	"strings"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Late copies are named by slot first, so one listing finds those of any span or takedown, on every track.

// LateDir names the folder of a channel's late copies.
func LateDir(ch *config.Channel) string { return ch.Name + "/late" }

// LateFrom returns where a listing starts so that it holds the late copies from a slot on.
func LateFrom(ch *config.Channel, from timeline.Slot) string { return numbered(LateDir(ch), from) }

// LateKey names the late copy of a track's slot.
func LateKey(ch *config.Channel, track int, slot timeline.Slot) string {
	return LateFrom(ch, slot) + "_" + ch.Tracks[track].Name + ".mp4"
}

// LateSlot is the inverse of LateKey. The track is -1 if the channel has none of that name, and ok is false for anything else in the folder.
func LateSlot(ch *config.Channel, key string) (track int, slot timeline.Slot, ok bool) {
	number, file, _ := strings.Cut(path.Base(key), "_")
	name, isCopy := strings.CutSuffix(file, ".mp4")
	slot, err := strconv.ParseInt(number, 10, 48)
	if err != nil || slot < 0 || slot > MaxSlot || !isCopy {
		return 0, 0, false
	}
	return ch.Track(name), slot, key == LateFrom(ch, slot)+"_"+file
}
