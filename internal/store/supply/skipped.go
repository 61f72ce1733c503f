package supply

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// A low-latency player holds three parts, so it would stall for a lost part that had a segment's deadline. That deadline is for an encoder
// that may only be late. One that has gone on to later parts, on time, has skipped the part, and its site says "no copy" half a part after its end.
// If no site has it by then, it is a gap. That goes only for an encoder that reports what it still owes, since another may yet send the part.

// partDeadline is how long after its end a skipped part may still come.
func (ch *Channel) partDeadline() time.Duration { return ch.Cfg.Duration() / 2 }

// passing is when an encoder went on from a part to a later one.
type passing struct {
	next timeline.Slot // one past the part
	at   time.Duration // running time
}

// notePassed takes the start of an upload of part n. After a longer break than a player holds, a backlog may follow it in any order.
func (t *Track) notePassed(n timeline.Slot) {
	ch := t.ch
	if !ch.Cfg.HasParts() || t.IsText() || n-t.begun > policy.HeldParts || ch.Late(n) > ch.Cfg.Duration() {
		return
	}
	for part := t.begun; part < n; part++ {
		t.passed[part&7] = passing{part + 1, ch.Clock.Running()}
	}
}

// skips reports whether the encoder has gone past part n, and has had the time to send that too.
func (t *Track) skips(n timeline.Slot) bool {
	ch, passed := t.ch, t.passed[n&7]
	if passed.next != n+1 || !ch.EncoderReports() || ch.Refusing() || ch.Clock.Overloaded() || !ch.RanThrough(n) {
		return false
	}
	return ch.Late(n) >= ch.partDeadline() && ch.Clock.RanSince(passed.at) >= policy.Overtake
}

// OpenSkipped starts a range for each part that the encoder has skipped. One that was never begun has none.
func (ch *Channel) OpenSkipped() {
	if !ch.Cfg.HasParts() {
		return
	}
	for _, t := range ch.tracks {
		for n := max(t.begun-policy.HeldParts-1, ch.Cfg.First); n < t.begun; n++ {
			if t.skips(n) && ch.Cfg.Carries(int(t.Index), n) {
				t.Undecided(n, ch.Horizon())
			}
		}
	}
}

// HurryPart says in the scene of a part whether it may be given up before the deadline. A site whose input is later has until its own.
func (t *Track) HurryPart(sp *slots.Span, scene *policy.Scene) {
	ch, n := t.ch, sp.From
	if !ch.Cfg.HasParts() || t.IsText() || scene.Overdue || sp.To > n+1 || sp.Val.HasMedia() {
		return
	}
	scene.Due = min(scene.Due, scene.Now+max(ch.partDeadline()-scene.Late, policy.Tick))
	scene.Skipped = t.skips(n)
	for _, p := range ch.MembershipAt(n).Peers {
		ps := ch.statusOf(p)
		if p.Live() && (!ps.current() || ps.sourceNow(ch.Clock) < ch.Cfg.Segment.Times(n+1)+ch.partDeadline()) {
			scene.Skipped = false
		}
	}
}
