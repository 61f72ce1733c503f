package store

import (
	"testing"
	"time"
)

// Its encoder no longer feeds it, so it speaks only of slots that its peers have decided.
func TestAStoreThatWasReplacedWhileDownLearnsSo(t *testing.T) {
	r := afterOneSlot(t)
	a, late := r.hosts[0], r.moveFirstSite(106)
	r.hosts = r.hosts[1:]
	r.join(late)
	r.play(101, 110)
	r.join(a)
	r.supply(110, 125, 1, r.hosts[:3]...)
	r.run(time.Second)
	r.expectVoters(124, "a2", "b", "c")
}
