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

func TestProbesGetAHundredthOfALargeStoresTime(t *testing.T) {
	for took, want := range map[time.Duration]int{5 * time.Millisecond: 20, 250 * time.Millisecond: 8} {
		synctest.Test(t, func(t *testing.T) {
			h, findings := health{until: -1 << 62}, 0
			for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(time.Millisecond) {
				h.check(func() []string { findings++; time.Sleep(took); return nil })
			}
			if findings != want {
				t.Errorf("%d findings of %v each in 10 s; want %d", findings, took, want)
			}
		})
	}
}
