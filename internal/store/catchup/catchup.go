// Package catchup gets a channel back on air soon after a pause.
//
// It does two things. It has the live window start short, so that three segments must cross between sites and not ten
// (window.go). And it sorts the backlog that the site's encoder holds into slots that are urgent, that can wait, and that are
// of no use any more (backlog.go).
//
// It proposes marks and orders work. It keeps nothing on disk.
package catchup

import (
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/routes"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/supply"
)

// Shared is what the channels of one store have in common. Its zero value is ready to use.
type Shared struct {
	savesUntil   time.Duration // monotonic; see LeavesToSender
	resumesUntil time.Duration // monotonic; until then, some channel is taken to be agreeing on a short window
	offAirUntil  time.Duration // monotonic; until then, some channel is taken to have no live window for want of a pending slot
}

// Channel is one channel's way back.
type Channel struct {
	*slots.Channel
	shared *Shared
	supply *supply.Channel
	routes *routes.Channel

	sorted sorted
	met    timeline.Slot // the first edge of a short window that it last aimed for

	lackedAhead span.Set[timeline.Slot] // see NoteLackedAhead
}

// New returns a channel that has had no pause.
func New(encoders *supply.Channel, sites *routes.Channel, shared *Shared) *Channel {
	return &Channel{Channel: encoders.Channel, shared: shared, supply: encoders, routes: sites}
}
