package ingest

import (
	"slices"
	"time"

	"lockstep/internal/timeline"
)

// An encoder that sends a segment in fewer than fewParts parts cuts them by size, which varies. Only
// the slot's end then says when it is late.
const fewParts = 4

// Pace learns how often a track's encoder delivers, so that a stall shows before the slot has ended.
// Times are monotonic, except for media times, which count from the epoch.
type Pace struct {
	slot          timeline.Slot    // the one that is awaited
	at, mediaTime time.Duration    // of the last delivery
	longest       time.Duration    // wait between deliveries, in this slot
	recent        [8]time.Duration // the same, in recent slots that were complete
}

// Advance notes that a copy which may still be complete has reached mediaTime. A resend is ignored.
func (p *Pace) Advance(slot timeline.Slot, mediaTime, now time.Duration) {
	if slot < p.slot {
		return
	}
	if p.at != 0 {
		p.longest = max(p.longest, now-p.at)
	}
	p.slot, p.at, p.mediaTime = slot, now, mediaTime
}

// End notes that the encoder has finished a slot.
func (p *Pace) End(c Copy, segment timeline.Ratio, now time.Duration) {
	if c.Slot < p.slot {
		return
	}
	if c.Verdict == Complete {
		p.recent[c.Slot&7] = p.longest
	}
	p.slot, p.at, p.mediaTime, p.longest = c.Slot+1, now, segment.Times(c.Slot+1), 0
}

// Due returns the slot that is awaited, and when its next bytes should have come.
func (p *Pace) Due(segment timeline.Ratio) (timeline.Slot, time.Duration) {
	wait := segment.Times(p.slot+1) - p.mediaTime
	if usual := slices.Max(p.recent[:]); usual > 0 && usual <= segment.Times(1)/fewParts {
		wait = min(wait, usual)
	}
	return p.slot, p.at + wait
}

// Delay returns how far behind its media time the last delivery came, plus a constant.
func (p *Pace) Delay() time.Duration { return p.at - p.mediaTime }
