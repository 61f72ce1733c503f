package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// afterGivingUpA returns a trio in which b and c have lost their disks, and recovered without a, which knows slot 101.
// If they agree with it, they have had that slot again from their encoders.
func afterGivingUpA(t *testing.T, agree bool) (r *trio, a *host) {
	r = afterOneSlot(t)
	a = r.hosts[0]
	r.play(101, 102)
	r.hosts = r.hosts[1:]
	for _, h := range r.hosts {
		h.loseDisk()
		h.putInits()
		if h.complete(r.ch, 100, 1); agree {
			h.complete(r.ch, 101, 1)
		}
	}
	r.recoverAll("a")
	r.run(config.DefaultWaitForSite + time.Minute)
	r.restartAllAfter(time.Second)
	return r, a
}

// tellsPackager has the packager ask store a for a slot, for a while, and reports whether it is told.
func (r *trio) tellsPackager(a *host, n timeline.Slot, within time.Duration) bool {
	r.listed = nil
	want := wire.Append(nil, wire.Topic{ID: r.ch.ID(), Fingerprint: r.ch.Fingerprint()}, &wire.Want{From: n, To: n + 1})
	for range within / TickEvery {
		r.check(a.Receive("p", wire.Seal(wire.Header{}, want), r.now))
		r.run(TickEvery)
	}
	return slices.Contains(r.listed, n)
}

func TestAStoreThatWasGivenUpTellsPackagersOnlyWhatItsPeersRepeat(t *testing.T) {
	for _, agree := range []bool{false, true} {
		r, a := afterGivingUpA(t, agree)
		r.join(a)
		told := r.tellsPackager(a, 101, 2*policy.WitnessWait)
		if halted := a.channels[r.ch.ID()].Halted; told != agree || (halted == "") != agree {
			t.Errorf("its peers agree: %t; it has told the packager: %t; halted: %q", agree, told, halted)
		}
	}
}

func TestAStoreThatWasGivenUpGoesOnDoubtingAfterARestartAlone(t *testing.T) {
	r, a := afterGivingUpA(t, false)
	peers := r.hosts
	r.cut = map[[2]string]bool{{"a", "b"}: true, {"a", "c"}: true}
	r.join(a)
	r.run(time.Second)
	r.hosts, r.cut = nil, nil
	if r.join(a); r.tellsPackager(a, 101, 2*policy.WitnessWait) {
		t.Error("it has told the packager its old outcome")
	}
	r.join(peers...)
	if r.run(time.Minute); a.channels[r.ch.ID()].Halted == "" {
		t.Error("it has not halted")
	}
}

func TestAStoreThatWasGivenUpVotesAgainOnAnEmptyDisk(t *testing.T) {
	r, a := afterGivingUpA(t, false)
	a.saved = Saved{}
	r.join(a)
	if r.run(10 * time.Second); !a.Status(r.now).Voting || !r.tellsPackager(a, r.ch.SlotAt(r.now.Wall)-3, time.Second) {
		t.Errorf("it does not vote, or tells the packager nothing: %+v", a.Status(r.now))
	}
}
