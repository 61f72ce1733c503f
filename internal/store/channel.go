package store

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// channel is a store's state for one channel, whether or not it has a share in it.
//
// Invariants: it steps slots and hears messages only while it is active. Once it has an outcome, or has
// said anything that binds it, its fingerprint never changes and its low watermark only rises.
type channel struct {
	s               *Store
	id, fingerprint uint64
	cfg             *config.Channel // nil while the cluster file lacks it, or has it differently
	misfit          bool            // the cluster file has it differently from the disk
	agreed          bool            // a peer has it with the same fingerprint; see wipe
	halted          string
	tracks          []*track
	mismatched      wire.Mismatches
	oldUploadAt     time.Duration // when its encoder last began a gap that is older than max_source_skew; 0 if never

	subscribers []subscriber

	tenures     [outcome.Sites]config.Tenures
	voterSets   voterset.Chain // empty until the cluster file has had the channel
	founding    founding
	memberships []membership
	token       uint64      // of this incarnation; see bench.Member
	seized      uint64      // another that it answers to: 0 if it has forgotten no vote on the channel, or one from `recover`
	renounced   uint64      // a fingerprint under which it left its first membership to another or took part in a reconfiguration, and was wiped
	admissions  *admissions // from a record of version 1, until it has voter sets
	disputed    bool        // a peer founded the channel with another store of this site
	reminded    reminder

	heldBelow   timeline.Slot // it abstains from lower slots, or 0; see holdback.go
	guessedGain *gain         // set while heldBelow allows for any time that the source may have
	settling    settling
	uncompared  uncompared

	reconfiguration voterset.Record // on the last voter set
	promisedAt      time.Duration   // running time
	joiners         [outcome.Sites]joiner
	standoffUntil   time.Duration // a peer waits for a membership, as it does itself
	refusedSince    time.Duration // running time; see noteRefusal
	ending          ending
	legacy          legacy
	ladder          ladderTurns
	presenting      presenting
	cues            *cue.Board      // nil while it knows of no ad break
	lateCues        []time.Duration // when they are due; see cues_late.go

	segment          time.Duration
	clock            timeline.Clock
	progressSource   progressSource
	ejecting         ejecting
	pairRoom         pairRoom
	statuses         statuses
	lagging          lagging
	peerClockOffsets peerClockOffsets
	savedOffset      time.Duration
	opened           timeline.Slot // every slot of its memberships below this is open or decided
	leases           []lease
	resumed          shortWindow

	lowWatermark outcome.Bookmark
	archives     archives
	namedAt      time.Duration    // when the cluster file last had the channel
	recalled     outcome.Bookmark // the highest low watermark that a packager gave in a recovery

	dueAt      [ages]time.Duration // its place in each agenda
	restsUntil [ages]time.Duration
	stale      [ages]bool    // every range in play needs a step
	wantedAt   time.Duration // running time; when a Want was last answered
	choresAt   time.Duration // running time
	askedAt    time.Duration

	lowWatermarkAskedAt time.Duration
	unrepaired          int
}

func (s *Store) channel(id uint64) *channel {
	ch := s.channels[id]
	if ch == nil {
		ch = &channel{s: s, id: id, progressSource: s.newProgressSource(), askedAt: never, lowWatermarkAskedAt: never, namedAt: s.now.Mono, dueAt: [ages]time.Duration{notDue, notDue}}
		ch.reconsider()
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
		ch.tracks = append(ch.tracks, &track{ch: ch, index: uint8(len(ch.tracks))})
	}
}

