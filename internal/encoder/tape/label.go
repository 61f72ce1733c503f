package tape

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// Label is all that is known of a piece besides its bytes.
type Label struct {
	Channel     string
	Fingerprint uint64
	Input       anchor.Input
	// Number rises by one from a piece to the next, if no byte lies between them.
	Number int64
	// Stretch is shared by the pieces between two jumps of the timestamps.
	Stretch int64
	// Began and Ended are when its first and last bytes came, to a millisecond.
	Began, Ended time.Time
	// From and To bound its slots: by its anchor if it had one, and otherwise by when it came.
	From, To   timeline.Slot
	PerSegment timeline.Slot // slots, since a takedown counts in segments
	// First and Last are the decode times of its pictures, and Key that of its first keyframe. Each is None if it has none.
	First, Last, Key timeline.PTS
	Shown            timeline.PTS // the presentation time of its first picture, or 0
	Lacks            uint32       // a bit for each track of which the input had no stream
	// Anchor is the one that places its last picture, or is zero. Its Until is not kept.
	Anchor anchor.Anchor
	// Moved is how much later than it came it airs, in whole milliseconds, if that may take it across the edge of a blackout.
	Moved time.Duration
	// EndsPush says that its sender had gone after its last byte.
	EndsPush bool
	// Left says that some of it is a gap, and that the encoder can make no more of it.
	Left bool
}

// None stands for a timestamp that a piece does not have.
const None timeline.PTS = -1

// A file holds only the feed's bytes, so that any player reads it. Its name has the label, the format's version and a checksum of the bytes,
// and sorts by time within an input. Files with other names, such as a later format's, are left alone.
const (
	nameFormat = "%s %s %s v1 %x %s %x %s"
	separator  = "," // in place of the spaces; no channel has one in its name
	timeFormat = "20060102T150405.000Z"
	// The other numbers are joined so, which keeps the longest name within 255 bytes.
	numberBase, numberSeparator = 36, "_"

	leftEnding, waitingEnding = "gap.ts", "waiting.ts"
)

func (l *Label) name(sum uint64) string {
	ending, endsPush := waitingEnding, int64(0)
	if l.Left {
		ending = leftEnding
	}
	if l.EndsPush {
		endsPush = 1
	}
	var numbers []string
	for _, n := range []int64{
		l.Number, l.Stretch, l.Ended.Sub(l.Began).Milliseconds(), l.From, l.To - l.From, l.PerSegment, int64(l.First), int64(l.Last), int64(l.Key),
		int64(l.Shown), int64(l.Lacks), l.Anchor.From, int64(l.Anchor.Offset), int64(l.Anchor.Series), l.Moved.Milliseconds(), endsPush,
	} {
		numbers = append(numbers, strconv.FormatInt(n, numberBase))
	}
	name := fmt.Sprintf(nameFormat, l.Channel, l.Input, l.Began.UTC().Format(timeFormat), l.Fingerprint, strings.Join(numbers, numberSeparator), sum, ending)
	return strings.ReplaceAll(name, " ", separator)
}

// parseName takes only what name gives, so a field that is wrong needs no check of its own.
func parseName(name string) (l Label, sum uint64, ok bool) {
	var input, began, numbers, ending string
	_, err := fmt.Sscanf(strings.ReplaceAll(name, separator, " "), nameFormat, &l.Channel, &input, &began, &l.Fingerprint, &numbers, &sum, &ending)
	next := func() int64 {
		var digits string
		digits, numbers, _ = strings.Cut(numbers, numberSeparator)
		n, _ := strconv.ParseInt(digits, numberBase, 64)
		return n
	}
	if input == anchor.Backup.String() {
		l.Input = anchor.Backup
	}
	l.Began, _ = time.Parse(timeFormat, began)
	l.Number, l.Stretch, l.Ended, l.From = next(), next(), l.Began.Add(time.Duration(next())*time.Millisecond), next()
	l.To, l.PerSegment = l.From+next(), next()
	l.First, l.Last, l.Key = timeline.PTS(next()), timeline.PTS(next()), timeline.PTS(next())
	l.Shown, l.Lacks = timeline.PTS(next()), uint32(next())
	l.Anchor = anchor.Anchor{From: next(), Offset: timeline.PTS(next()), Series: uint64(next())}
	l.Moved = time.Duration(next()) * time.Millisecond
	l.EndsPush, l.Left = next() == 1, ending == leftEnding
	return l, sum, err == nil && l.name(sum) == name && 0 <= l.From && l.From < l.To && l.To <= config.Forever
}
