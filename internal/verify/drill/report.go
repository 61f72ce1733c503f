package drill

import (
	"fmt"
	"math"
	"strings"
	"text/tabwriter"

	"lockstep/internal/verify/drill/cost"
	"lockstep/internal/verify/judge"
)

// Report is the judge's verdict, with what the drill did and what that cost.
type Report struct {
	About string `json:"about"`
	Seed  uint64 `json:"seed"`
	*judge.Report
	Failures []string  `json:"failures"` // nodes that ended unasked, and faults that could not be done
	Steps    []Step    `json:"steps"`
	Mendings []Mending `json:"mendings,omitempty"`
	Moves    int       `json:"moves,omitempty"` // how often the cluster gave a channel another store
	Cost     Cost      `json:"cost"`
}

// Step is a fault as it was timed and cast.
type Step struct {
	At   float64 `json:"at_s"`
	For  float64 `json:"for_s"`
	What string  `json:"what"`
}

// Cost is what the cluster used during the scenario.
type Cost struct {
	CPUSeconds        map[string]float64 `json:"cpu_seconds_by_role"`
	MediaBetweenSites int64              `json:"media_bytes_between_sites"` // by the stores' own count
	AllBetweenSites   int64              `json:"all_bytes_between_sites"`   // at the relays, with votes and TLS; 0 without relays
	Ingested          int64              `json:"store_ingested_bytes"`
	Written           int64              `json:"store_written_bytes"`
	DeviceWritten     int64              `json:"store_device_written_bytes"`
	Nodes             []cost.Node        `json:"nodes"`
}

func (c *Cost) sum() {
	c.CPUSeconds = map[string]float64{}
	for _, n := range c.Nodes {
		if c.CPUSeconds[n.Role] += n.CPUSeconds; n.Role == "store" {
			c.MediaBetweenSites += n.Fetched
			c.Ingested += n.Ingested
			c.Written += n.Written
			c.DeviceWritten += n.DeviceWritten
		}
	}
}

// Clean reports whether every promise was kept and the drill went as written.
func (r *Report) Clean() bool { return r.Report.Clean() && len(r.Failures) == 0 }

func (r *Report) String() string {
	var b strings.Builder
	if len(r.Cost.Nodes) > 0 {
		r.writeNodes(&b)
		r.writeTotals(&b)
	}
	for _, mending := range r.Mendings {
		fmt.Fprintln(&b, mending)
	}
	if r.Moves > 0 {
		fmt.Fprintf(&b, "The cluster gave a channel another store %d times.\n", r.Moves)
	}
	fmt.Fprintf(&b, "Seed %d.\n%v", r.Seed, r.Report)
	for _, failure := range r.Failures {
		fmt.Fprintf(&b, "Failure: %s\n", failure)
	}
	return b.String()
}

// writeNodes shows each level's peak in each third of the run, so that a leak stands out.
func (r *Report) writeNodes(b *strings.Builder) {
	table := tabwriter.NewWriter(b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nPeak in each third\tcores\tmemory, MiB\tgoroutines\topen files\tdisk, MiB")
	third := r.Seconds / 3
	for _, n := range r.Cost.Nodes {
		p := [...]cost.Levels{n.Peak(0, third), n.Peak(third, 2*third), n.Peak(2*third, math.Inf(1))}
		thirds := func(level func(cost.Levels) int64) string {
			if level(p[0])+level(p[1])+level(p[2]) == 0 {
				return "-"
			}
			return fmt.Sprintf("%d %d %d", level(p[0]), level(p[1]), level(p[2]))
		}
		fmt.Fprintf(table, "%s\t%.2f\t%s\t%s\t%s\t%s\n", n.Name, n.CPUSeconds/r.Seconds,
			thirds(func(l cost.Levels) int64 { return l.Memory >> 20 }), thirds(func(l cost.Levels) int64 { return l.Goroutines }),
			thirds(func(l cost.Levels) int64 { return l.Files }), thirds(func(l cost.Levels) int64 { return l.Disk >> 20 }))
	}
	table.Flush()
}

func (r *Report) writeTotals(b *strings.Builder) {
	c := r.Cost
	ratio := func(part, whole int64) float64 { return float64(part) / float64(max(whole, 1)) }
	fmt.Fprintf(b, "\nPublished about %.0f Mbit/s with %.2f cores of stores and %.2f of packagers.\n",
		float64(r.PublishedBytes)*8/1e6/r.Seconds, c.CPUSeconds["store"]/r.Seconds, c.CPUSeconds["packager"]/r.Seconds)
	if c.CPUSeconds["encoder"] > 0 {
		fmt.Fprintf(b, "Synthetic encoders took %.2f cores, the source %.2f, and relays, viewers and observers %.2f.\n",
			c.CPUSeconds["encoder"]/r.Seconds, c.CPUSeconds["source"]/r.Seconds, c.CPUSeconds["drill"]/r.Seconds)
	}
	fmt.Fprintf(b, "Between sites: media %.2f%% of the bytes published", 100*ratio(c.MediaBetweenSites, r.PublishedBytes))
	if c.AllBetweenSites > 0 {
		fmt.Fprintf(b, ", everything %.2f%%", 100*ratio(c.AllBetweenSites, r.PublishedBytes))
	}
	fmt.Fprintf(b, ".\nStores wrote %.2f bytes for each byte ingested", ratio(c.Written, c.Ingested))
	if c.DeviceWritten > 0 {
		fmt.Fprintf(b, "; by the kernel's count, %.2f", ratio(c.DeviceWritten, c.Ingested))
	}
	fmt.Fprint(b, ".\n\n")
}
