package wire

import (
	"maps"
	"slices"
	"time"
)

// MismatchLasts is how long a node is reported for a message with the wrong fingerprint.
const MismatchLasts = 10 * time.Second

// Mismatches is when each node last sent a Topic with another fingerprint for one channel.
type Mismatches map[string]time.Duration

// Note records a mismatch at a monotonic time.
func (m *Mismatches) Note(node string, now time.Duration) {
	if *m == nil {
		*m = Mismatches{}
	}
	(*m)[node] = now
}

// Recent returns the nodes that are still reported, in order of name.
func (m Mismatches) Recent(now time.Duration) []string {
	var nodes []string
	for _, node := range slices.Sorted(maps.Keys(m)) {
		if now-m[node] < MismatchLasts {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
