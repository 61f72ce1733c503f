package object

import (
	"encoding/hex"
	"fmt"
	"math/bits"
	"path"
	"regexp"
	"strconv"
	"strings"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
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

// Key names the object for one of the copies of a track's slot.
func (f LateFolder) Key(ch *config.Channel, track int, slot timeline.Slot, origin LateOrigin) string {
	return f.From(ch, slot) + "_" + ch.Tracks[track].Name + origin.String() + f.suffix
}

// Slot is the inverse of Key. The track is -1 if the channel has none of that name, and ok is false for anything else in the folder.
func (f LateFolder) Slot(ch *config.Channel, key string) (track int, slot timeline.Slot, origin LateOrigin, ok bool) {
	number, file, _ := strings.Cut(path.Base(key), "_")
	name, fits := strings.CutSuffix(file, f.suffix)
	slot, err := strconv.ParseInt(number, 10, 48)
	if err != nil || slot < 0 || slot > MaxSlot || !fits {
		return 0, 0, origin, false
	}
	if ch.Track(name) < 0 {
		name, origin = cutLateOrigin(name)
	}
	return ch.Track(name), slot, origin, key == f.From(ch, slot)+"_"+name+origin.String()+f.suffix
}

// LateOrigin tells the late copies of one slot apart, and has all that ranks them, so that a listing is enough to choose.
// The zero LateOrigin is that of the one copy for which the stores of an earlier release voted.
type LateOrigin struct {
	Digest          [8]byte         // the start of the segment's
	Maker           outcome.SiteSet // these three are as in wire.LateCopy
	Flawed, Doubted bool
}

// String returns what follows the track's name, such as ".site1-0123456789abcdef-flawed". Sites count from 1, and 0 is unknown.
func (o LateOrigin) String() string {
	if o == (LateOrigin{}) {
		return ""
	}
	text := fmt.Sprintf(".site%d-%x", bits.Len(uint(o.Maker)), o.Digest)
	if o.Flawed {
		text += "-flawed"
	}
	if o.Doubted {
		text += "-doubted"
	}
	return text
}

var lateOriginText = regexp.MustCompile(`^(.+)\.site([0-3])-([0-9a-f]{16})(-flawed)?(-doubted)?$`)

func cutLateOrigin(name string) (track string, origin LateOrigin) {
	parts := lateOriginText.FindStringSubmatch(name)
	if parts == nil {
		return name, origin
	}
	_, _ = hex.Decode(origin.Digest[:], []byte(parts[3])) // the pattern has checked it
	origin.Maker, origin.Flawed, origin.Doubted = 1<<(parts[2][0]-'0')>>1, parts[4] != "", parts[5] != ""
	return parts[1], origin
}
