package supply

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// A site with no input has only its encoder's last word on the source's time, which may have been wrong, or
// the source may have jumped since. Every status has its site's time, so from the sites that have input it takes the middle of
// three: its own and both peers', or its own, one peer's and the host's. No single wrong site can then move it far.
// What one peer alone has said never becomes its own time, so it comes back when that peer does.
// If its own encoder states no time, it is never ahead of the only site with input, whose every slot it would otherwise give up.
// Nor does it stay behind that site for longer than it is behind.

// peerClockOffsets is what the peers have said of the source's time.
type peerClockOffsets struct {
	peers    [outcome.Sites]peerClockOffset
	followed bool          // the clock has been set by them since this site last had input
	ahead    bool          // they have set it past the host's on one peer's word, which holds only while that peer delivers
	own      time.Duration // if so, the shift that its own input or both peers last gave it
}

type peerClockOffset struct {
	shift    time.Duration // source time less monotonic time
	until    time.Duration // monotonic; when it is out of date
	steadyAt time.Duration // monotonic; since when it has had input with no jump
	agreedAt time.Duration // monotonic; when it last matched this site's own time, or 0
}

// HasInput reports whether this site's encoder has lately begun an upload.
func (ch *Channel) HasInput() bool {
	return ch.Clock.RanSince(ch.progressSource.begunAt) < ch.Segment+ch.Deadline()
}

// NoteInput has the site go by its own encoder's time again.
func (ch *Channel) NoteInput() {
	if ch.statuses.own.Encoder == wire.EncoderStalled {
		ch.noteSignOfLife()
	}
	ch.progressSource.begunAt, ch.peerClockOffsets.followed = ch.Clock.Running(), false
}

// takePeerClockOffset hears that the source's time is now sourceNow at a peer.
// A store that is behind may be reading an old message, unless the round trip shows otherwise.
func (ch *Channel) takePeerClockOffset(p *health.Peer, sourceNow time.Duration) {
	b := &ch.peerClockOffsets
	mayBeOld := ch.Clock.Overworked() || ch.Clock.Overloaded() && p.RoundTrip > ch.Segment/4
	if ch.HasInput() || !p.Live() || mayBeOld {
		return
	}
	mono := ch.Clock.Now.Mono
	if !b.followed {
		b.own = ch.Now() - mono
	}
	said, third := &b.peers[p.Site], b.peers[ch.Site.Third(p.Site)]
	if mono >= said.until || (sourceNow-mono-said.shift).Abs() > ch.Segment/4 {
		said.steadyAt = mono
	}
	said.shift, said.until = sourceNow-mono, mono+3*max(ch.Segment, policy.CompareEvery)
	shift := middle(b.own, said.shift, ch.HostNow()-mono)
	b.ahead = false
	switch {
	case mono < third.until:
		b.own = middle(b.own, said.shift, third.shift)
		shift = b.own
	case said.shift < shift && !ch.isToldTheTime():
		shift = max(said.shift, ch.HostNow()-mono-ch.Cluster.MaxSourceSkew)
	case ch.mayComeBack(*said):
		shift = min(shift, b.own)
	case ch.isSteadilyAhead(*said):
		b.ahead = said.shift-shift > ch.Segment/2
		shift = max(shift, min(said.shift, ch.HostNow()-mono+ch.Cluster.MaxSourceSkew))
	}
	if (said.shift - b.own).Abs() <= ch.Segment/2 {
		said.agreedAt = mono
	}
	tolerance := ch.Segment / 2
	if ch.IsTiebreaker(ch.Site) { // no input will ever set its time more exactly
		tolerance = policy.InputJitter
	}
	if (mono + shift - ch.Now()).Abs() > tolerance {
		ch.Source.Anchor(ch.Clock.Now, mono+shift)
		b.followed = true
		ch.Reconsider()
	}
}

// isToldTheTime reports whether the site's own encoder states the source's time, though it may have no input.
func (ch *Channel) isToldTheTime() bool {
	return ch.encoderSpeaks() && ch.progressSource.Now != 0
}

// mayComeBack reports whether a peer that has jumped ahead may yet make, in time, the slots that it skipped.
func (ch *Channel) mayComeBack(said peerClockOffset) bool {
	ahead := said.shift - ch.peerClockOffsets.own
	return said.agreedAt != 0 && ch.Clock.Since(said.agreedAt) < ahead+ch.Deadline()
}

// isSteadilyAhead reports whether a peer has kept its lead for longer than that lasts, and this site's encoder knows no better.
// Every slot that is open by this site's own time is then one that the peer has had input for, so following it skips none.
func (ch *Channel) isSteadilyAhead(said peerClockOffset) bool {
	ahead := said.shift - ch.peerClockOffsets.own
	return ahead > 0 && !ch.isToldTheTime() && ch.Clock.Since(said.steadyAt) >= ahead+ch.Deadline()
}

