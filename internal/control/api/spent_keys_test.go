package api

import (
	"fmt"
	"testing"

	"lockstep/internal/control/state"
)

func TestARecoveredLogKnowsAsManyIdempotencyKeysAsOneThatWasNeverLost(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	fire := func(status int, key string) {
		c.admin().expect(status, "POST /v1/channels/news/cues", `{"in": "10m", "duration": "30s"}`, "Idempotency-Key", key)
	}
	others := 0
	callOthers := func(count int) {
		for range count {
			others++
			c.commit(&state.Change{Receipt: &state.Receipt{Key: fmt.Sprint(others), Answer: "{}"}})
		}
	}
	const after = 100
	c.recoverFrom(c.loseLog(func() {
		callOthers(after)
		fire(201, "old")
		callOthers(state.MaxReceipts - 1 - after)
	}, "north-0"))
	fire(409, "old")
	callOthers(after)
	fire(409, "old")
}
