package commit

import (
	"testing"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/protocol/witness"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/space"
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
	if first.Number != 4 || string(first.Ledger) != "outcome" || second.Number != 5 || len(second.Ledger) > 0 {
		t.Errorf("the ledgers are %+v and %+v", first, second)
	}
}

func TestACheckpointWaitsForALullUnlessTheLogIsFarTooLong(t *testing.T) {
	for _, c := range []struct {
		logged int
		idle   time.Duration
		due    bool
	}{
		{policy.CheckpointAfter / 2, policy.Lull, false},
		{policy.CheckpointAfter * 3 / 2, 0, false},
		{policy.CheckpointAfter * 3 / 2, policy.Lull, true},
		{policy.CheckpointAfter * 3, 0, true},
	} {
		g := Group{Logged: c.logged}
		g.PlanCheckpoint(&space.Room{}, c.idle)
		if g.CheckpointDue != c.due {
			t.Errorf("%+v: due is %v", c, g.CheckpointDue)
		}
	}
}
