package verdict

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

const (
	lagHealthy  = "media, three sites in touch"
	lagSiteDown = "media, a site out"
	lagGap      = "gaps"
	lagResuming = "after a pause: " // and the form
	lagDASH     = "live MPD behind live HLS"
)

// Finding is one broken check.
type Finding struct {
	At   record.Millis
	Text string
}

// Lag is how long one follower waited for one slot, and when the wait ended.
type Lag struct{ At, Waited record.Millis }

// Report is the outcome of every check.
type Report struct {
	Tried    map[Check]int
	Findings map[Check][]Finding
	Counts   map[string]int
	Lags     map[string][]Lag
	record   *record.Record
}

func newReport(r *record.Record, c *layout.Cluster) *Report {
	counts := map[string]int{"channels": len(c.Channels), "manifests asked for": len(r.Manifests), "bodies asked for": len(r.Bodies)}
	for _, f := range r.Faults {
		counts["faults: "+f.Kind]++
	}
	return &Report{Tried: map[Check]int{}, Findings: map[Check][]Finding{}, Counts: counts, Lags: map[string][]Lag{}, record: r}
}

// Broken lists the checks that failed.
func (r *Report) Broken() []Check { return slices.Sorted(maps.Keys(r.Findings)) }

// moment gives a time, and the worst load on the observer's machine in the eight seconds before it.
func (r *Report) moment(at record.Millis) string {
	var worst record.Load
	for _, l := range r.record.Loads {
		if at-8000 <= l.At && l.At <= at {
			worst.Busy, worst.Stall = max(worst.Busy, l.Busy), max(worst.Stall, l.Stall)
		}
	}
	return fmt.Sprintf("%s [%d%% of %d cores busy, observer stalled %d ms]",
		r.record.Time(at).UTC().Format("15:04:05.000"), worst.Busy, r.record.Cores, worst.Stall)
}

// Print writes the report, with so many findings of each check, evenly spread in time.
func (r *Report) Print(w io.Writer, examples int) {
	fmt.Fprintf(w, "%d s from %s\n\n", r.record.End/1000, r.record.Start.UTC().Format(time.RFC3339))
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(w, "%10d  %s\n", r.Counts[name], name)
	}
	fmt.Fprintf(w, "\n%-28s %9s %6s %6s %6s %6s\n", "lag in ms", "samples", "least", "median", "p99.9", "worst")
	for _, name := range slices.Sorted(maps.Keys(r.Lags)) {
		lags := r.Lags[name]
		slices.SortFunc(lags, func(a, b Lag) int { return cmp.Compare(a.Waited, b.Waited) })
		n := len(lags)
		fmt.Fprintf(w, "%-28s %9d %6d %6d %6d %6d at %s\n", name, n,
			lags[0].Waited, lags[n/2].Waited, lags[n*999/1000].Waited, lags[n-1].Waited, r.moment(lags[n-1].At))
	}
	fmt.Fprintf(w, "\n%-16s %10s %8s\n", "check", "tried", "failed")
	for _, check := range slices.Sorted(maps.Keys(r.Tried)) {
		found := r.Findings[check]
		fmt.Fprintf(w, "%-16s %10d %8d\n", check, r.Tried[check], len(found))
		slices.SortFunc(found, func(a, b Finding) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Text, b.Text)) })
		shown := min(examples, len(found))
		for i := range shown {
			f := found[i*len(found)/shown]
			fmt.Fprintf(w, "    %s %s\n", r.moment(f.At), f.Text)
		}
	}
}
