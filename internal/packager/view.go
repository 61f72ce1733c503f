package packager

import (
	"time"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// View is what a packager may tell viewers about a channel. Nothing in it changes once published.
type View struct {
	Channel *config.Channel
	Edge    timeline.Slot // the newest slot listed
	Rows    []outcome.Row // the live window up to Edge, one Row a slot; empty until there is one
	Inits   [][]byte      // decided init segments, in ladder order

	// Run is the start of the DASH Period that Rows[0] is in, unless that has a gap.
	Run      timeline.Slot
	RunKnown bool

	// FreshUntil is a reading of timeline.Mono. A request that arrived at or before it may be
	// answered from this View or any later one.
	FreshUntil time.Duration

	Halted bool // two outcomes were seen for one slot
}
