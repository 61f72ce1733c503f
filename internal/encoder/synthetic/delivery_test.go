package synthetic_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

func answerAll(status int) func(*synthetic.Upload) (int, bool) {
	return func(*synthetic.Upload) (int, bool) { return status, true }
}

func TestInitGoesBeforeTheChannelStarts(t *testing.T) {
	w := newWorld(t, start, func(c *config.Cluster) { c.Channels[0].First += 100 })
	w.run(3 * segment)
	if len(w.requests) != len(w.ch.Tracks) || len(w.inits) != len(w.ch.Tracks) {
		t.Errorf("%d requests and %d init segments, want one for each track", len(w.requests), len(w.inits))
	}
}

func TestInitIsSentAgainAfter412(t *testing.T) {
	w := newWorld(t, start, nil)
	w.run(3 * time.Second)
	clear(w.inits)
	w.run(2*segment + 150*ms)
	w.expect("C", "C")
}

func TestTwoMinutesAreKeptAndTheLiveWindowIsResentFirst(t *testing.T) {
	const back = 61 // the slot in which the store is back
	for _, status := range []int{synthetic.NoAnswer, http.StatusServiceUnavailable} {
		w := newWorld(t, start, nil)
		w.run(segment + 500*ms)
		w.refuse = answerAll(status)
		before := len(w.requests)
		w.run(back*segment + 400*ms)
		if tries, most := len(w.requests)-before, back*25; tries > most {
			t.Errorf("status %d: %d tries in %d slots, want at most %d", status, tries, back, most)
		}
		w.expectPending(1, back+1)
		w.refuse = nil
		w.run((back+2)*segment + 400*ms)
		w.expect(strings.Split(strings.Repeat("C", back+2), "")...)
		w.expectPending(back+2, back+3)
		for track := range w.ch.Tracks {
			began := func(i int64) time.Duration { return w.taken(track, i)[0].began }
			order := []int64{back - 3, back - 4, back - 8, back - 12, 1, 2, 30, back - 15}
			if !slices.IsSortedFunc(order, func(a, b int64) int { return int(began(a) - began(b)) }) {
				t.Errorf("status %d, track %d: slots did not go in the order %v", status, track, order)
			}
		}
	}
}

func TestWhatIsOlderThanTheBudgetIsGivenUp(t *testing.T) {
	w := newWorld(t, start, func(c *config.Cluster) { c.Sites[0].Encoders[0].Keep = 4 * segment })
	w.run(segment + 500*ms)
	w.refuse = answerAll(synthetic.NoAnswer)
	w.run(9*segment + 400*ms)
	w.expectPending(4, 10)
	w.refuse = nil
	w.run(10*segment + 200*ms)
	w.expect(strings.Split("C---CCCCCC", "")...)
	if w.encoder.Count(synthetic.Abandoned) != int64(3*len(w.ch.Tracks)) {
		t.Errorf("%d segments were reported as given up", w.encoder.Count(synthetic.Abandoned))
	}
}

func TestASegmentThatIsRefusedForGoodIsNotPendingAndHoldsUpNoOther(t *testing.T) {
	w := newWorld(t, start, nil)
	w.run(segment + 500*ms)
	w.refuse = answerAll(synthetic.NoAnswer)
	w.run(4*segment + 400*ms)
	w.refuse = func(u *synthetic.Upload) (int, bool) { return http.StatusBadRequest, u.Slot == w.ch.First+3 }
	w.run(5*segment + 400*ms)
	w.expect("C", "C", "C", "-", "C")
	w.expectPending(5, 6)
}

func TestBacklogNeverCrowdsOutLiveSegments(t *testing.T) {
	t.Run("small", func(t *testing.T) { checkBacklog(t, 0.001, 96) })
	t.Run("real size", func(t *testing.T) { checkBacklog(t, 1, 48) })
}

func checkBacklog(t *testing.T, scale float64, most int) {
	w := newWorld(t, start, func(c *config.Cluster) {
		for i := 1; i < 20; i++ {
			c.Channels = append(c.Channels, local.ReferenceChannel(i, scale, start))
		}
	})
	w.run(500 * ms)
	w.refuse = answerAll(synthetic.NoAnswer)
	w.run(6*segment + time.Second)
	w.refuse = nil
	before := len(w.requests)
	w.run(6*segment + 1800*ms)

	old, lastLive, firstOld := map[time.Duration]int{}, time.Duration(0), time.Hour
	for _, r := range w.requests[before:] {
		if !r.Init && r.Slot < w.ch.First+5 {
			old[r.began]++
			firstOld = min(firstOld, r.began)
		} else if r.Slot == w.ch.First+5 {
			lastLive = r.began
		}
	}
	total := 0
	for at, count := range old {
		if total += count; count > most {
			t.Errorf("%d old segments went at once at %s", count, at)
		}
	}
	if total != 20*6*5 || lastLive > firstOld {
		t.Errorf("%d old segments from %s, and live ones until %s", total, firstOld, lastLive)
	}
}

