package store

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
)

// Two sites lose the primary within a slot, say so, and then fill it with the same bytes from the backup.
func TestSitesThatFillASlotAfterLosingItStillAwaitTheActiveInput(t *testing.T) {
	const n = 101
	for slow := range outcome.Sites {
		for _, primaryComes := range []bool{true, false} {
			r := afterOneSlot(t)
			ref := Ref{Channel: r.ch, Track: 0, Slot: n}
			send := func(h *host, input uint8) outcome.Digest {
				v := outcome.Of([]byte{input})
				_, err := h.Begin(ref, h.now)
				h.check(err)
				h.NoteEvidence(ref, outcome.Evidence{Measured: true, Input: input, Fingerprint: 1 + uint64(input), Size: 1000}, h.now)
				h.check(h.Complete(ref, Copy{Value: v, At: Location{First: 1, File: 3}}, initSegment, h.now))
				return v.Digest
			}
			others := []*host{r.hosts[(slow+1)%outcome.Sites], r.hosts[(slow+2)%outcome.Sites]}
			r.feed(r.ch.Start(n + 1).Sub(r.now.Wall))
			others[0].Short(ref, r.now)
			others[1].Short(ref, r.now)
			r.feed(200 * time.Millisecond)
			send(others[0], 1)
			want := send(others[1], 1)
			r.feed(400 * time.Millisecond)
			if primaryComes {
				want = send(r.hosts[slow], 0)
			} else {
				r.hosts[slow].Short(ref, r.now)
			}
			r.feed(time.Second)
			if got := r.hosts[0].Slots(r.ch, n, n+1)[0].Tracks[0]; got.Digest != want {
				t.Errorf("site %d has the primary: %v; the outcome is %+v", slow, primaryComes, got)
			}
		}
	}
}
