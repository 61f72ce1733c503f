package synthetic_test

import (
	"testing"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
)

func TestOnStreamsASmallSegmentGoesInTwoParts(t *testing.T) {
	w := newWorld(t, start, func(c *config.Cluster) { c.Channels[0] = local.ReferenceChannel(0, 0.005, start) })
	w.hasStreams = true
	w.run(4*segment + 200*ms)
	w.expect("C", "C", "C", "C")
	for track := range w.ch.Tracks {
		r := w.taken(track, 2)[0]
		if r.parts != 2 || r.began > 3*segment-200*ms {
			t.Errorf("track %d sent %d parts, from %s on", track, r.parts, r.began)
		}
	}
}
