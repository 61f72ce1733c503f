package storenode

import (
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/store/policy"
)

func TestProbesShareAFindingOnlyForAMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h health
		h.until = -1 << 62
		findings := 0
		find := func() []string { findings++; return make([]string, findings) }
		for range 100 {
			h.check(find)
		}
		time.Sleep(policy.Chores)
		if problems := h.check(find); len(problems) != 2 {
			t.Errorf("it answered with finding %d; want the second", len(problems))
		}
	})
}
