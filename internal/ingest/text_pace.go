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
	took  time.Duration // how long that gain was in coming, if it was of half a segment or more
}

// longestGain is how many segments a backlog may take to gain one. A rarer gain is a change of delay.
const longestGain = 4

// keepsPace notes a slot, and reports whether they have been coming in order and no faster than real time.
func (p *textPace) keepsPace(ch *config.Channel, n timeline.Slot, now time.Duration) bool {
	segment, lag := ch.SegmentDuration(), now-ch.Segment.Times(n)
	switch gain := p.lag - lag; {
	case p.since == 0 || n <= p.last || gain < -2*segment:
		p.lag, p.since, p.took = lag, now, 0
	case gain > segment/2:
		p.lag, p.since, p.took = lag, now, now-p.since
	case gain > segment/16: // on the least lag so far, so jitter soon stops counting
		p.lag, p.since = lag, now
	}
	p.last = n
	// A sender that adds a slot now and then has as long for its next gain as it took for the last.
	if p.took > longestGain*segment {
		p.took = 0
	}
	return now-p.since >= p.took+segment*3/4
}
