package probe

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestARunIsAwaitedForAsLongAsItAnswers(t *testing.T) {
	const limit = time.Minute
	for name, c := range map[string]struct {
		run          string
		answers, end time.Duration
		thenRefuses  bool
	}{
		"it goes on":               {"a run", time.Hour, limit, false},
		"it is killed":             {"a run", 10 * time.Second, 10 * time.Second, true},
		"its host goes":            {"a run", 10 * time.Second, 10*time.Second + nextAnswer, false},
		"it was dead":              {"a run", 0, 0, true},
		"a firewall drops probes":  {"a run", 0, firstAnswer, false},
		"another run has its port": {"a run too", time.Hour, firstAnswer, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			store, encoder := net.Pipe()
			defer store.Close()
			began := time.Now()
			go func() {
				defer encoder.Close()
				datagram := make([]byte, 100)
				for {
					size, err := encoder.Read(datagram)
					runs := time.Since(began) < c.answers
					if err != nil || !runs && c.thenRefuses {
						return
					}
					if runs && IsFor(datagram[:size], c.run) {
						_, _ = encoder.Write(datagram[:size])
					}
				}
			}()
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			if awaitEnd(ctx, store, "a run"); (time.Since(began) - c.end).Abs() > every {
				t.Errorf("%s, and it was awaited for %v; want %v", name, time.Since(began), c.end)
			}
		})
	}
}
