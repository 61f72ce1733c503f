package packager

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/protocol/witness"
)

// watch plays ten slots of 2 s to a viewer who asks as each is listed. The stores lease as real ones do.
// It returns the questions, and the least of a lease that was left at a listing.
func watch(ask func(*Packager, string, timeline.Instant)) (questions int64, leastLeft time.Duration) {
	const slot, lag, margin = 2 * time.Second, 160 * time.Millisecond, 150 * time.Millisecond
	r, now := newRig(nil), start
	tell := func(store string, m wire.Message) {
		_ = r.Receive(store, wire.Seal(wire.Header{Mine: witness.Stamp{Boot: 1, Position: 9}, Echo: now.Mono}, r.body(m)), now)
		r.Flush(now)
	}
	leastLeft = time.Hour
	for since := time.Duration(0); since < 10*slot; since += TickEvery {
		now.Mono = start.Mono + since
		open := 101 + timeline.Slot(since/slot)
		if since%slot == lag {
			if tell("a", gaps(open-1, open)); since > slot {
				leastLeft = min(leastLeft, r.view.FreshUntil-now.Mono)
			}
			ask(r.Packager, "news", now)
		}
		r.last = nil
		if r.Tick(now); r.last == nil {
			continue
		}
		for _, store := range []string{"a", "b"} {
			a, left := answer(store, r.view.Edge+1), slot-since%slot-margin
			a.Question, a.Slot, a.Leases = *r.last, open, [2]time.Duration{max(left, 0), min(left+slot, slot)}
			tell(store, a)
		}
	}
	return r.questions, leastLeft
}

func TestBlockingReloadsCostOneQuestionInASlotAndTheirAnswersMayBeKept(t *testing.T) {
	polled, _ := watch((*Packager).Ask)
	awaited, left := watch((*Packager).Await)
	if polled < 25 || awaited > 11 {
		t.Errorf("in ten slots, polls took %d questions and blocking reloads %d", polled, awaited)
	}
	if left <= 1250*time.Millisecond {
		t.Errorf("a slot was listed with only %v of a lease left, which is no room for max-age=1", left)
	}
}
