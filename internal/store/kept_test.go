package store

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

// Without the slots past its tenure, it could neither hand them over nor answer for them to the other
// sites' new stores, which would then wait for each other.
func TestAGroupMovesThoughAnOldStoreLostStateOnceTheMoveWasPlanned(t *testing.T) {
	for site := range 3 {
		r := afterOneSlot(t)
		next := r.replan(func(c *config.Cluster) {
			for site := range c.Sites {
				c.Sites[site].Stores[1].Group = "second"
			}
			r.ch.Moves = []config.Move{{From: r.ch.Start(116), To: "second"}}
		}, "a2", "b2", "c2")
		r.play(101, 103)
		r.hosts[site].saved = Saved{}
		r.hosts[site].mustOpen()
		r.run(3 * time.Second)
		r.hosts[site].putInits()
		r.play(105, 155)
		r.expectVoters(154, "a", "b", "c")
		r.join(next...)
		r.play(155, 170)
		r.expectVoters(169, "a2", "b2", "c2")
	}
}
