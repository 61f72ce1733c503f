// Package incident remembers what went wrong, in bounded space, and sums it up over channels and regions.
// When there is too much to keep, it joins what lies closest together, so that no trouble is forgotten early.
package incident

import (
	"slices"
	"sort"
	"time"
)

const (
	// maxRuns is how many runs one channel, or one store, has of one kind.
	maxRuns = 32
	// near is how close together trouble must be to count as one incident.
	near = 10 * time.Second
)

// Run is a stretch of one kind of trouble.
type Run struct {
	From  time.Time     `json:"from"`
	To    time.Time     `json:"to"`
	Slots int64         `json:"slots,omitempty"`  // that it touched; the others between From and To were well
	Lag   time.Duration `json:"lag_ns,omitempty"` // the worst, of late slots
}

// Runs is in order of time, and no two are near each other.
type Runs []Run

// Add notes trouble. It may be older than what is known, but no slot may be added twice.
func (runs *Runs) Add(r Run) {
	all := *runs
	from := sort.Search(len(all), func(i int) bool { return r.From.Sub(all[i].To) <= near })
	to := from
	for ; to < len(all) && all[to].From.Sub(r.To) <= near; to++ {
		r = r.joined(all[to])
	}
	if all = slices.Replace(all, from, to, r); len(all) > maxRuns {
		i := all.closest()
		all = slices.Replace(all, i, i+2, all[i].joined(all[i+1]))
	}
	*runs = all
}

// Since returns the runs that had not ended by a time.
func (runs Runs) Since(t time.Time) Runs {
	return runs[sort.Search(len(runs), func(i int) bool { return runs[i].To.After(t) }):]
}

// closest returns the run with the least time between it and the next.
func (runs Runs) closest() (best int) {
	after := func(i int) time.Duration { return runs[i+1].From.Sub(runs[i].To) }
	for i := range len(runs) - 1 {
		if after(i) < after(best) {
			best = i
		}
	}
	return best
}

func (r Run) joined(other Run) Run {
	if other.From.Before(r.From) {
		r.From = other.From
	}
	if other.To.After(r.To) {
		r.To = other.To
	}
	r.Slots, r.Lag = r.Slots+other.Slots, max(r.Lag, other.Lag)
	return r
}
