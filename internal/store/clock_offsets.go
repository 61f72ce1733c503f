package store

import (
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// A site with no input has only its encoder's last word on the source's time, which may have been wrong, or
// the source may have jumped since. Every status has its site's time, so from the sites that have input it takes the middle of
// three: its own and both peers', or its own, one peer's and the host's. No single wrong site can then move it far.
// What one peer alone has said never becomes its own time, so it comes back when that peer does.

// peer clock offsets is what the peers have said of the source's time.
type peerClockOffsets struct {
	peers    [outcome.Sites]peerClockOffset
	followed bool          // the clock has been set by them since this site last had input
	own      time.Duration // if so, the shift that its own input or both peers last gave it
}

type peerClockOffset struct {
	shift    time.Duration // source time less monotonic time
	until    time.Duration // monotonic; when it is out of date
	agreedAt time.Duration // monotonic; when it last matched this site's own time, or 0
}

// hasInput reports whether this site's encoder has lately begun an upload.
func (ch *channel) hasInput() bool {
	return ch.Clock.RanSince(ch.progressSource.begunAt) < ch.Segment+ch.Deadline()
}

// noteInput has the site go by its own encoder's time again.
func (ch *channel) noteInput() {
	ch.progressSource.begunAt, ch.peerClockOffsets.followed = ch.Clock.Running(), false
}

// takePeerClockOffset hears that the source's time is now sourceNow at a peer. A store that is behind may be reading an old message.
func (ch *channel) takePeerClockOffset(p *health.Peer, sourceNow time.Duration) {
	s, b := ch.s, &ch.peerClockOffsets
	if ch.hasInput() || !p.Live() || s.clock.Overloaded() {
		return
	}
	mono := s.clock.Now.Mono
	if !b.followed {
		b.own = ch.Now() - mono
	}
	said, third := &b.peers[p.Site], b.peers[0+1+2-s.site-p.Site]
	said.shift, said.until = sourceNow-mono, mono+3*max(ch.Segment, policy.CompareEvery)
	shift := middle(b.own, said.shift, ch.HostNow()-mono)
	switch ahead := said.shift - b.own; {
	case mono < third.until:
		b.own = middle(b.own, said.shift, third.shift)
		shift = b.own
	case said.agreedAt != 0 && mono-said.agreedAt < ahead+ch.Deadline():
		shift = min(shift, b.own) // it has jumped ahead, and may yet come back for the slots that it skipped
	}
	if (said.shift - b.own).Abs() <= ch.Segment/2 {
		said.agreedAt = mono
	}
	if (mono + shift - ch.Now()).Abs() > ch.Segment/2 {
		ch.Source.Anchor(s.clock.Now, mono+shift)
		b.followed = true
		ch.Reconsider()
	}
}

func middle(a, b, c time.Duration) time.Duration { return max(min(a, b), min(max(a, b), c)) }
