package console

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestASlowAnswerHoldsUpNoPageUnlessTheLastIsTooOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const life, takes = time.Second, 2 * time.Second
		var s shared[int32]
		var asked atomic.Int32
		expect := func(want int32, within time.Duration) {
			t.Helper()
			began := time.Now()
			got := s.get(life, func() int32 {
				defer time.Sleep(takes)
				return asked.Add(1)
			})
			if got != want || time.Since(began) > within {
				t.Errorf("got answer %d after %v, and want %d within %v", got, time.Since(began), want, within)
			}
		}
		expect(1, takes)
		expect(1, 0)
		time.Sleep(2 * life)
		expect(1, takes/10)
		expect(1, 0)
		time.Sleep(takes)
		expect(2, 0)
		time.Sleep(time.Minute)
		expect(3, takes)
	})
}
