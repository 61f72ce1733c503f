package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// In slot 110 one site's copy is damaged, and comes a second before the other two. If their encoders are over a segment behind,
// they send them only when their stores' replies allow it, and meanwhile state their evidence in progress reports.
func TestDamageThatOneSiteCannotSeeLosesOnOverloadedStores(t *testing.T) {
	const whole, damaged, last = 1, 2, 110
	valueOf := func(n timeline.Slot, payload byte) outcome.Value { return outcome.Of([]byte{byte(n), payload}) }
	for _, c := range []struct{ overloaded, behind bool }{{false, false}, {true, false}, {true, true}} {
		r, overloaded := afterOneSlot(t), c.overloaded
		isPutOff := func(h *host) bool {
			reply, _ := h.Reply(r.ch)
			return reply.Later != nil && len(reply.Later[0]) > 0 && reply.Later[0][0].From <= last
		}
		var held []wire.HeldEvidence
		runTo := func(end time.Time) {
			for ; r.now.Wall.Before(end); r.run(StateEvery) {
				for site, h := range r.hosts {
					h.news().Clock.Saturated = overloaded
					report := wire.ProgressReport{Timed: true, Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{{{From: last, To: last + 1}}}}
					if site > 0 && isPutOff(h) {
						report.Held = held
					}
					h.State(r.ch, Stated("encoder", report), r.now)
				}
			}
		}
		deliver := func(n timeline.Slot, payload byte, hosts ...*host) {
			for _, h := range hosts {
				ref := Ref{Channel: r.ch, Slot: n}
				_, err := h.Begin(ref, h.now)
				h.check(err)
				h.NoteEvidence(ref, outcome.Evidence{Measured: true, Fingerprint: uint64(n)<<8 | uint64(payload), Size: 1000}, h.now)
				h.check(h.Complete(ref, Copy{Value: valueOf(n, payload), At: Location{First: 1, File: 3, Offset: uint32(n)}}, initSegment, h.now))
			}
		}
		for n := timeline.Slot(101); n < last; n++ {
			runTo(r.ch.Start(n + 1))
			deliver(n, whole, r.hosts...)
		}
		if runTo(r.ch.Start(last + 1)); c.behind {
			for _, h := range r.hosts {
				h.channelList[0].tracks[0].Differs = true
			}
			runTo(r.ch.Start(last + 2).Add(StateEvery))
		}
		deliver(last, damaged, r.hosts[0])
		held = []wire.HeldEvidence{{Slot: last, Evidence: outcome.Evidence{Measured: true, Fingerprint: last<<8 | whole, Size: 1000}}}
		runTo(r.now.Wall.Add(time.Second))
		r.finishFetches()
		for _, h := range r.hosts[1:] {
			if !isPutOff(h) {
				deliver(last, whole, h)
			}
		}
		runTo(r.now.Wall.Add(2 * time.Second))
		if c.behind {
			r.finishFetches()
			runTo(r.now.Wall.Add(time.Second))
		}
		if aired := r.hosts[1].Slots(r.ch, last, last+1)[0].Tracks[0].Digest; aired != valueOf(last, whole).Digest {
			t.Errorf("overloaded: %v; the slot is %s, and not the whole copy", overloaded, r.stateOf(last))
		}
	}
}
