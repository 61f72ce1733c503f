package store

import (
	"errors"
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

func (r *trio) expectNoLate(from, to timeline.Slot, content string) {
	r.tb.Helper()
	for n := from; n <= to; n++ {
		for _, h := range r.hosts {
			if h.holdsLate(n, content) {
				r.tb.Errorf("%s keeps %q as the late copy of slot %d", h.name, content, n)
			}
		}
	}
}

func TestAnEncoderWithASlowClockLeavesNoLateCopy(t *testing.T) {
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
			r.expectNoLate(n-4, n+5, "pictures of now")

			r.hosts[0].sendLate(n, "the true pictures")
			r.feed(15 * time.Second)
			r.expectLate(n, "the true pictures")
		})
	}
}

func TestAnEncoderWhoseClockStaysSlowIsRefused(t *testing.T) {
	r, lag := withOldGaps(t)
	a, n := r.hosts[0], timeline.Slot(0)
	for range 3 {
		n = a.sendBehind(lag, "pictures of now")
	}
	r.feed(r.ch.Duration())
	_, err := a.Begin(Ref{Channel: r.ch, Slot: n + 1}, r.now)
	if !errors.Is(err, ErrTooLate) {
		t.Errorf("its sixteenth upload gets %v", err)
	}
	r.feed(r.ch.Duration())
	r.expectNoLate(n-14, n, "pictures of now")
	dropped := a.DiskStatus().Late.GivenUp
	if dropped != 15 {
		t.Errorf("it says that it has dropped %d of the 15 copies that it took", dropped)
	}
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
			if !r.hosts[1].holdsLate(n, "kept") {
				t.Errorf("with a slot every %v, slot %d of the backlog is not kept", every, n-from)
			}
		}
	}
}
