package catalog

import (
	"math"
	"time"

	"lockstep/internal/base/span"
)

// Time is POSIX milliseconds. The catalog counts in time and not in slots, so that one number serves every channel.
type Time int64

// Never is later than any time.
const Never Time = math.MaxInt64

// At returns the Time of t, or 0 if that is before 1970.
func At(t time.Time) Time { return Time(max(t.UnixMilli(), 0)) }

// Add returns the time d later, within [0, Never].
func (t Time) Add(d time.Duration) Time {
	step := Time(d.Milliseconds())
	if step > Never-t {
		return Never
	}
	return max(t+step, 0)
}

// UTC is the inverse of At.
func (t Time) UTC() time.Time { return time.UnixMilli(int64(t)).UTC() }

// Set is a set of times.
type Set = span.Set[Time]

// Range returns the set [from, until).
func Range(from, until Time) Set { return span.Range(from, until) }

func complement(s Set) Set { return Range(0, Never).Minus(s) }
