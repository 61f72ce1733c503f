package origin_test

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func TestADelayHoldsAtTheEndThoughThePlanDoesNotSayThatTheSourceIsLate(t *testing.T) {
	var early int
	simulate(t, func(r *rig) {
		r.pass(40 * time.Second)
		r.ch = r.ch.EndingAt(r.edge + 1)
		r.addOutput(config.Output{Delay: time.Minute})
		r.get(uk(r.segmentPath(r.edge - 5))).is(404) // no more is lost than the source is late
		early = r.get(uk(r.segmentPath(r.edge - 20))).response.Load().Status
	})
	if early != 404 {
		openbug.Expect(t, "delay-lost-without-a-quorum", "gets 200").Errorf("a segment that is not due gets %d", early)
	}
}
