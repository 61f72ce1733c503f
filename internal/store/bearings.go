package store

import (
	"slices"
	"time"

	"lockstep/internal/cluster/outcome"
	"lockstep/internal/store/policy"
)

// A site with no input has only its encoder's last word on the source's time, which may have been wrong, or
// the source may have jumped since. So the sites that have input tell it their time, and it takes the middle of
// three: its own and both peers', or its own, one peer's and the host's. No single wrong site can then move it far.

// bearings is what the peers have said of the source's time.
type bearings struct {
	peers    [outcome.Sites]bearing
	followed bool // the clock has been set by them since this site last had input
}

type bearing struct {
	shift time.Duration // source time less monotonic time
	until time.Duration // monotonic; when it is out of date
}

// hasInput reports whether this site's encoder has lately begun an upload.
func (ch *channel) hasInput() bool {
	return ch.s.ranSince(ch.feeder.begunAt) < ch.segment+ch.deadline()
}

// noteInput has the site go by its own encoder's time again.
func (ch *channel) noteInput() { ch.feeder.begunAt, ch.bearings.followed = ch.s.running(), false }

// timeIsWanted reports whether this site has the source's time to give to a peer that says that it is not fed.
func (ch *channel) timeIsWanted() bool {
	return ch.hasInput() && ch.feeder.Now != 0 && slices.ContainsFunc(ch.seatAt(ch.slot()).peers[:], func(p *peer) bool {
		return ch.s.live(p) && ch.shunning.said[p.site].Has(p.site)
	})
}

// takeBearing hears that the source's time is now sourceNow at a peer. A store that is behind may be reading an old message.
func (ch *channel) takeBearing(p *peer, sourceNow time.Duration) {
	s, b := ch.s, &ch.bearings
	if ch.hasInput() || !s.live(p) || s.behind() {
		return
	}
	b.peers[p.site] = bearing{sourceNow - s.now.Mono, s.now.Mono + 3*max(ch.segment, policy.CompareEvery)}
	times := []time.Duration{ch.now(), sourceNow, ch.hostNow()}
	if third := b.peers[0+1+2-s.site-p.site]; s.now.Mono < third.until {
		times[2] = s.now.Mono + third.shift
	}
	if slices.Sort(times); (times[1] - ch.now()).Abs() > ch.segment/2 {
		ch.clock.Anchor(s.now, times[1])
		b.followed = true
		ch.reconsider()
	}
}
