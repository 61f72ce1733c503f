package hedge

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestASourceIsPassedOverByWhatItDelivers(t *testing.T) {
	const silent, slow = 250 * time.Millisecond, time.Second
	for _, c := range []struct {
		sources, blamed string
		took            time.Duration
		won             bool
	}{
		{"good hung", "", 0, true},
		{"broken good", "broken", 0, true},
		{"hung hung good", "hung hung", 2 * silent, true},
		{"trickling good", "trickling", slow, true},
		{"broken broken", "broken broken", 0, false},
		{"hung", "", time.Minute, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			rest, began := strings.Fields(c.sources), time.Now()
			var blamed []string
			_, won := Race[string, int]{
				Silent: silent, Slow: slow,
				Next: func() (next string, ok bool) {
					if ok = len(rest) > 0; ok {
						next, rest = rest[0], rest[1:]
					}
					return next, ok
				},
				Try: func(ctx context.Context, source string) (int, error) {
					switch source {
					case "good":
						return 1, nil
					case "broken":
						return 0, errors.New(source)
					case "trickling":
						Answering(ctx)
					}
					<-ctx.Done()
					return 0, ctx.Err()
				},
				Failed:    func(source string, _ error) { blamed = append(blamed, source) },
				Overtaken: func(source string) { blamed = append(blamed, source) },
			}.Run(ctx)
			if won != c.won || time.Since(began) != c.took || strings.Join(blamed, " ") != c.blamed {
				t.Errorf("%+v: won %v after %s, blaming %v", c, won, time.Since(began), blamed)
			}
		})
	}
}