// configure takes the channel from a new cluster file.
func (ch *channel) configure(cfg *config.Channel) {
	s, fingerprint := ch.s, cfg.Fingerprint()
	isNew := ch.fingerprint == 0
	differs := ch.fingerprint != fingerprint || len(ch.tracks) > len(cfg.Tracks)
	if !isNew && differs && !ch.wipe() {
		ch.misfit = true
		s.log.Error("a channel is halted: "+misfitReason, "channel", cfg.Name)
		return
	}
	ch.cfg, ch.fingerprint, ch.segment = cfg, fingerprint, cfg.SegmentDuration()
	ch.grow(len(cfg.Tracks))
	ch.agreed = ch.agreed || ch.isBound()
	c := &ch.clock
	c.Epoch, c.Segment, c.MaxSkew = cfg.Epoch, ch.segment, s.cluster.MaxSourceSkew
	if ch.lowWatermark.Below <= cfg.First {
		ch.lowWatermark = outcome.Outset(cfg.First)
	}
	for site := range ch.tenures {
		ch.tenures[site] = s.cluster.Tenures(outcome.Site(site), cfg)
	}
	ch.drawLines()
	ch.recallRecord()
	if len(ch.voterSets) == 0 {
		// Only a store that has forgotten something since a channel began can have voted on it if its disk lacks it.
		// A channel that is changed before it starts, as when its start is put off, begins afresh.
		afresh := differs && !s.hindsight.outdated && ch.slot() < cfg.First && fingerprint != ch.renounced
		ch.found(isNew && (s.history.Now.Incarnation == 0 || s.hindsight.predates(cfg)) || afresh)
	}
	ch.drawMemberships()
	ch.meetOwners()
	ch.markAbsent(ch.lowWatermark.Below, config.Forever)
	if e := &ch.ending; e.planned != cfg.End { // a file that changes something else must not put the end off
		e.planned, e.voteFrom = cfg.End, s.now.Mono+policy.MaxLease
	}
	ch.aim()
	ch.save()
}

// isBound reports whether the store has an outcome of the channel, or has said anything that binds it.
func (ch *channel) isBound() bool {
	lowWatermarkHasRisen := ch.lowWatermark != outcome.Bookmark{} && ch.lowWatermark != outcome.Outset(ch.lowWatermark.Below)
	return lowWatermarkHasRisen || ch.s.late.KnowsChannel(ch.id) || ch.votedToEnd() || ch.ending.decided != 0 || slices.ContainsFunc(ch.tracks, func(t *track) bool {
		return len(t.ledger) > 0 || t.reach(func(r *openRange) bool { return r.Mine().Binding() }) > beforeAll
	})
}

// greet draws a word about the channel from each peer, until one has shown that it has the same one.
func (ch *channel) greet() {
	for _, p := range ch.membershipAt(ch.slot()).peers {
		if !ch.agreed && ch.s.live(p) {
			ch.tell(p, &wire.Want{From: beforeAll, To: beforeAll + 1})
		}
	}
}

// wipe drops what was done under a mistaken configuration. It never drops an offer, promise or vote,
// since the store could come back to that configuration and make another. So that a mistake can still
// be repaired, a store binds itself to nothing until a peer has agreed on the channel.
func (ch *channel) wipe() bool {
	if ch.isBound() {
		return false
	}
	for _, t := range ch.tracks {
		t.closeRanges(beforeAll, config.Forever, outcome.Value{})
	}
	ch.dropSuspects()
	if len(ch.voterSets) > 0 && (ch.voterSets.Last().Number > 0 || ch.reconfiguration.Sealed() || ch.founding.leftToAnother()) {
		ch.renounced = ch.fingerprint
	}
	*ch = channel{s: ch.s, id: ch.id, renounced: ch.renounced, progressSource: ch.progressSource, askedAt: never, lowWatermarkAskedAt: never, dueAt: ch.dueAt}
	ch.s.commits.checkpointDue = true
	return true
}

// chores is what a channel does whether or not it has open slots.
func (ch *channel) chores() {
	ch.choresAt = ch.s.running() + policy.IdleChores
	ch.moveLowWatermark()
	if !ch.active() {
		return
	}
	ch.tendCues()
	ch.reviewHold()
	ch.pursueFounding()
	ch.askForLegacy()
	if !ch.isMember() || ch.archives.awaitsTerms {
		ch.askForLowWatermark()
	}
	if !ch.isMember() {
		return
	}
	ch.aim()
	ch.choresAt = ch.s.running() + policy.Chores
	ch.watchRoom()
	ch.openExpired()
	ch.judgeOwnUploads()
	ch.compareInputs()
	ch.tendStatuses()
	ch.watchRelief()
	ch.subscribe()
	for _, t := range ch.tracks {
		t.noteOldest()
		t.shareInit()
	}
	ch.watchHolders()
	if ch.s.since(ch.askedAt) >= policy.Repeat {
		ch.askedAt = ch.s.now.Mono
		ch.greet()
		ch.compareOutcomes()
		ch.pursueReconfiguration()
	}
	if (ch.clock.Offset - ch.savedOffset).Abs() > ch.segment/4 {
		ch.save()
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
