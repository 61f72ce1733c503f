package object

import (
	"fmt"
	"strconv"
	"strings"

	"lockstep/internal/media/timeline"
)

// MaxEndBytes is more than the note of a channel's end has.
const MaxEndBytes = 32

// EndNote returns what EndKey holds. It has no checksum of its own, and is believed only where a checked index ends at the same slot.
func EndNote(end timeline.Slot) []byte { return fmt.Appendln(nil, end) }

// ParseEndNote is the inverse of EndNote. ok is false for any other bytes.
func ParseEndNote(b []byte) (end timeline.Slot, ok bool) {
	end, err := strconv.ParseInt(strings.TrimSuffix(string(b), "\n"), 10, 64)
	return end, err == nil && end > 0 && string(EndNote(end)) == string(b)
}
