// Package cost measures what each node uses during a drill.
package cost

import (
	"context"
	"sync"
	"time"
)

const (
	mostSamples  = 240
	probeTimeout = time.Second
)

// Levels is what a node holds at one moment.
type Levels struct {
	Memory     int64 `json:"memory_bytes"` // resident
	Goroutines int64 `json:"goroutines"`   // 0 if it did not say
	Files      int64 `json:"open_files"`
	Disk       int64 `json:"disk_bytes"`
}

// Totals is what a node has used since the drill began, over all its lives.
type Totals struct {
	CPUSeconds    float64 `json:"cpu_seconds"`
	DeviceWritten int64   `json:"device_written_bytes"` // by the kernel's count; 0 on a memory file system or another machine

	// By a store's own count.
	Written  int64 `json:"written_bytes"`
	Ingested int64 `json:"ingested_bytes"`
	Fetched  int64 `json:"fetched_bytes"` // media from other sites
}

// Sample is one node at one moment.
type Sample struct {
	At float64 `json:"at_s"`
	Levels
	Totals
}

// Node is one node's cost.
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	Totals
	Series []Sample `json:"series"`
}

// Meter follows some nodes. It is safe for concurrent use.
type Meter struct {
	start  time.Time
	gauges []*gauge
}

type gauge struct {
	probe Probe
	mu    sync.Mutex
	node  Node
	last  reading

	machine []machineReading
}

// Start takes the readings from which totals count.
func Start(ctx context.Context, probes []Probe) *Meter {
	m := &Meter{start: time.Now()}
	for _, p := range probes {
		m.gauges = append(m.gauges, &gauge{probe: p, node: Node{Name: p.Name, Role: p.Role}})
	}
	m.Sample(ctx)
	for _, g := range m.gauges {
		g.node.Totals, g.node.Series = Totals{}, nil
	}
	return m
}

// Run takes samples for a drill of that length, until ctx ends. What a node uses between its last
// sample and its death is not counted.
func (m *Meter) Run(ctx context.Context, length time.Duration) {
	// The period is no multiple of a common segment's length, so samples fall in every part of a slot.
	ticker := time.NewTicker(max(length/mostSamples, time.Second) + 37*time.Millisecond)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
		m.Sample(context.WithoutCancel(ctx))
	}
}

// Sample reads every node once.
func (m *Meter) Sample(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var all sync.WaitGroup
	for _, g := range m.gauges {
		all.Go(func() {
			g.mu.Lock()
			defer g.mu.Unlock()
			if r, ok := g.probe.read(ctx); ok {
				g.add(r, time.Since(m.start))
			}
		})
	}
	all.Wait()
}

func (g *gauge) add(r reading, at time.Duration) {
	if r.born != g.last.born {
		g.last = reading{born: r.born}
	}
	total, last := &g.node.Totals, &g.last.Totals
	advance(&total.CPUSeconds, &last.CPUSeconds, r.CPUSeconds)
	advance(&total.DeviceWritten, &last.DeviceWritten, r.DeviceWritten)
	advance(&total.Written, &last.Written, r.Written)
	advance(&total.Ingested, &last.Ingested, r.Ingested)
	advance(&total.Fetched, &last.Fetched, r.Fetched)
	seconds := at.Round(100 * time.Millisecond).Seconds()
	g.node.Series = append(g.node.Series, Sample{seconds, r.Levels, *total})
	if r.machine.Busy > 0 {
		g.machine = append(g.machine, machineReading{seconds, r.machine})
	}
}

func advance[T int64 | float64](total, last *T, now T) {
	if now > *last {
		*total, *last = *total+now-*last, now
	}
}

// Nodes returns the results. Call it once Run has returned.
func (m *Meter) Nodes() (nodes []Node) {
	for _, g := range m.gauges {
		if g.probe.Metrics != "" || g.probe.Pid != nil {
			nodes = append(nodes, g.node)
		}
	}
	return nodes
}

// Peak returns the highest of each level among the samples in [from, to) seconds.
func (n *Node) Peak(from, to float64) (peak Levels) {
	for _, s := range n.Series {
		if from <= s.At && s.At < to {
			peak = Levels{max(peak.Memory, s.Memory), max(peak.Goroutines, s.Goroutines), max(peak.Files, s.Files), max(peak.Disk, s.Disk)}
		}
	}
	return peak
}
