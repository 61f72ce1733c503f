package archive

import (
	"slices"
	"time"

	"lockstep/internal/archive/expire"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// sparedBelow returns the slot below which nothing may be deleted, since a notice that was lost with all its records may still
// keep it. Such a notice ends within a day of a blind claim, and none runs under the cluster's first file.
//
// Only what had already passed the retention at the ownership record is spared. That comes from a backup or a backlog and does not
// grow, so a disk that is sized for the retention does not fill.
func (t *session) sparedBelow(ch *config.Channel, retention time.Duration) timeline.Slot {
	c := t.writer.Claim
	staked := time.Unix(c.Staked, 0)
	if age := time.Since(staked); !c.Blind || age < 0 || age >= ownership.Notice || t.config.Standing().Number == 1 {
		return ch.First
	}
	if confirmed := t.confirmations.Load(); confirmed != nil && max((*confirmed)[ownership.Everything], (*confirmed)[ch.Name]) != 0 {
		return ch.First
	}
	return expire.Reach(ch, t.span, retention, staked)
}

func (t *session) sparesAny(cluster *config.Cluster) bool {
	return t.writer.Claim.Blind && slices.ContainsFunc(cluster.Channels, func(ch *config.Channel) bool {
		return t.sparedBelow(ch, t.keeps(cluster, ch)) > ch.First
	})
}
