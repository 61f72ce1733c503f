package supply

import (
	"slices"
	"time"

	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// Each store states one status for a channel. It sends that when it changes, and again until the peer has said that it
// has it. So a channel on which nothing changes costs no messages, and silence never stands for "all is well".
// This file exchanges statuses. own_status.go makes this site's, and gaps.go puts all three before the gap rule.

// statuses is what the stores of a channel have stated.
type statuses struct {
	own   wire.Status
	peers []peerStatus // each store that has voted beside this one, or has spoken of the channel
}

// peerStatus is the exchange with one peer.
type peerStatus struct {
	p *health.Peer

	stated wire.Status // its last
	boot   uint64      // the run of the peer that stated it
	// The source's time there and here when that run was last heard. A steady track has got so far, and no further.
	there, here time.Duration
	// earlier is each track's progress by its earlier runs. After a restart it knows nothing until the next upload, which may be the one awaited.
	earlier []progress

	told, acknowledged uint64        // serials of this store's own
	toldBoot           uint64        // the run of the peer that was told
	toldAt, askedAt    time.Duration // running time
}

// statusOf returns the exchange with p, or nil if there is none.
func (ch *Channel) statusOf(p *health.Peer) *peerStatus {
	for i := range ch.statuses.peers { // slices.IndexFunc would copy each, and they are large
		if ps := &ch.statuses.peers[i]; ps.p == p {
			return ps
		}
	}
	return nil
}

// exchangeWith is statusOf, but begins an exchange if there is none.
func (ch *Channel) exchangeWith(p *health.Peer) *peerStatus {
	if ch.statusOf(p) == nil {
		ch.statuses.peers = append(ch.statuses.peers, peerStatus{p: p, toldAt: health.Never, askedAt: health.Never})
	}
	return ch.statusOf(p)
}

// current reports whether the peer's present run has stated a whole status.
func (ps *peerStatus) current() bool {
	return ps != nil && ps.stated.Serial != 0 && ps.boot == ps.p.Stamp.Boot
}

// mayLack reports whether the peer's present run has yet to acknowledge this store's status of that serial.
func (ps *peerStatus) mayLack(serial uint64) bool {
	return ps.acknowledged != serial || ps.toldBoot != ps.p.Stamp.Boot
}

// StatedBy returns p's status, or a zero one if that is unknown.
func (ch *Channel) StatedBy(p *health.Peer) *wire.Status {
	if ps := ch.statusOf(p); ps.current() {
		return &ps.stated
	}
	return &unknownStatus
}

var unknownStatus wire.Status

// OwnHints returns what this store's status says of them, for reading.
func (ch *Channel) OwnHints() *wire.Hints { return &ch.statuses.own.Hints }

// sourceNow returns the source's time at the peer, less the time that its envelopes take. Its status must be current.
func (ps *peerStatus) sourceNow(clock *health.Clock) time.Duration {
	return ps.stated.Shift + ps.p.Uptime + clock.Since(ps.p.HeardAt)
}

// InTime reports whether p's encoder is delivering, and its input is not so far behind this site's that live could not wait for it.
func (ch *Channel) InTime(p *health.Peer) bool {
	ps := ch.statusOf(p)
	if !p.Live() || !ps.current() {
		return false
	}
	delivers := ps.stated.KeepsUp || ps.stated.HasInput
	return delivers && ch.Now()-ps.sourceNow(ch.Clock) < max(ch.Deadline(), policy.LastDeadline(ch.Segment))
}

// keepUp moves a steady status on to when its peer was last heard.
func (ch *Channel) keepUp(ps *peerStatus) {
	if ps.current() && ps.p.Live() {
		silence := ch.Clock.Since(ps.p.HeardAt)
		ps.there, ps.here = ps.sourceNow(ch.Clock)-silence, ch.Now()-silence
	}
}

// statusChanged gives this store's status a new serial. Those count on from the time of its start, so that an
// acknowledgement of an earlier run's is not taken for one of this run's.
func (ch *Channel) statusChanged() {
	ch.shared.serial = max(ch.shared.serial+1, uint64(max(ch.Clock.Now.Wall.UnixMilli(), 0)))
	ch.statuses.own.Serial = ch.shared.serial
}

// TendStatuses is the chore that brings this store's status up to date, and sends and asks for what is missing.
func (ch *Channel) TendStatuses(hints wire.Hints) {
	for _, p := range ch.MembershipAt(ch.Slot()).Peers {
		if p != nil {
			ch.exchangeWith(p)
		}
	}
	ch.restate(hints)
	ch.tellStatus()
	for i := range ch.statuses.peers {
		ps := &ch.statuses.peers[i]
		if !ps.p.Live() {
			continue
		}
		ch.keepUp(ps)
		if ps.mayLack(ch.statuses.own.Serial) && (ps.toldAt < ps.p.LiveSince || ch.mayRepeatStatus(ps.p, ps.toldAt)) {
			ch.sendStatus(ps)
		}
		// A peer that has just come within reach sends its own unasked.
		if !ps.current() && ch.mayRepeatStatus(ps.p, max(ps.askedAt, ps.p.LiveSince)) {
			ps.askedAt = ch.Clock.Running()
			ch.Tell(ps.p, &wire.StatusHeard{})
		}
	}
}

// mayRepeatStatus reports whether p has had time to answer what it was sent then.
func (ch *Channel) mayRepeatStatus(p *health.Peer, sentAt time.Duration) bool {
	wait := policy.StatusRepeat
	if ch.Clock.BacklogTime()+p.BacklogTime > 0 {
		wait = policy.RepeatWhenOverloaded
	}
	return ch.Clock.RanSince(sentAt) >= wait
}

// tellStatus sends this store's status to the peers in reach that it is news to.
func (ch *Channel) tellStatus() {
	for i := range ch.statuses.peers {
		if ps := &ch.statuses.peers[i]; ps.told != ch.statuses.own.Serial && ps.p.Live() {
			ch.sendStatus(ps)
		}
	}
}

// TellStatusFirst goes ahead of a "no copy", whose weight depends on the state of the encoder. That may have changed
// while p was out of reach.
func (ch *Channel) TellStatusFirst(p *health.Peer) {
	ch.restateEncoder()
	ps := ch.exchangeWith(p)
	serial := ch.statuses.own.Serial
	if ps.mayLack(serial) && (ps.told != serial || ps.toldAt != ch.Clock.Running()) {
		ch.sendStatus(ps)
	}
}

func (ch *Channel) sendStatus(ps *peerStatus) {
	status := ch.statuses.own
	status.Incomplete = ch.ownIncompletes()
	if ps.toldBoot != ps.p.Stamp.Boot {
		ps.acknowledged = 0
	}
	ps.told, ps.toldBoot, ps.toldAt = status.Serial, ps.p.Stamp.Boot, ch.Clock.Running()
	ch.Tell(ps.p, &status)
}

// HearStatusHeard takes a peer's acknowledgement of a status, or with no serial its request for one.
func (ch *Channel) HearStatusHeard(p *health.Peer, m *wire.StatusHeard) {
	ps := ch.exchangeWith(p)
	if m.Serial != 0 {
		ps.acknowledged = max(ps.acknowledged, m.Serial)
		return
	}
	ps.acknowledged = 0
	if ch.statuses.own.Serial != 0 {
		ch.sendStatus(ps)
	}
}

// HearStatus takes a peer's status, and reports whether it is not out of date.
func (ch *Channel) HearStatus(p *health.Peer, m *wire.Status) bool {
	ps := ch.exchangeWith(p)
	if ps.current() && m.Serial < ps.stated.Serial {
		return false
	}
	if ps.stated.Serial != 0 && !ps.current() {
		earlier := make([]progress, len(ch.tracks))
		for i, t := range ch.tracks {
			earlier[i] = t.progressAt(ps)
		}
		ps.earlier = earlier
	}
	before := ch.StatedBy(p)
	if before.Ejects != m.Ejects || before.Unreached != m.Unreached || before.Encoder != m.Encoder || !slices.EqualFunc(before.Tracks, m.Tracks, saysTheSame) {
		ch.Reconsider()
	}
	ps.stated, ps.boot = *m, p.Stamp.Boot
	ps.there, ps.here = ps.sourceNow(ch.Clock), ch.Now()
	ch.Tell(p, &wire.StatusHeard{Serial: m.Serial})
	for _, incomplete := range m.Incomplete {
		if t := ch.track(incomplete.Track); t != nil {
			t.noteIncomplete(p.Site, incomplete.Slot)
		}
	}
	return true
}