func TestARefusedTrackHarmsNoOther(t *testing.T) {
	w := newWorld(t, start, nil)
	w.refuse = func(u *synthetic.Upload) (int, bool) { return http.StatusPreconditionFailed, u.Track == 0 }
	w.run(3*segment + 200*ms)
	w.expectTrack(0, "-", "-", "-")
	w.expectTrack(1, "C", "C", "C")
	if log := w.log.String(); !strings.Contains(log, "status=412") || strings.Count(log, "\n") != 1 {
		t.Errorf("logged:\n%s", log)
	}
}

func (w *world) change(edit func(*config.Cluster)) {
	next := *w.cluster
	next.Channels = nil
	for _, ch := range w.cluster.Channels {
		clone := *ch
		next.Channels = append(next.Channels, &clone)
	}
	edit(&next)
	w.cluster = &next
	w.source.Reconfigure(&next, w.start.Add(w.now))
	w.encoder.Reconfigure(&next)
}

func TestEachSlotGoesToTheStoreThatOwnsIt(t *testing.T) {
	w := newWorld(t, start, nil)
	w.run(1500 * ms)
	handover := start.Add(3 * segment)
	w.change(func(c *config.Cluster) {
		c.Sites[0].Stores = []config.Store{{Name: "s", Until: handover}, {Name: "next", From: handover}}
	})
	w.run(5*segment + 200*ms)
	w.expect("C", "C", "C", "C", "C")
	for _, r := range w.requests {
		if r.status == http.StatusPreconditionFailed || !r.Init && (r.Store == "next") != (r.Slot >= w.ch.First+3) {
			t.Errorf("%s went to %s, which answered %d", r.AppendPath(nil), r.Store, r.status)
		}
	}
}

func TestChannelsComeAndGo(t *testing.T) {
	w := newWorld(t, start, nil)
	w.run(1500 * ms)
	added := local.ReferenceChannel(1, 0.05, start.Add(2*segment))
	w.change(func(c *config.Cluster) {
		c.Channels[0].End = c.Channels[0].First + 3
		c.Channels = append(c.Channels, added)
	})
	w.run(4*segment + 1500*ms)
	w.expect("C", "C", "C", "-")

	w.change(func(c *config.Cluster) { c.Channels = slices.Delete(c.Channels, 1, 2) })
	w.run(6 * segment)
	if len(w.open) > 0 {
		t.Errorf("%d uploads of a removed channel were never ended", len(w.open))
	}
	w.ch = added
	w.expectTrack(0, "-", "-", "C", "C", "S", "-")
}

func TestTheStoresReplySortsTheBacklog(t *testing.T) {
	w := newWorld(t, start, nil)
	w.run(segment + 500*ms)
	w.refuse = answerAll(synthetic.NoAnswer)
	w.run(8*segment + 400*ms)
	first := w.ch.SlotAt(start)
	each := func(from, to int64) [][]wire.Pending {
		return slices.Repeat([][]wire.Pending{{{From: first + from, To: first + to}}}, len(w.ch.Tracks))
	}
	w.encoder.Replied("s", []wire.Reply{{Channel: w.ch.ID(), Done: each(1, 3), Urgent: each(3, 4), Later: each(4, 5)}})
	w.refuse = nil
	w.run(10*segment + 400*ms)
	if done, later := len(w.taken(0, 1))+len(w.taken(0, 2)), len(w.taken(0, 4)); done+later > 0 {
		t.Errorf("%d slots were sent that were done with, and %d that were put off", done, later)
	}
	if urgent, newer := w.taken(0, 3)[0].began, w.taken(0, 6)[0].began; urgent > newer {
		t.Errorf("the urgent slot went at %v, and a newer one at %v", urgent, newer)
	}
	if pending := w.stated[0].Pending[0]; pending[0] != each(4, 5)[0][0] {
		t.Errorf("it owes %v; want first the slot that was put off", pending)
	}
	w.encoder.Replied("s", nil)
	if w.run(11*segment + 400*ms); len(w.taken(0, 4)) != 1 {
		t.Error("a slot stayed behind when it was no longer put off")
	}
}

func TestUploadsThatTimeOutStayPending(t *testing.T) {
	w := newWorld(t, start, nil)
	w.run(segment + 500*ms)
	w.refuse = answerAll(http.StatusRequestTimeout)
	w.run(5*segment + 400*ms)
	w.expectPending(1, 6)
}
