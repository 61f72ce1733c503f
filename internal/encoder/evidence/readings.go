package evidence

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lockstep/internal/outcome"
)

// Readings are the recent ones of a stream, each with its time. They may come from two ffmpegs, and so out of order.
type Readings struct{ all []timedReading }

type timedReading struct {
	Reading
	from, to time.Duration
}

// Add takes the reading of the times [from, to).
func (rs *Readings) Add(from, to time.Duration, r Reading) {
	rs.all = append(rs.all, timedReading{r, from, to})
}

// Forget drops those before a time.
func (rs *Readings) Forget(before time.Duration) {
	for len(rs.all) > 0 && rs.all[0].to < before {
		rs.all = rs.all[1:]
	}
}

// between returns those that begin in [from, to), in order.
func (rs *Readings) between(from, to time.Duration) (found []timedReading) {
	for i := range rs.all {
		if from <= rs.all[i].from && rs.all[i].from < to {
			found = append(found, rs.all[i])
		}
	}
	slices.SortStableFunc(found, func(a, b timedReading) int { return cmp.Compare(a.from, b.from) })
	return found
}

// StaysAfter reports whether the last picture before a time turns out to be a still, and whether the readings tell that yet.
// The next picture does, unless the programme repeats its pictures by nature. Then it can take as long as those repeats do.
func (rs *Readings) StaysAfter(end time.Duration) (stays, known bool) {
	for _, r := range rs.between(end, math.MaxInt64) {
		if !r.mayFreeze {
			return r.Frozen, true
		}
	}
	return false, false
}

// Of sums up the readings that begin in [from, to). The last picture counts as frozen if it stays.
func (rs *Readings) Of(from, to time.Duration) outcome.Evidence {
	var e outcome.Evidence
	var black, frozen, silent time.Duration
	var luma [len(e.Luma)]int
	readings := rs.between(from, to)
	stays, _ := rs.StaysAfter(to)
	for number, r := range readings {
		switch {
		case r.Black:
			black += r.to - r.from
		case r.Frozen, stays && number == len(readings)-1:
			frozen += r.to - r.from
		case r.Silent:
			silent += r.to - r.from
		}
		for i, level := range r.Luma {
			luma[i] += int(level)
		}
	}
	for i, sum := range luma {
		e.Luma[i] = byte(sum / max(len(readings), 1))
	}
	e.Outline = outlineOf(readings)
	e.Black, e.Frozen, e.Silent = uint32(black.Milliseconds()), uint32(frozen.Milliseconds()), uint32(silent.Milliseconds())
	return e
}
