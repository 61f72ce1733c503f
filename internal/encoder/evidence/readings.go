package evidence

import (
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

// Of sums up the readings that begin in [from, to).
func (rs *Readings) Of(from, to time.Duration) outcome.Evidence {
	var e outcome.Evidence
	var black, frozen, silent time.Duration
	var luma [len(e.Luma)]int
	count := 0
	for _, r := range rs.all {
		switch {
		case r.from < from || r.from >= to:
			continue
		case r.Black:
			black += r.to - r.from
		case r.Frozen:
			frozen += r.to - r.from
		case r.Silent:
			silent += r.to - r.from
		}
		for i, level := range r.Luma {
			luma[i] += int(level)
		}
		count++
	}
	for i, sum := range luma {
		e.Luma[i] = byte(sum / max(count, 1))
	}
	e.Black, e.Frozen, e.Silent = uint32(black.Milliseconds()), uint32(frozen.Milliseconds()), uint32(silent.Milliseconds())
	return e
}
