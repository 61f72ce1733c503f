package status

import (
	"cmp"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/plan/config"
)

// checkBlackouts tells of programme that was lately shown in a blackout.
func (c *Channel) checkBlackouts(ch *config.Channel, at time.Time) {
	for _, b := range draft.LateBlackouts(ch, at) {
		from := cmp.Or(b.LapsedAt, b.From).Format(time.RFC3339)
		if b.State == draft.BlackoutMissed {
			c.worsen(Degraded, "the blackout from %s was missed, and the programme was shown", from)
		} else {
			c.worsen(Degraded, "the programme was shown in a blackout from %s, which began only at %s", from, b.Began.Format(time.RFC3339))
		}
	}
}
