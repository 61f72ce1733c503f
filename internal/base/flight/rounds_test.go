package flight

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallersShareOnlyARoundThatStartsAfterTheyAsk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			rounds  Rounds[int]
			started int
			callers sync.WaitGroup
		)
		work := func(ctx context.Context) (int, error) {
			started++
			time.Sleep(time.Second)
			return started, ctx.Err()
		}
		got := make([]int, 4)
		for i, patience := range []time.Duration{time.Hour, time.Millisecond, time.Hour, time.Hour} {
			callers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				got[i], _ = rounds.Do(ctx, work)
			})
			time.Sleep(100 * time.Millisecond)
		}
		callers.Wait()
		if !slices.Equal(got, []int{1, 0, 2, 2}) {
			t.Errorf("they got the results of rounds %v", got)
		}
	})
}
