package store

import (
	"time"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/span"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

// choresEvery is how often a channel with no open slot is looked at.
const choresEvery = 100 * time.Millisecond

// channel is a store's state for one channel, whether or not it has a share in it.
type channel struct {
	s               *Store
	id, fingerprint uint64
	cfg             *config.Channel // nil while the cluster file lacks it, or has it differently
	misfit          bool            // the cluster file has it differently from the disk
	halted          string
	tracks          []*track
	mismatched      wire.Mismatches

	seats         []seat
	standoffUntil time.Duration                   // a peer waits for it, as it waits for that peer
	grants        span.Map[timeline.Slot]         // for the slots that it speaks for: where its votes begin
	fences        [outcome.Sites]span.Map[uint64] // the store that it deals with, for each other site

	segment     time.Duration
	clock       timeline.Clock
	newest      frame   // since the last tick
	doubted     []frame // far from the clock, since the last that was not
	savedOffset time.Duration
	doubtAt     time.Duration // when an upload last disagreed with a clock that has no anchor
	doubtBy     time.Duration // the least that such an upload was behind it
	opened      timeline.Slot // every slot of its seats below this is open or decided
	leases      []lease

	floor    outcome.Mark
	archived []outcome.Mark // those above the floor that two regions have passed, in order
	namedAt  time.Duration  // when the cluster file last had the channel
	recalled outcome.Mark   // the highest floor that a packager gave in a recovery
	regions  map[string]outcome.Mark
	missed   outcome.SiteSet // sites presumed down, whose copies are being made up for

	busy              bool // some slot may be open
	choresAt, askedAt time.Duration
	unrepaired        int
}

func (s *Store) channel(id uint64) *channel {
	ch := s.channels[id]
	if ch == nil {
		ch = &channel{s: s, id: id, doubtAt: never, askedAt: never, namedAt: s.now.Mono, busy: true}
		s.channels[id], s.channelList = ch, append(s.channelList, ch)
	}
	return ch
}

func (ch *channel) active() bool { return ch.cfg != nil && ch.halted == "" }

func (ch *channel) track(i uint8) *track {
	if int(i) >= len(ch.tracks) {
		return nil
	}
	return ch.tracks[i]
}

func (ch *channel) grow(tracks int) {
	for len(ch.tracks) < tracks {
		ch.tracks = append(ch.tracks, &track{ch: ch, index: uint8(len(ch.tracks)), resentAt: never})
	}
}

// configure takes the channel from a new cluster file. earlier is the one before, or nil at a start.
func (ch *channel) configure(cfg *config.Channel, earlier *config.Cluster) {
	s, fingerprint := ch.s, cfg.Fingerprint()
	isNew := ch.fingerprint == 0
	if !isNew && ch.fingerprint != fingerprint && !ch.wipe() {
		ch.misfit = true
		s.log.Error("a channel is halted: "+misfitReason, "channel", cfg.Name)
		return
	}
	ch.cfg, ch.fingerprint, ch.segment = cfg, fingerprint, cfg.Duration()
	ch.grow(len(cfg.Tracks))
	c := &ch.clock
	c.Epoch, c.Segment, c.MaxSkew = cfg.Epoch, ch.segment, s.cluster.MaxSourceSkew
	c.Damping = clockDamping
	if ch.floor.Below <= cfg.First {
		ch.floor = outcome.Mark{Below: cfg.First, Run: cfg.First}
	}
	ch.opened = ch.floor.Below
	ch.takeSeats()
	// Only a store that has forgotten something can have voted on a channel that its disk lacks. A
	// tenure that follows or displaces another is claimed, since that store may not know of the move.
	if isNew && (s.history.Now.Incarnation == 0 || !s.forgot && ch.slot() < cfg.First) && ch.seats[0].mine && !ch.displaces(earlier) {
		ch.grant(wire.InitSlot, ch.seats[0].until, wire.InitSlot)
	}
	ch.save()
}

// wipe drops what was done under a mistaken configuration, unless some of it was voted or decided.
func (ch *channel) wipe() bool {
	for _, t := range ch.tracks {
		if len(t.ledger) > 0 || t.inits.decided != nil || t.reach(func(r *run) bool { return r.Mine().Voted }) > wire.InitSlot {
			return false
		}
	}
	for _, t := range ch.tracks {
		t.closeRuns(wire.InitSlot, config.Forever, outcome.Value{})
	}
	*ch = channel{s: ch.s, id: ch.id, doubtAt: never, askedAt: never}
	ch.s.commits.checkpointDue = true
	return true
}

func (ch *channel) tick() {
	ch.followSource()
	if ch.s.now.Mono >= ch.choresAt {
		ch.choresAt = ch.s.now.Mono + choresEvery
		ch.chores()
	}
}

func (ch *channel) chores() {
	ch.moveFloor()
	if !ch.active() {
		return
	}
	if !ch.hasSeat() {
		ch.askForFloor()
		return
	}
	ch.openExpired()
	ch.watchHolders()
	if ch.s.since(ch.askedAt) >= resendEvery {
		ch.askedAt = ch.s.now.Mono
		ch.claim()
		ch.warnUnseated()
		ch.pursueInits()
	}
	if (ch.clock.Offset - ch.savedOffset).Abs() > ch.segment/4 {
		ch.save()
	}
}

// warnUnseated tells a store that took a channel's first tenure on trust, after a move, that this one
// had already trusted its predecessor. It would otherwise find out only from its first offer.
func (ch *channel) warnUnseated() {
	if ch.slot() >= ch.cfg.First || ch.grants.At(wire.InitSlot) == nil {
		return
	}
	for _, p := range ch.seats[0].peers {
		if !ch.s.live(p) {
			continue
		}
		if seated, _ := ch.dealsWith(p, wire.InitSlot); !seated {
			ch.tell(p, &wire.Unseated{Slot: wire.InitSlot})
		}
	}
}

// tell queues a message, which leaves once everything before it is durable.
func (ch *channel) tell(p *peer, m wire.Message) {
	if p != nil && p.present {
		p.next.Add(wire.Topic{ID: ch.id, Fingerprint: ch.fingerprint}, m)
	}
}

func (ch *channel) halt(why string) {
	if ch.halted == "" {
		ch.halted = why
		ch.save()
		ch.s.log.Error("a channel is halted", "channel", ch.cfg.Name, "because", why)
	}
}
