package object

import (
	"bytes"
	"fmt"

	"github.com/zeebo/xxh3"

	"lockstep/internal/outcome"
)

// MaxLastPeriodBytes is more than the note of a channel's last Period has.
const MaxLastPeriodBytes = 1 << 20

const lastPeriodLayout = "%d %d %x %q"

// LastPeriodNote returns what LastPeriodKey holds: the bookmark after the first slot of the last window, and a checksum.
// That Period may be older than anything that the archives keep.
func LastPeriodNote(mark outcome.Bookmark) []byte {
	line := fmt.Appendf(nil, lastPeriodLayout, mark.Below, mark.PeriodStart, mark.Setup, mark.Blackouts)
	return fmt.Appendf(line, " %016x\n", xxh3.Hash(line))
}

// ParseLastPeriodNote is the inverse of LastPeriodNote. ok is false for any other bytes.
func ParseLastPeriodNote(b []byte) (mark outcome.Bookmark, ok bool) {
	_, err := fmt.Sscanf(string(b), lastPeriodLayout, &mark.Below, &mark.PeriodStart, &mark.Setup, &mark.Blackouts)
	return mark, err == nil && mark.PeriodStart <= mark.Below && bytes.Equal(LastPeriodNote(mark), b)
}
