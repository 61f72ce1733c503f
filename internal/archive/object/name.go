package object

import (
	"fmt"
	"path"
	"strconv"
	"strings"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// MaxSlot is the highest slot that a name can hold.
const MaxSlot timeline.Slot = 99_999_999_999_999

// numbered spreads names over two levels of folders, so that no folder grows with a channel's age.
func numbered(dir string, n int64) string {
	digits := fourteenDigits(n)
	return dir + "/" + digits[:7] + "/" + digits[7:10] + "/" + digits
}

// fourteenDigits is the format %014d, which as a rule it makes in a fraction of the time. A listing checks thousands of names.
func fourteenDigits(n int64) string {
	if n < 0 || n > MaxSlot {
		return fmt.Sprintf("%014d", n)
	}
	return strconv.FormatInt(MaxSlot+1+n, 10)[1:]
}

// TrackDir names the folder of a track's objects and init segments.
func TrackDir(ch *config.Channel, track int) string {
	return ch.Name + "/tracks/" + ch.Tracks[track].Name
}

// InitKey names an init segment, which is stored as it is served. The zero digest stands for the
// track's first.
func InitKey(ch *config.Channel, track int, digest outcome.Digest) string {
	return TrackDir(ch, track) + "/" + outcome.InitFile(digest)
}

// InitChecksumKey names the checksum, in hex, of a track's first init segment.
func InitChecksumKey(ch *config.Channel, track int) string {
	return TrackDir(ch, track) + "/init.xxh128"
}

// TrackKey names a track's object for the slots [from, to).
func TrackKey(ch *config.Channel, track int, from, to timeline.Slot) string {
	return numbered(TrackDir(ch, track), from) + "_" + strconv.FormatInt(to-from, 10) + ".m4s"
}

// TrackSlots is the inverse of TrackKey. ok is false for anything else that lies in the folder.
func TrackSlots(ch *config.Channel, track int, key string) (from, to timeline.Slot, ok bool) {
	first, count, _ := strings.Cut(strings.TrimSuffix(path.Base(key), ".m4s"), "_")
	from, badFirst := strconv.ParseInt(first, 10, 48)
	slots, badCount := strconv.ParseInt(count, 10, 48)
	return from, from + slots, badFirst == nil && badCount == nil && from >= 0 && TrackKey(ch, track, from, from+slots) == key
}

// EndKey names the object that holds, in decimal, the slot at which a channel was decided to end.
func EndKey(ch *config.Channel) string { return ch.Name + "/end.txt" }

// LastPeriodKey names the object that says where the first Period of an ended channel's last MPD starts.
func LastPeriodKey(ch *config.Channel) string { return ch.Name + "/last-period.txt" }

// TracksFrom returns where a listing starts so that it holds a track's objects from a slot on.
func TracksFrom(ch *config.Channel, track int, from timeline.Slot) string {
	return numbered(TrackDir(ch, track), from)
}

// Series is a set of objects that are each named for a slot and sort newest first. S3 lists only
// upwards, so this makes "the newest" and "the last at or before this slot" one request each.
type Series struct{ Dir, suffix string }

// Indexes is a channel's indexes, each named for its first slot.
func Indexes(ch *config.Channel) Series { return Series{ch.Name + "/index", ".idx"} }

// Expiries is the marks with which releases up to 01d3ce3 said "retention has deleted the slots below this one".
func Expiries(ch *config.Channel) Series { return Series{ch.Name + "/expired", ".mark"} }

// Key names the object for a slot.
func (s Series) Key(slot timeline.Slot) string { return numbered(s.Dir, MaxSlot-slot) + s.suffix }

// After returns where a listing starts so that it holds the objects at or before slot.
func (s Series) After(slot timeline.Slot) string {
	if slot >= MaxSlot {
		return ""
	}
	return s.Key(slot + 1)
}

// Slot is the inverse of Key. ok is false for anything else that lies in the folder.
func (s Series) Slot(key string) (slot timeline.Slot, ok bool) {
	n, err := strconv.ParseInt(strings.TrimSuffix(path.Base(key), s.suffix), 10, 64)
	if err != nil || n < 0 || n > MaxSlot {
		return 0, false
	}
	return MaxSlot - n, s.Key(MaxSlot-n) == key
}

// SpanStart returns the first slot of the span that slot lies in. A span is so many segments, whether or
// not they have parts. Spans are anchored at the epoch, so a channel's first one is usually partial.
func SpanStart(ch *config.Channel, span int64, slot timeline.Slot) timeline.Slot {
	return max(slot-slot%ch.Slots(span), ch.First)
}

// SpanEnd returns the end of the count spans that begin with the one that slot lies in.
func SpanEnd(ch *config.Channel, span int64, slot timeline.Slot, count int64) timeline.Slot {
	return min(slot-slot%ch.Slots(span)+ch.Slots(count*span), ch.End)
}
