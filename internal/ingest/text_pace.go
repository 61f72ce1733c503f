package ingest

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// textPace tells subtitles that are always late from a backlog. Pictures may wait for a backlog, since it
// catches up. Subtitles that only keep pace with real time would hold them for as long as they trail.
type textPace struct {
	last  timeline.Slot
	lag   time.Duration // monotonic time less media time
	since time.Duration // when it last gained on real time or fell far back; 0 before the first slot
}

// keepsPace notes a slot, and reports whether they have been coming in order and no faster than real time.
func (p *textPace) keepsPace(ch *config.Channel, n timeline.Slot, now time.Duration) bool {
	segment, lag := ch.SegmentDuration(), now-ch.Segment.Times(n)
	if p.since == 0 || n <= p.last || lag < p.lag-segment/2 || lag > p.lag+2*segment {
		p.lag, p.since = lag, now
	}
	p.last = n
	return now-p.since >= segment*3/4
}
