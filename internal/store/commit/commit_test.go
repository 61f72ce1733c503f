package commit

import (
	"testing"

	"lockstep/internal/base/codec"
	"lockstep/internal/protocol/witness"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/space"
	"lockstep/internal/store/statelog"
)

func TestWhatComesDuringAWriteWaitsForTheNext(t *testing.T) {
	var g Group
	g.Save(1, func(*codec.Coder) {})
	g.AfterSync(func() {})
	stamp := witness.Stamp{Position: 1}
	first := g.Begin(stamp, 10)
	g.Save(2, func(*codec.Coder) {})
	g.FreeAfterSync(medialog.Location{File: 7})
	if first.Records[0] != Framed+1 || g.BusyFor(15) != 5 || g.Durable() == stamp {
		t.Fatalf("the write is %v, and the group %+v", first.Records, g)
	}
	done := g.End()
	if len(done.Waiters) != 1 || len(done.Freed) != 0 || g.Durable() != stamp || g.Busy() || !g.NeedsWrite() {
		t.Fatalf("the first write ends with %+v", done)
	}
	second := g.Begin(stamp, 20)
	done = g.End()
	if second.Records[0] != Framed+2 || len(done.Freed) != 1 || g.NeedsWrite() {
		t.Fatalf("the second is %v, and ends with %+v", second.Records, done)
	}
}

func TestACheckpointMovesEachOutcomeToALedgerOnce(t *testing.T) {
	g := Group{LedgerNumber: 4}
	g.KeepInLedger([]byte("outcome"))
	first, second := g.CloseLedger(nil), g.CloseLedger(nil)
	if first.Number != 4 || string(first.AtOnce().Checkpoint.Ledger) != "outcome" || second.Number != 5 || len(second.Ledger) > 0 {
		t.Errorf("the ledgers are %+v and %+v", first, second)
	}
}

func TestTheLogMayGrowLessOnAFullDisk(t *testing.T) {
	for _, c := range []struct {
		logged   int
		room     space.Room
		outgrown bool
	}{
		{policy.CheckpointAfter + 400, space.Room{}, false},
		{policy.CheckpointAfter + 401, space.Room{}, true},
		{1200, space.Room{Urgent: true, FileSize: 4000}, false},
		{1201, space.Room{Urgent: true, FileSize: 4000}, true},
	} {
		g := Group{Logged: c.logged, snapshot: 100}
		if g.Outgrown(&c.room) != c.outgrown {
			t.Errorf("%+v: the answer is wrong", c)
		}
	}
}

func TestWhatOnlyADraftDropsIsFreedAtTheSwitch(t *testing.T) {
	var g Group
	g.FreeAfterSync(medialog.Location{File: 1})
	g.BeginDraft(func() *statelog.Draft {
		g.FreeAfterSync(medialog.Location{File: 2})
		return g.CloseLedger(nil)
	}, witness.Stamp{}, 0)
	if freed := g.End().Freed; len(freed) != 1 || freed[0].File != 1 || g.NeedsWrite() {
		t.Fatalf("the draft's write frees %v", freed)
	}
	g.SwitchToDraft()
	if !g.NeedsWrite() || !g.Begin(witness.Stamp{}, 0).Switch {
		t.Fatal("there is no switch")
	}
	if freed := g.End().Freed; len(freed) != 1 || freed[0].File != 2 || g.HasDraft() {
		t.Fatalf("the switch frees %v", freed)
	}
}
