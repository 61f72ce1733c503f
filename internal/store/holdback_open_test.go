package store

import (
	"testing"
	"time"

	"lockstep/test/openbug"
)

func TestAHoldDoesNotTakeAStalledBacklogForTheTimeOfASourceThatIsAhead(t *testing.T) {
	const ahead, backlog = 40 * time.Second, 40 * time.Second
	r := afterOneSlot(t)
	a := r.hosts[0]
	r.hosts = []*host{a, r.hosts[2]}
	r.run(time.Minute)
	a.loseDisk()
	a.putInits()
	byHosts, bySource := r.ch.SlotAt(r.now.Wall)+2, r.ch.SlotAt(r.now.Wall.Add(ahead))+2
	r.recoverAll()
	r.feedLive(time.Second, map[*host]feeding{a: {off: -backlog}})
	r.feedLive(20*time.Second, map[*host]feeding{a: {off: -backlog, idle: true}})
	if held := a.channels[r.ch.ID()].voters.HeldBelow(); held < byHosts {
		t.Errorf("it holds back below %d, and the hosts' own time needs %d", held, byHosts)
	} else if held < bySource {
		openbug.Expect(t, "stalled-backlog-narrows-the-hold", "too few").Errorf("it holds back %d slots too few", bySource-held)
	}
}
