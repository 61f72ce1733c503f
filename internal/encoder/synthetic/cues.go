package synthetic

import (
	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/media/timeline"
)

// Cue passes a section on to the site's store. It does not keep the slice.
func (e *Encoder) Cue(c feed.Cue, now timeline.Instant) {
	ch := e.byID[c.Channel]
	if ch == nil {
		e.alarms.raise(Stray, 1)
		return
	}
	ch.readClock(now)
	if err := ch.out.Cue(c.Section, ch.offset); err != nil {
		e.Unreadable(err)
	}
}
