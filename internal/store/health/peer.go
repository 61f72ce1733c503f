package health

import (
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/protocol/witness"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/policy"
)

// Peer is a store of another site, or a packager. Its fields are for reading, but for those of the last two groups.
type Peer struct {
	Name    string
	ID      uint64 // by config.NameID
	Present bool   // in the store's share, or a visitor; any other peer is kept only for its stamp
	IsStore bool
	Site    outcome.Site
	Place   string // the name of its site or region
	visitor bool   // a packager that is owner to none of the store's channels

	// By its last envelope.
	Starting   bool
	Overloaded bool
	Behind     time.Duration // see behind.go
	Aside      wire.Aside
	Fullness   wire.Fullness
	Edition    uint64 // of its cluster file
	// It is given so much longer to be heard. Were it taken for dead in each burst, it would be told everything again after each.
	BacklogTime time.Duration
	Versions    wire.Versions // zero until it is heard
	HeardAt     time.Duration // monotonic
	Echo        time.Duration // its wire.Header.Sent
	Uptime      time.Duration
	stalled     bool
	slowDisk    bool

	// In running time.
	HeardUs   time.Duration // when the newest envelope that it has read was sent
	RoundTrip time.Duration // how old that was when it said so
	LiveSince time.Duration
	PromptAt  time.Duration // when it was last heard while live
	ReadyAt   time.Duration // the same, while it was also able to vote

	MetAt  time.Duration // LiveSince, in monotonic time
	WentOn bool          // it had been paired with the third site when they met

	Ejection Ejection

	clock      *Clock
	standing   Standing // at the last Review
	asideFrom  int64    // the same
	pace       pace
	holdup     holdup
	onWire     time.Duration // the last round trip, less its wait at the peer
	trips      period
	link       gauge
	inbound    Inbound
	yield      yield
	silences   silences
	savedStamp witness.Stamp

	soundAt, queueExpectedUntil time.Duration // monotonic

	// What each is a witness to.
	Stamp    witness.Stamp // of the peer
	Checked  witness.Stamp // its record of this store, last found in this store's history
	GivingUp GivingUp

	// What is on its way there.
	Next             wire.Outbox // waits for the next write
	Writing          [][]byte    // waits for the write under way
	Loans            wire.Outbox // takes the place of both in a store that cannot write
	Unsent           agenda.Unsent
	SentAt, WarnedAt time.Duration // monotonic
}

// Standing is what open slots may be waiting for a store to become.
type Standing uint8

// The standings, from worst to best.
const (
	Unreachable Standing = iota
	Suspected
	Starting
	Ready
)

// Live reports whether p talks and hears this store. It goes by running time, so two stores that are
// both starved stay live to each other. What a peer said before a pause may be out of date. p may be nil.
func (p *Peer) Live() bool {
	return p != nil && p.HeardUs >= p.clock.resumedAt && p.clock.RanSince(p.PromptAt) <= policy.HeardWithin+p.BacklogTime
}

// SlowDisk reports whether p has said that its disk does not keep up. A store falls silent while a write hangs,
// so its word stands for as long as that may last. p may be nil.
func (p *Peer) SlowDisk() bool {
	return p != nil && p.slowDisk && p.clock.Since(p.HeardAt) < policy.HungDisk
}

// Standing returns how p stands now. It may be nil.
func (p *Peer) Standing() Standing {
	switch {
	case !p.Live():
		return Unreachable
	case p.silences.missing || p.silence() > policy.Suspect:
		return Suspected
	case p.Starting:
		return Starting
	}
	return Ready
}

// Hear takes the header of an envelope that may be believed. knowsUs says that the peer has heard this very run of the store.
func (p *Peer) Hear(h *wire.Header, knowsUs bool) {
	c, wasLive := p.clock, p.Live()
	p.HeardAt, p.Echo, p.Uptime = c.Now.Mono, h.Sent, h.Uptime()
	p.Starting, p.stalled, p.Overloaded, p.BacklogTime = h.Starting, h.Stalled, h.Overloaded, min(h.BacklogTime, policy.MaxBacklogTime)
	p.Edition, p.Fullness, p.Versions, p.slowDisk = h.Edition, h.Fullness, h.Versions, h.SlowDisk
	p.Behind, p.Aside = h.Behind, h.Aside
	if !knowsUs || h.Echo < c.resumedAt || c.RanSince(h.Echo) > policy.EchoWithin+p.BacklogTime {
		return
	}
	now := c.Running()
	if !wasLive {
		p.LiveSince, p.MetAt, p.standing, p.WentOn = now, c.Now.Mono, Unreachable, h.Paired
	}
	p.endSilence()
	p.HeardUs, p.PromptAt = max(p.HeardUs, h.Echo), now
	p.RoundTrip, p.onWire = now-p.HeardUs, max(now-h.Echo-h.Held, 0)
	if !p.Starting {
		p.ReadyAt = now
	}
	p.pace.note(p.RoundTrip, now)
	p.inbound.Note(now-h.Sent, p.RoundTrip-p.pace.best)
}

// Review is called at each tick. It reports whether a store has changed its standing, come under suspicion or stood aside since the last.
func (p *Peer) Review() bool {
	p.gaugeLink()
	suspected, standing := p.judge(), p.Standing()
	changed := suspected || p.IsStore && standing != p.standing || p.Aside.From > p.asideFrom
	if changed {
		p.standing, p.asideFrom = standing, p.Aside.From
	}
	return changed
}
