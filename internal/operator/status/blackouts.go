package status

import (
	"cmp"
	"fmt"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/plan/config"
)

// checkBlackouts tells of programme that was lately shown in a blackout, and of whatever else has not aired as asked.
func (c *Channel) checkBlackouts(ch *config.Channel, at time.Time) {
	for _, b := range draft.LateBlackouts(ch, at) {
		from := cmp.Or(b.LapsedAt, b.From).Format(time.RFC3339Nano)
		if b.State == draft.BlackoutMissed {
			c.worsen(Degraded, "the blackout from %s was missed, and the programme was shown", from)
		} else {
			c.worsen(Degraded, "the programme was shown in a blackout from %s, which began only at %s", from, b.Began.Format(time.RFC3339Nano))
		}
	}
	for _, departure := range draft.Departures(ch, at) {
		c.worsen(Degraded, "%s", departure)
	}
	if asked := ch.Aired.AskedEnd; c.State == Ended && c.Reason == "" && !asked.IsZero() {
		c.Reason = fmt.Sprintf("it ended at %s and not at %s, since its stores heard of a change too late", ch.Start(ch.End).UTC().Format(time.RFC3339Nano), asked.Format(time.RFC3339Nano))
	}
}
