package store

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func TestAMatchThatEndsDuringAHoldIsDecided(t *testing.T) {
	r := afterOneSlot(t)
	r.replan(func(*config.Cluster) { r.ch.End = 130 })
	a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
	r.hosts = r.hosts[:2]
	a.loseDisk()
	a.putInits()
	r.recoverAll()
	r.feedLive(r.ch.Start(r.firstUnvoted()+r.cluster.Window+5).Sub(r.now.Wall), map[*host]feeding{a: {}, b: {}})
	isDecided := func() bool { return b.news().FirstUnknown() >= r.ch.End }
	marked := openbug.Expect(t, "match-ending-in-a-hold-stays-off", "undecided")
	if !isDecided() {
		marked.Error("it is undecided when other channels are back")
	}
	r.join(c)
	if r.feedLive(10*time.Second, map[*host]feeding{a: {}, b: {}, c: {}}); !isDecided() {
		t.Errorf("it is open from slot %d, though the third store is back", b.news().FirstUnknown())
	}
}
