package slots_test

import (
	"fmt"
	"slices"
	"testing"

	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
	"lockstep/internal/store/commit"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/slots/slotstest"
)

const first = slotstest.First

func inUse(r *slotstest.Rig, file uint32) bool { return len(r.Media.Slots(file)) > 0 }

func TestADecisionKeepsTheChosenCopyAndFreesTheOtherOnceThatIsDurable(t *testing.T) {
	r := slotstest.New(t)
	own, chosen := slotstest.Copy("own", 1), slotstest.Copy("chosen", 2)
	r.Track.KeepOpen(r.Track.RangeOf(first), own, true)
	r.Track.KeepOpen(r.Track.RangeOf(first), chosen, false)
	e := r.Track.Enter(first, first+1, outcome.Choice{Value: chosen.Value, Holders: 0b110}, false)
	if e.Copy() != chosen || e.Own() != slots.OwnComplete || len(r.Track.Open()) > 0 || !r.Track.Differs {
		t.Fatalf("the entry is %+v", e)
	}
	if e.Holders != 0b111 || len(r.Told(r.B)) != 1 {
		t.Error("its peers are not told that it holds the bytes too")
	}
	if !inUse(r, 1) {
		t.Error("a file is free before the record that frees it is durable")
	}
	r.Sync()
	if inUse(r, 1) || !inUse(r, 2) {
		t.Errorf("files in use: %v and %v", inUse(r, 1), inUse(r, 2))
	}
}

func TestAnotherValueContradictsADecision(t *testing.T) {
	r := slotstest.New(t)
	c := slotstest.Copy("media", 1)
	r.Decide(first+1, c, 0b011)
	n, gapContradicts := r.Track.Contradicts(first, first+3, outcome.Choice{})
	_, sameContradicts := r.Track.Contradicts(first+1, first+2, outcome.Choice{Value: c.Value, Holders: 0b110})
	if !gapContradicts || n != first+1 || sameContradicts {
		t.Errorf("a gap: %v, in slot %d; the same bytes: %v", gapContradicts, n, sameContradicts)
	}
}

func TestSlotsThatStandAlikeShareARangeOrAnEntry(t *testing.T) {
	r := slotstest.New(t)
	for n := first; n < first+10; n++ {
		r.Track.RangeOf(n)
	}
	r.Track.KeepOpen(r.Track.RangeOf(first+6), slotstest.Copy("media", 1), true)
	if joined := r.Track.RangeFrom(first, first+10, true); joined.To != first+6 {
		t.Errorf("the range ends at %d, and not at the slot with media", joined.To)
	}
	for n := first; n < first+6; n++ {
		r.Track.Enter(n, n+1, outcome.Choice{}, false)
	}
	if len(r.Track.Ledger()) != 1 || r.Top() != first+6 {
		t.Errorf("six gaps are %d entries, up to slot %d", len(r.Track.Ledger()), r.Top())
	}
}

func TestRecordsBringBackCopiesOutcomesAndInitSegments(t *testing.T) {
	r, restarted := slotstest.New(t), slotstest.New(t)
	decided, open, bad := slotstest.Copy("decided", 1), slotstest.Copy("open", 2), slotstest.Copy("bad", 3)
	r.Decide(first, decided, 0b011)
	r.Track.KeepOpen(r.Track.RangeOf(first+1), open, true)
	r.Track.Suspect(first+2, bad)
	r.Track.PutRunInit("run", []byte("moov"))

	for c := codec.Reader(r.Sync()); c.More(); {
		var kind, track uint8
		var channel uint64
		codec.Uint(c, &kind)
		frame := c.BeginFrame()
		codec.Fixed(c, &channel)
		codec.Uint(c, &track)
		restarted.Track.Replay(kind%commit.Framed, c, 1, 0)
		c.EndFrame(frame)
	}
	var copies []slots.Copy
	restarted.EachCopy(func(_ slots.Place, c slots.Copy) { copies = append(copies, c) })
	if !slices.Equal(copies, []slots.Copy{decided, open, bad}) || restarted.Track.Awaits(first) {
		t.Errorf("the copies are %+v", copies)
	}
	if segment, fresh, _ := restarted.Track.RunInit("run"); string(segment) != "moov" || fresh {
		t.Errorf("the run's init segment is %q, and fresh is %v", segment, fresh)
	}
}

func TestASuspectKeepsItsFileUntilItIsNeedless(t *testing.T) {
	r := slotstest.New(t)
	r.Track.Suspect(first, slotstest.Copy("bad", 1))
	for _, needless := range []bool{false, true} {
		r.NextSuspect(func(slots.Suspect) bool { return needless })
		r.Sync()
		if inUse(r, 1) == needless || r.Track.MayRecover(first) == needless {
			t.Errorf("needless is %v, and its file is in use: %v", needless, inUse(r, 1))
		}
	}
}

func TestPruningSparesTheInitSegmentOfAnUndecidedCopy(t *testing.T) {
	r := slotstest.New(t)
	c := slotstest.Copy("media", 1)
	c.Init = outcome.DigestOf([]byte("0"))
	r.Track.KeepOpen(r.Track.RangeOf(first), c, true)
	for i := range 100 {
		r.Track.PutOwnInit(fmt.Append(nil, i))
	}
	if r.Track.Init(c.Init) == nil || r.Track.Init(outcome.DigestOf([]byte("1"))) != nil {
		t.Errorf("it keeps %q", slices.Collect(r.Track.AllInits))
	}
}
