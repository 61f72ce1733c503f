package store

import (
	"testing"

	"lockstep/internal/cluster/config"
)

func TestAnOwnerThatMissedItsHandoverKeepsItsOwnSlots(t *testing.T) {
	r := afterOneSlot(t)
	a := r.hosts[0]
	next := r.replan(func(c *config.Cluster) {
		c.Sites[0].Stores[0].Until, c.Sites[0].Stores[1].From = r.ch.Start(106), r.ch.Start(106)
	}, "a2")
	r.hosts = r.hosts[1:]
	r.join(next...)
	r.play(101, 110)
	r.join(a)
	r.play(110, 116)
	r.expectVoters(105, "a", "b", "c")
	r.expectVoters(115, "a2", "b", "c")
}
