package blackouts

import "testing"

func TestAnAccountHasTheLastSlotOfABlackoutAndSaysFromWhereTheNewPlanHolds(t *testing.T) {
	r := newRig(t)
	r.plan(2, slate)
	r.decide(first, slate)
	r.Track.RangeOf(first + 2).Val.Prepare()
	r.plan(3, nil)
	if a := r.ch.Account(first, 1, true); a.Edition != 0 {
		t.Errorf("it vouches for a plan that a crash would take from it: %+v", a)
	}
	r.sync()
	r.decide(first+2, slate)
	r.decide(first+3, nil)
	a := r.ch.Account(first, 1, true)
	if a.Edition != 3 || a.BoundBelow != first+3 || a.Decided.FirstMissing(first) != first+1 || !a.Decided.Has(first+3) {
		t.Errorf("its account is %+v", a)
	}
	if len(a.Blackouts) != 1 || a.Blackouts[0].To != first+3 {
		t.Errorf("it has the blackouts %+v", a.Blackouts)
	}
	if a := r.ch.Account(first, 1, false); a.Edition != 0 {
		t.Errorf("it vouches for its successors: %+v", a)
	}
}
