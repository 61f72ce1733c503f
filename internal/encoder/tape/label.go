package tape

import (
	"fmt"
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
	Lacks            uint32 // a bit for each track of which the input had no stream
	// Left says that some of it is a gap, and that the encoder can make no more of it.
	Left bool
}

// None stands for a timestamp that a piece does not have.
const None timeline.PTS = -1

// A file holds only the feed's bytes, so that any player reads it. Its name has the label, the format's version and a checksum of the bytes,
// and sorts by time within an input. Files with other names, such as a later format's, are left alone.
const (
	nameFormat = "%s %s %s v1 %x %x %x %d %d %d %d %d %d %d %x %x %s"
	separator  = "," // in place of the spaces; no channel has one in its name
	timeFormat = "20060102T150405.000Z"

	leftEnding, waitingEnding = "gap.ts", "waiting.ts"
)

func (l *Label) name(sum uint64) string {
	ending := waitingEnding
	if l.Left {
		ending = leftEnding
	}
	name := fmt.Sprintf(nameFormat, l.Channel, l.Input, l.Began.UTC().Format(timeFormat), l.Fingerprint, l.Number, l.Stretch,
		l.Ended.Sub(l.Began).Milliseconds(), l.From, l.To, l.PerSegment, l.First, l.Last, l.Key, l.Lacks, sum, ending)
	return strings.ReplaceAll(name, " ", separator)
}

func parseName(name string) (l Label, sum uint64, ok bool) {
	var input, began, ending string
	var lasts int64
	_, err := fmt.Sscanf(strings.ReplaceAll(name, separator, " "), nameFormat, &l.Channel, &input, &began, &l.Fingerprint, &l.Number, &l.Stretch,
		&lasts, &l.From, &l.To, &l.PerSegment, &l.First, &l.Last, &l.Key, &l.Lacks, &sum, &ending)
	if input == anchor.Backup.String() {
		l.Input = anchor.Backup
	}
	l.Began, _ = time.Parse(timeFormat, began) // a wrong one gives another name
	l.Ended, l.Left = l.Began.Add(time.Duration(lasts)*time.Millisecond), ending == leftEnding
	return l, sum, err == nil && l.name(sum) == name && 0 <= l.From && l.From < l.To && l.To <= config.Forever
}
