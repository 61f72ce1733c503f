package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
)

func TestARecordHasOnlyTheFlawsThatAnotherSiteMadeUpFor(t *testing.T) {
	r := afterOneSlot(t)
	r.deliver(101, "", "", "")
	r.deliver(102, "whole", "whole", "whole")
	r.deliver(103, "", "whole", "whole")
	r.deliver(104, "whole", "whole", "whole")
	r.run(time.Second)
	if r.stateOf(101) != "gap" {
		t.Fatalf("the slot that every site lacks is %s", r.stateOf(101))
	}
	if got := r.hosts[0].Status(r.now).Channels[0].Record.Flawed; !slices.Equal(got, span.Range[timeline.Slot](103, 104)) {
		t.Errorf("its flaws are %v", got)
	}
}
