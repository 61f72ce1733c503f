package origin_test

import (
	"math"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/packager"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// decideAhead has every slot say that two sites find the source so far ahead. The third is down.
func (r *rig) decideAhead(ahead time.Duration) {
	record := &presentation.Record{Version: outcome.Newest}
	record.NoteAhead(0, ahead, 0)
	record.NoteAhead(2, ahead, 0)
	r.nameRecord(record.Encode())
}

func TestADelayHoldsAtTheEndThoughThePlanDoesNotSayThatTheSourceIsLate(t *testing.T) {
	simulate(t, func(r *rig) {
		r.decideAhead(-40 * time.Second)
		r.pass(40 * time.Second)
		r.ch = r.ch.EndingAt(r.edge + 1)
		r.addOutput(config.Output{Delay: time.Minute})
		r.get(uk(r.segmentPath(r.edge - 5))).is(404)
		r.get(uk(r.segmentPath(r.edge - 20))).is(404)
		r.get(uk(playlist)).endsAt(r.edge - 30)
		r.pass(10 * time.Second)
		r.get(uk(playlist)).endsAt(r.edge - 25)
		r.get("/time?channel=news").has(time.Now().Add(-40 * time.Second).UTC().Format("2006-01-02T15:04:05"))
	})
}

func TestWithNoSlotAtHandADelayAllowsForTheLatestSource(t *testing.T) {
	simulate(t, func(r *rig) {
		r.ch = r.ch.EndingAt(r.edge + 1)
		r.origin.Reconfigure(&config.Cluster{Channels: []*config.Channel{r.ch}, Window: window, MaxSourceSkew: time.Minute, Outputs: []config.Output{{Name: "uk", Delay: time.Minute}}})
		r.origin.Publish(packager.View{Channel: r.ch, Edge: r.ch.First - 1, EndMissing: true, FreshUntil: math.MaxInt64})
		r.get(uk(r.segmentPath(r.edge - 55))).held()
		r.get(uk(r.segmentPath(r.edge - 65))).is(200)
	})
}
