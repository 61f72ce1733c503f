package store

import (
	"testing"
	"time"

	"lockstep/test/openbug"
)

func TestAHoldDoesNotTakeASlowBacklogForTheSourcesTime(t *testing.T) {
	const backlog = 40 * time.Second
	r := afterOneSlot(t)
	a := r.hosts[0]
	r.hosts = []*host{a, r.hosts[2]}
	r.run(time.Minute)
	a.loseDisk()
	a.putInits()
	byBacklog, bySource := r.ch.SlotAt(r.now.Wall.Add(-backlog))+2, r.ch.SlotAt(r.now.Wall)+2
	r.recoverAll()
	for gained := time.Duration(0); gained < 2*time.Second; gained += 100 * time.Millisecond {
		r.feedLive(time.Second, map[*host]feeding{a: {off: gained - backlog}})
	}
	if held := a.channels[r.ch.ID()].voters.HeldBelow(); held < byBacklog {
		t.Errorf("it holds back below %d, and the backlog's own time needs %d", held, byBacklog)
	} else if held < bySource {
		openbug.Expect(t, "slow-backlog-narrows-the-hold", "too few").Errorf("it holds back %d slots too few", bySource-held)
	}
}
