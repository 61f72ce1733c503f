package transcoder

import (
	"slices"
	"time"
)

// Stores take a filled slot for a drop-out, in which the active input may have lost a cue, so a break that the other starts there airs.
// After a loss of sound alone the active input has lost none, and that break is the other's own. The slot is then better without its sound.

// twinWaits is how long after a break's start the active input's cue for it may still come.
const twinWaits = 500 * time.Millisecond

// noteBreak takes the start of each break that the feed states.
func (f *feed) noteBreak(at time.Duration) {
	f.breaks = slices.DeleteFunc(f.breaks, func(old time.Duration) bool { return old == at || old < f.clock.reading-keepFor })
	f.breaks = append(f.breaks[max(len(f.breaks)+1-mostHeardCues, 0):], at)
}

// wouldAirBreakOf reports whether the other input starts a break of its own in the slot that it is filling for the feed's lost sound.
// A feed that has since fallen silent may have lost the cue after all, and cannot make the slot.
func (f *feed) wouldAirBreakOf(other *feed) bool {
	now := other.clock.reading
	n := f.cfg.Segment.Into(now)
	lostOnlySound := f.soundLostIn != 0 && f.now.Mono-f.clock.at < picturesPause
	return lostOnlySound && f.fill.gives(other.which, n) && slices.ContainsFunc(other.breaks, func(at time.Duration) bool {
		isTwin := func(own time.Duration) bool { return (own - at).Abs() < silence }
		isDue := f.cfg.Segment.Into(at+rounding) == n && now >= min(at+twinWaits, f.cfg.Segment.Times(n+1)-picturesPause)
		return isDue && !slices.ContainsFunc(f.breaks, isTwin)
	})
}