// UnconfirmedJump returns how far the only site with input has jumped ahead, for as long as this one waits before it follows. Otherwise it is 0.
func (ch *Channel) UnconfirmedJump() time.Duration {
	mono, peers := ch.Clock.Now.Mono, ch.peerClockOffsets.peers
	fed := slices.DeleteFunc(peers[:], func(said peerClockOffset) bool { return mono >= said.until })
	if ch.HasInput() || len(fed) != 1 || !ch.mayComeBack(fed[0]) {
		return 0
	}
	ahead := mono + fed[0].shift - ch.Now()
	if ahead < ch.Segment {
		return 0
	}
	return ahead
}

func middle(a, b, c time.Duration) time.Duration { return max(min(a, b), min(max(a, b), c)) }

// Inputs is how this site's input compares with those of the peers that have any.
type Inputs struct {
	Peers  int                          // how many do
	Differ uint32                       // a bit for each track whose copies one of them has found to differ
	Behind [outcome.Sites]time.Duration // how far each of them is behind this site
}

// ReadInputs reads the source's time from the peers' statuses. A site with no input sets its own by them.
func (ch *Channel) ReadInputs() Inputs {
	ch.smoothShift()
	var inputs Inputs
	for site := range outcome.Site(outcome.Sites) {
		ps := ch.fedStoreAt(site)
		if ps == nil {
			continue
		}
		p, there := ps.p, ps.sourceNow(ch.Clock)
		ch.takePeerClockOffset(p, there)
		inputs.Peers++
		inputs.Differ |= ps.stated.Differ
		inputs.Behind[p.Site] = ch.usualShift + ch.Clock.Uptime() - there - max(p.BestRoundTrip(), p.SlowRoundTrips())/2
	}
	ch.Trails = 0
	if ch.Cluster.HasTiebreaker() {
		ch.Trails = min(-slices.Min(inputs.Behind[:]), ch.Segment)
	}
	if inputs.Peers == 0 {
		ch.dropLead()
	}
	return inputs
}

// fedStoreAt returns the status of the store that has a peer site's input, or nil. That may be a later voter than
// the present slot's, since this site's time is what is in question, and a backlog can set it back past a move.
func (ch *Channel) fedStoreAt(site outcome.Site) *peerStatus {
	present := ch.MembershipAt(ch.Slot())
	for i := range ch.Memberships {
		m := &ch.Memberships[i]
		if ps := ch.statusOf(m.Peers[site]); m.From >= present.From && m.Peers[site].Live() && ps.current() && ps.stated.HasInput {
			return ps
		}
	}
	return nil
}

// dropLead takes back a lone peer's lead before the first slot that it has missed is overdue. Its time may have been wrong,
// and those slots would be gaps before other encoders could make them.
func (ch *Channel) dropLead() {
	b, mono := &ch.peerClockOffsets, ch.Clock.Now.Mono
	if b.ahead && b.followed {
		ch.Source.Anchor(ch.Clock.Now, max(mono+b.own, ch.HostNow()))
		ch.Reconsider()
	}
	b.ahead = false
}

// smoothShift moves usualShift a little way to a new reading, or all the way if that is too far off to be jitter.
func (ch *Channel) smoothShift() {
	step := ch.shift() - ch.usualShift
	if step.Abs() < policy.InputJitter {
		step /= 4
	}
	ch.usualShift += step
}

// settling is when the time that the progress source states last ran ahead of real time. Ingest goes by the newest frame that it has had, so
// while an encoder resends a backlog, that time is too early and gains on the true one.
type settling struct {
	shift, since time.Duration
}

// noteStated takes a stated time before the clock does.
func (ch *Channel) noteStated(now time.Duration) {
	mono := ch.Clock.Now.Mono
	if shift := now - mono; !ch.Source.Anchored() || shift > ch.settling.shift+ch.Segment/2 {
		ch.settling.shift, ch.settling.since = shift, mono
	} else {
		ch.settling.shift = min(ch.settling.shift, shift)
	}
}

// IsCatchingUp reports whether the stated time has lately gained on real time, and no peer has given another.
func (ch *Channel) IsCatchingUp() bool {
	fromPeer := slices.ContainsFunc(ch.peerClockOffsets.peers[:], func(said peerClockOffset) bool { return said.until != 0 })
	return ch.Source.Anchored() && !fromPeer && ch.Clock.Since(ch.settling.since) < 2*ch.Segment
}

// LatestNow returns the latest that the source's time can be, at any site. That is the plan's limit, unless
// this site or a peer is past it, as when this host's clock is slow.
func (ch *Channel) LatestNow() time.Duration {
	latest := max(ch.Now(), ch.HostNow()+ch.Cluster.MaxSourceSkew)
	for _, b := range ch.peerClockOffsets.peers {
		if b.until != 0 {
			latest = max(latest, ch.Clock.Now.Mono+b.shift)
		}
	}
	return latest
}
