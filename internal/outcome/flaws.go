package outcome

import "strings"

// Flaws is the evidence against a complete copy. A copy with any is published only if no site has one without.
// Flaws rank copies, and never make a gap. They are no part of what is decided. The bits are a released format.
type Flaws uint8

const (
	// UnprovenJoin says that the copy may have frames of two encoders, since nothing showed that its requests were one run's.
	UnprovenJoin Flaws = 1 << iota
	// MissingStyp says that the copy may be filler, since the styp box that would have told never came.
	MissingStyp
	// MissedSplice says that the copy has no keyframe where an ad break starts or ends.
	MissedSplice
)

// String says why a copy ranks last.
func (f Flaws) String() string {
	var reasons []string
	if f&UnprovenJoin != 0 {
		reasons = append(reasons, "it may have two encoders' frames, so give each run a name of its own")
	}
	if f&MissingStyp != 0 {
		reasons = append(reasons, "it may be filler, since no styp showed otherwise")
	}
	if f&MissedSplice != 0 {
		reasons = append(reasons, "it has no keyframe at a splice")
	}
	return strings.Join(reasons, "; ")
}
