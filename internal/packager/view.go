package packager

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Role is how a packager follows a channel.
type Role uint8

// The roles.
const (
	Owner      Role = iota
	Proxy           // through its owners
	Unfollowed      // nobody has asked for it lately, and its View says nothing
)

// NoView returns the View of a channel that is not followed. Only an outcome can end it.
func NoView(cfg *config.Channel) View {
	return View{Channel: cfg.EndingAt(config.Forever), Edge: cfg.First - 1, FreshUntil: never, Role: Unfollowed}
}

// Under returns the View for another plan of the same channel, which may have added tracks or called them off.
// Each row keeps one choice for each of the channel's tracks, which all who read a View rely on.
func (v View) Under(cfg *config.Channel) View {
	if len(cfg.Tracks) != len(v.Channel.Tracks) {
		v.Rows = slices.Clone(v.Rows)
		for i, row := range v.Rows {
			v.Rows[i].Tracks = row.Padded(len(cfg.Tracks)).Tracks[:len(cfg.Tracks)]
		}
	}
	v.Channel = cfg
	return v
}

// Arriving reports whether a proxy has yet to hear what its owners know.
func (v *View) Arriving() bool { return v.Role != Owner && len(v.Rows) == 0 && v.FreshUntil == never }

// View is what a packager may tell viewers about a channel. Nothing in it changes once published.
type View struct {
	Channel *config.Channel
	Edge    timeline.Slot // the newest slot listed
	Rows    []outcome.Row // the live window up to Edge, one Row a slot and one choice a track; empty until there is one
	Before  *outcome.Cues // those of the segment before Rows, if their first tags follow from it
	Inits   outcome.Inits // all that Rows name, and those of older rows as they come
	// FirstInits has each track's first init segment, under the zero digest. It lacks one that only
	// the archives know.
	FirstInits outcome.Inits
	Unfed      outcome.TrackSet // tracks that are known to have had no media up to Edge

	// PeriodStart is the start of the DASH Period that Rows[0] is in, unless that has a gap, or an output has a later edge in Blackouts.
	PeriodStart timeline.Slot
	Blackouts   outcome.BlackoutEdges
	PeriodKnown bool

	// FreshUntil is a reading of timeline.Mono. A request that arrived at or before it may be
	// answered from this View or any later one.
	FreshUntil time.Duration

	// Expired says that the channel has ended, and that neither stores nor archives have its last window any more.
	// It has no live manifest, but parts of it may be held.
	Expired bool
	// EndMissing says that the channel is archived, and that no archive has its last window, though one may again.
	// Its earlier slots play meanwhile.
	EndMissing bool

	Role   Role
	Halted bool // two outcomes were seen for one slot
}
