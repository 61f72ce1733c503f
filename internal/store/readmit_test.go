package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

func (h *host) loseDisk() {
	h.saved = Saved{}
	h.mustOpen()
}

func TestStoresThatForgetInTurnBeforeAMoveAreAllAdmitted(t *testing.T) {
	r := afterOneSlot(t)
	r.join(r.replan(func(c *config.Cluster) {
		c.Sites[0].Stores[0].Until, c.Sites[0].Stores[1].From = r.ch.Start(130), r.ch.Start(130)
	}, "a2")...)
	for _, h := range []*host{r.hosts[0], r.hosts[2]} {
		h.loseDisk()
		r.run(5 * time.Second)
	}
	r.expectVoters(129, "a", "b", "c")
	r.run(r.ch.Start(131).Sub(r.now.Wall))
	r.expectVoters(131, "a2", "b", "c")
}

// Only b and a see the move decided. Then b loses its disk, and c must still hear of it.
func TestAStoreThatForgetsJustAfterAMoveIsAdmitted(t *testing.T) {
	r := afterOneSlot(t)
	late := r.moveFirstSite(106)
	r.cutLinks([2]string{"c", "a"}, [2]string{"c", "b"}, [2]string{"c", "a2"})
	r.join(late)
	r.play(101, 108)
	r.hosts[1].loseDisk()
	r.cut = nil
	r.run(10 * time.Second)
	r.expectVoters(r.ch.SlotAt(r.now.Wall), "a2", "b", "c")
}

// a2 is heard by b alone, and a is dead. Then b loses its disk, so that neither a2 nor b has a membership.
func TestAStoreThatForgetsWhileAMoveIsHalfDoneIsAdmitted(t *testing.T) {
	r := afterOneSlot(t)
	a, b := r.hosts[0], r.hosts[1]
	late := r.moveFirstSite(106)
	r.hosts = r.hosts[1:]
	r.cutLinks([2]string{"c", "a2"}, [2]string{"c", "b"})
	r.join(late)
	r.run(20 * time.Second)
	r.cutLinks([2]string{"b", "a2"})
	r.join(a)
	r.run(5 * time.Second)
	b.loseDisk()
	r.cut = nil
	r.run(15 * time.Second)
	r.expectVoters(r.ch.SlotAt(r.now.Wall)+1, "a2", "b", "c")
}

// moveFirstSite moves the channel from a to a2 at a slot, and returns a2, which is not running.
func (r *trio) moveFirstSite(at timeline.Slot) *host {
	return r.replan(func(c *config.Cluster) {
		c.Sites[0].Stores[0].Until, c.Sites[0].Stores[1].From = r.ch.Start(at), r.ch.Start(at)
	}, "a2")[0]
}

func TestAStoreThatForgetsIsAdmittedByPeersThatCannotReachEachOther(t *testing.T) {
	r := afterOneSlot(t)
	r.cutLinks([2]string{"b", "c"})
	r.run(5 * time.Second)
	r.hosts[0].loseDisk()
	r.run(5 * time.Second)
	r.expectVoters(r.ch.SlotAt(r.now.Wall)+1, "a", "b", "c")
}

func TestAStoreThatWasAdmittedLongAgoFoundsAChannelThatStartedWhileItWasStopped(t *testing.T) {
	r := afterOneSlot(t)
	a, c := r.hosts[0], r.hosts[2]
	a.loseDisk()
	r.follow(a)
	r.run(5 * time.Second)

	r.hosts = r.hosts[1:]
	r.ch = r.create("added", 110)
	r.follow(r.hosts...)
	for _, h := range r.hosts {
		h.putInits()
	}
	r.play(110, 113)

	r.hosts = []*host{c}
	r.join(a)
	r.run(5 * time.Second)
	r.play(118, 122)
}
