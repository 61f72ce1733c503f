package transfer

import (
	"testing"
	"time"

	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// The link has one queue, which envelopes share. Its peer's clock has another origin, and stands still once.
func TestBackgroundBytesFillALinkAndKeepItsQueueShort(t *testing.T) {
	const size, roundTrip, span = 256 << 10, 60 * time.Millisecond, 10 * time.Second
	for _, rate := range []int64{40 << 20, 400 << 20} { // bytes a second
		var h headroom
		var in health.Inbound
		var arrivals []time.Duration
		var now, free, worst time.Duration
		var moved int64
		for offset := time.Hour; now < span; arrivals = arrivals[1:] {
			for int64(len(arrivals))*size < policy.HushFlow+h.left(now) {
				free = max(free, now) + time.Duration(size*int64(time.Second)/rate)
				arrivals = append(arrivals, free+roundTrip)
				worst = max(worst, free-now)
			}
			if now = arrivals[0]; now > span/2 {
				offset = time.Hour + time.Second
			}
			queue := max(0, free-now)
			in.Note(offset+queue, queue+time.Duration(moved/size%4)*policy.Heartbeat/3)
			h.judge(size, true, in.Queue, now)
			moved += size
		}
		if share := float64(moved) / float64(rate) / span.Seconds(); share < 0.85 || worst > 5*policy.HushTime {
			t.Errorf("at %d MiB/s they took %.0f%% of the link, and queued for up to %v", rate>>20, 100*share, worst)
		}
	}
}

func TestAFlowSettlesAtWhatItsLinkDeliversPromptly(t *testing.T) {
	const size = 1 << 20
	for _, rate := range []int64{40 << 20, 200 << 20} { // bytes a second
		var s Scheduler
		var began []time.Duration
		from, flow := &health.Peer{}, &s.flows[policy.CatchUpFetch][0]
		for now := time.Duration(0); now < 20*time.Second; began = began[1:] {
			for ; s.HasRoom(policy.CatchUpFetch, from); began = append(began, now) {
				flow.begin(size)
			}
			now += time.Second * size / time.Duration(rate)
			flow.end(size, now-began[0])
			if queued := time.Duration(flow.bytes * int64(time.Second) / rate); now > 5*time.Second && (queued < policy.FlowTime/4 || queued > 2*policy.FlowTime) {
				t.Fatalf("at %d MiB/s, %v of bytes are under way after %v", rate>>20, queued, now)
			}
		}
	}
}
