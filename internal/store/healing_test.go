package store

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
)

func TestSuspectsHurryTheScrubAfterARestartToo(t *testing.T) {
	r := unevenTrio(t, policy.ScrubBytes)
	a := r.hosts[0]
	found := a.ToScrub(r.now)
	a.stalled = true
	a.Corrupt(found[0].Ref, found[0].Copy, r.now)
	r.run(TickEvery)
	a.mustOpen()
	if r.run(policy.WitnessWait); len(a.ToScrub(r.now)) < 20 {
		t.Error("it is in no hurry")
	}
}

func TestARepairMovesOnFromAHolderThatFails(t *testing.T) {
	r := afterOneSlot(t)
	a, ref := r.hosts[0], Ref{Channel: r.ch, Track: 0, Slot: 100}
	a.channelList[0].tracks[0].Ledger().At(100).Val.Holders = 1<<outcome.Sites - 1
	c, _ := a.Lookup(ref, outcome.Digest{})
	a.stalled = true
	a.Corrupt(ref, c, r.now)
	r.run(time.Second)
	a.FetchFailed(a.fetched[0], true, r.now)
	r.run(2 * policy.RetryRepairsEvery)
	if len(a.fetched) != 2 || a.fetched[1].From == a.fetched[0].From {
		t.Errorf("it fetches %+v", a.fetched)
	}
}
