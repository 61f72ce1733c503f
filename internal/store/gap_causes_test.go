package store

import (
	"testing"
	"time"

	"lockstep/internal/protocol/wire"
	"lockstep/test/openbug"
)

func TestAGapsCauseOutlastsARestart(t *testing.T) {
	r := afterOneSlot(t)
	a := r.hosts[0]
	r.keepAtThirdEncoder(8*time.Second, wire.Roomy, wire.Roomy, wire.Roomy)
	before := a.TimedSlots(r.ch, 101, 102)[0].Why
	a.mustOpen()
	r.run(5 * time.Second)
	switch after := a.TimedSlots(r.ch, 101, 102)[0].Why; {
	case r.stateOf(101) != "gap" || before == "" || after != "" && after != before:
		t.Errorf("the slot is %s because %q, and then because %q", r.stateOf(101), before, after)
	case after == "":
		openbug.Expect(t, "restart-forgets-gaps-causes", "has forgotten").Errorf("it has forgotten the cause %q", before)
	}
}
