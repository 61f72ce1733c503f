package store

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

// never is a time long before any other.
const never = -1000 * time.Hour

// stopwatch measures running time, which passes only while the store gets to run. A tick that comes
// late adds little more than one that comes on time. So for a store that is paused or starved, and
// has not got round to reading what it was sent, nobody has been silent for long.
type stopwatch struct {
	ran       time.Duration // at the last tick
	tickedAt  time.Duration // monotonic
	resumedAt time.Duration // running time; the end of the last pause
	lateAt    time.Duration // monotonic; the last tick that came too late to count in full
	calmAt    time.Duration // monotonic; three times the time that ticks have lost lies before it
}

func (w *stopwatch) read(now time.Duration) time.Duration {
	return w.ran + min(now-w.tickedAt, policy.MaxTickCredit)
}

func (w *stopwatch) tick(now time.Duration) {
	if lost := now - w.tickedAt - policy.MaxTickCredit; lost > 0 {
		w.lateAt, w.calmAt = now, min(max(w.calmAt, now)+3*lost, now+policy.CaughtUp+policy.MaxBacklogTime)
	}
	w.ran, w.tickedAt = w.read(now), now
}

// call notes the time between two calls of the store. A store that is only busy is called all the time.
func (w *stopwatch) call(last, now time.Duration) {
	if now-last > policy.Pause {
		w.tick(now)
		w.resumedAt = w.ran
	}
}

// Overworked reports whether work is queueing for the store just now. Its host says so to the encoder,
// which then holds back all that is not live.
func (s *Store) Overworked(now timeline.Instant) bool {
	s.advance(now)
	return s.overworked()
}

func (s *Store) overworked() bool {
	w := &s.stopwatch
	return s.since(w.tickedAt) > policy.MaxTickCredit || w.lateAt == w.tickedAt
}

// behind reports whether the store has lately been overworked. It then leaves out what can wait, and
// does not take others for late.
func (s *Store) overloaded() bool {
	return s.overworked() || s.since(s.stopwatch.lateAt) < policy.CaughtUp || s.now.Mono < s.stopwatch.calmAt
}

// backlog time returns how much longer the store will be behind than after a mere hiccup. Work comes in bursts,
// as slots end. Backlog time last from one burst to the next, so that others do not take each lull for a recovery.
func (s *Store) backlogTime() time.Duration {
	return max(-s.since(s.stopwatch.calmAt)-policy.CaughtUp, 0)
}

func (s *Store) running() time.Duration { return s.stopwatch.read(s.now.Mono) }

// uptime returns the monotonic time since the store started.
func (s *Store) uptime() time.Duration { return s.since(s.startedAt) }

// ranSince returns the running time since an earlier reading of it.
func (s *Store) ranSince(t time.Duration) time.Duration { return s.running() - t }

// since returns the monotonic time since an earlier reading of it.
func (s *Store) since(t time.Duration) time.Duration { return s.now.Mono - t }

// justBack reports whether the store has started, or come out of a pause, too lately for an encoder to have found it again.
func (s *Store) justBack() bool { return s.ranSince(s.stopwatch.resumedAt) < policy.Comeback }

// ranThrough reports whether the store has run with no pause since slot n began.
func (ch *channel) ranThrough(n timeline.Slot) bool {
	return ch.late(n-1) <= ch.s.ranSince(ch.s.stopwatch.resumedAt)
}

// allOverloaded reports whether the voters of slot n are short of time, so that no two of them could decide it sooner alone.
func (ch *channel) allOverloaded(n timeline.Slot) bool {
	overloaded, well := 0, 0
	for site, p := range ch.membershipAt(n).peers {
		me := site == int(ch.s.site)
		switch {
		case me && ch.s.overloaded(), ch.s.live(p) && p.overloaded:
			overloaded++
		case me, ch.s.live(p):
			well++
		}
	}
	return overloaded > 0 && well < 2
}
