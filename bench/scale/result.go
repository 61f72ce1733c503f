package main

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"lockstep/internal/verify/drill"
	"lockstep/internal/verify/drill/cost"
	"lockstep/internal/verify/judge"
)

// result is one run.
type result struct {
	*drill.Report
	channels int
	archived int64 // bytes in all regions at the end; an archive that falls behind would make a channel look cheap
}

// role is what all the nodes of one kind used.
type role struct {
	nodes         int
	cores         float64 // after the warm-up
	memory, files int64   // each node's peak, added up; the most in one node
}

func (r *result) role(name string) (total role) {
	for _, n := range r.Cost.Nodes {
		if n.Role != name {
			continue
		}
		peak := n.Peak(0, math.Inf(1))
		total.nodes, total.memory, total.files = total.nodes+1, total.memory+peak.Memory, max(total.files, peak.Files)
		if i := slices.IndexFunc(n.Series, func(s cost.Sample) bool { return s.At >= warmUp.Seconds() }); i >= 0 && i < len(n.Series)-1 {
			first, last := n.Series[i], n.Series[len(n.Series)-1]
			total.cores += (last.CPUSeconds - first.CPUSeconds) / (last.At - first.At)
		}
	}
	return total
}

// channelCost is the thousandths of a core that stores and packagers spend on one channel.
func (r *result) channelCost() float64 {
	return 1000 * (r.role("store").cores + r.role("packager").cores) / float64(r.channels)
}

func (r *result) print() {
	c, published := r.Cost, float64(r.PublishedBytes)
	fmt.Printf("%d channels, seed %d: %d bad slots of %d (%d gaps, %d of them the source's); %.2f millicores a channel\n",
		r.channels, r.Seed, r.BadSlots, r.Seen.Slots, r.Seen.Gaps, r.Seen.SourceGaps, r.channelCost())
	for _, kind := range judge.Kinds {
		if i := slices.IndexFunc(r.Examples, func(v judge.Violation) bool { return v.Kind == kind }); i >= 0 {
			fmt.Printf("  %s: %d, as at %.0f s: %.150s\n", kind, r.ByKind[kind], r.Examples[i].At, r.Examples[i].Detail)
		}
	}
	for _, failure := range r.Failures {
		fmt.Println("  failure:", failure)
	}
	printLag("lag, steady", r.Lag.SteadyMedia)
	printLag("lag, fault window", r.Lag.WindowMedia)
	for _, name := range slices.Sorted(maps.Keys(c.CPUSeconds)) {
		used := r.role(name)
		fmt.Printf("  %s x%d: %.2f cores, %d MiB, %d files\n", name, used.nodes, used.cores, used.memory>>20, used.files)
	}
	fmt.Printf("  published %.0f Mbit/s, %.0f manifests/s (%d requests refused); media between sites %.2f%%; written per byte %.3f; archives %.1f MiB a channel\n",
		published*8/1e6/r.Seconds, float64(r.Seen.Manifests)/r.Seconds, r.Seen.Refused, 100*float64(c.MediaBetweenSites)/published,
		float64(c.Written)/float64(c.Ingested), float64(r.archived)/(1<<20)/float64(r.channels))
}

func printLag(name string, s judge.Spread) {
	if s.Count > 0 {
		fmt.Printf("  %s: median %.0f, p99 %.0f, p99.9 %.0f, worst %.0f ms\n", name, s.Median, s.P99, s.P999, s.Worst)
	}
}
