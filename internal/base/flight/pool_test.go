package flight

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestEveryBoundSheds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool[string, string](t.Context(), Limits{Running: 1, Jobs: 2, Callers: 3, Queued: time.Second, Timeout: 5 * time.Second})
		var mu sync.Mutex
		began, got := time.Now(), map[string]string{}
		do := func(caller, key string, takes time.Duration) {
			p.Do(key, func(ctx context.Context) (string, error) {
				select {
				case <-time.After(takes):
					return caller + "'s work", nil
				case <-ctx.Done():
					return "timeout", nil
				}
			}, func(value string, err error) {
				mu.Lock()
				defer mu.Unlock()
				if errors.Is(err, ErrShed) {
					value = "shed"
				}
				got[caller] += fmt.Sprint(value, " at ", time.Since(began))
			})
			synctest.Wait()
		}
		do("first", "a", 2*time.Second)
		do("queued", "b", 0)
		do("third job", "c", 0)
		do("joiner", "a", 0)
		do("fourth caller", "a", 0)
		time.Sleep(3 * time.Second)
		do("endless", "a", time.Hour)
		time.Sleep(time.Minute)

		mu.Lock()
		defer mu.Unlock()
		if want := map[string]string{
			"first": "first's work at 2s", "joiner": "first's work at 2s", "queued": "shed at 1s",
			"third job": "shed at 0s", "fourth caller": "shed at 0s", "endless": "timeout at 8s",
		}; !maps.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}
