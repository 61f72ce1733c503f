package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
)

// withOldGaps returns a trio, and a lag beyond max_source_skew at which its slots are gaps.
func withOldGaps(t *testing.T) (r *trio, lag time.Duration) {
	r = withGaps(t)
	lag = r.cluster.MaxSourceSkew + time.Minute
	r.feed(lag)
	return r, lag
}

// expectDoubted checks that the archives are offered the copies of [from, to] with the mark that keeps them out of clips.
func (h *host) expectDoubted(from, to timeline.Slot, content string) {
	h.tb.Helper()
	for n := from; n <= to; n++ {
		if offer := h.offerOf(n); offer.Value != lateValue(content) || !offer.Doubted {
			h.tb.Errorf("of slot %d, %s offers %+v", n, h.name, offer)
		}
	}
}

func TestAnEncoderWithASlowClockLeavesOnlyDoubtedCopies(t *testing.T) {
	for name, then := range map[string]func(a *host, lag time.Duration){
		"it stops":               func(*host, time.Duration) {},
		"its clock is put right": func(a *host, _ time.Duration) { a.sendBehind(a.ch.Duration(), "live") },
		"its store restarts": func(a *host, lag time.Duration) {
			a.feed(time.Second)
			a.mustOpen()
			a.sendBehind(lag, "pictures of now")
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, lag := withOldGaps(t)
			n := r.hosts[0].sendBehind(lag, "pictures of now")
			then(r.hosts[0], lag)
			r.feed(10 * time.Second)
			r.hosts[0].expectDoubted(n-4, n, "pictures of now")

			r.hosts[0].sendLate(n, "the true pictures")
			r.feed(15 * time.Second)
			r.hosts[0].expectLate(n, "the true pictures")
		})
	}
}

// Such a backlog cannot be told from a slow clock.
func TestAnOldBacklogThatGainsNothingIsKeptAsDoubted(t *testing.T) {
	r, lag := withOldGaps(t)
	a, n := r.hosts[0], timeline.Slot(0)
	for range 5 {
		n = a.sendBehind(lag, "kept")
	}
	r.feed(r.ch.Duration())
	a.expectDoubted(n-24, n, "kept")
}

func TestAnOldBacklogIsKeptFromItsStart(t *testing.T) {
	for _, every := range []time.Duration{0, 500 * time.Millisecond, 1600 * time.Millisecond} {
		r, lag := withOldGaps(t)
		from := r.ch.SlotAt(r.now.Wall.Add(-lag))
		for n := from; n < from+20; n++ {
			r.hosts[0].sendLate(n, "kept")
			r.run(every)
		}
		r.feed(15 * time.Second)
		for n := from; n < from+20; n++ {
			r.hosts[0].expectLate(n, "kept")
		}
	}
}
