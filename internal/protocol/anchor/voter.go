package anchor

import (
	"slices"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/paxos"
)

// Scene is what a store knows of a channel as it calls its Voter.
type Scene struct {
	Now  time.Duration // monotonic
	Host time.Duration // the host's wall clock, since the channel's epoch

	Channel *config.Channel // which has a feed
	MaxSkew time.Duration

	Me       outcome.Site
	Live     outcome.SiteSet // the other voters that are in touch
	VoterSet uint64          // the number of the newest one
	Member   bool            // this incarnation of the store is in it
	Token    uint64          // names the incarnation
	MayVote  bool            // the store trusts its disk
	Upgraded bool            // every store is of a release that reads Sighting.Lags and Sighting.Join
	// Accounted says that every store is of a release that keeps Decision.Room and Decision.Moves.
	Accounted bool

	// BreaksTie says that only two sites encode, and that this one comes first in the channel's order.
	BreaksTie bool
}

func (s *Scene) slotAt(t time.Duration) timeline.Slot { return max(s.Channel.Segment.Into(t), 0) }

// slotFrom returns the first slot that starts at or after a time.
func (s *Scene) slotFrom(t time.Duration) timeline.Slot { return s.slotAt(t-1) + 1 }

// segmentFrom returns the first slot that starts a segment at or after a time.
func (s *Scene) segmentFrom(t time.Duration) timeline.Slot {
	return s.Channel.Slots(s.Channel.SegmentFrom(s.slotFrom(t)))
}

// Actions are what a Step asks of the store. What is saved must be durable before any of the messages leaves.
type Actions struct {
	Save    bool // write Voter.Code's record
	Tell    [outcome.Sites]*Message
	Changes []string // for the log
}

// Voter is one store's part in deciding a channel's anchors. The zero Voter is ready.
type Voter struct {
	durable
	version Version // of the decision
	dirty   bool    // durable has changed since it was last saved
	changes []string

	started   bool
	startedAt time.Duration
	inputs    [Inputs]ownInput
	clock     ownClock
	absence   absence
	room      room
	peers     [outcome.Sites]peer
	ballot    ballot
	drifting  [Inputs]stopwatch
	tooWide   stopwatch // see proposeMove
	farBehind stopwatch // see proposeSkip

	told           news
	toldAt, newsAt time.Duration
}

// durable is what a Voter keeps on disk.
type durable struct {
	decision Decision

	caughtUp bool   // it may vote; see catchUp
	token    uint64 // of the incarnation that did so
	record   paxos.Record
	vote     Decision

	timed  bool                  // it has known the channel's time, and then
	ahead  time.Duration         // that was so far ahead of the host's clock
	delays [Inputs]time.Duration // see Sighting.Delay

	placedFrom [Inputs]uint64 // the Scene.source by which each was last placed
	takeover   takeover
	slips      Slips
}

// peer is the last word of another site's voter.
type peer struct {
	Message
	heard   bool
	heardAt time.Duration
	marks   [Inputs]Marks // of its messages so far
}

// news is the part of a message that is sent as soon as it changes.
type news struct {
	version   Version
	voterSet  uint64
	record    paxos.Record
	standings [Inputs]Standing
	lags      [Inputs]bool
	placed    [Inputs]outcome.SiteSet
	live      outcome.SiteSet
}

// Code writes or reads what the voter keeps on disk.
func (v *Voter) Code(c *codec.Coder) {
	if c.Reading() {
		v.durable = durable{} // each record replaces the one before
	}
	v.decision.code(c)
	codec.Bool(c, &v.caughtUp)
	codec.Uint(c, &v.token)
	codeVote(c, &v.record, &v.vote)
	codec.Bool(c, &v.timed)
	codec.Int(c, &v.ahead)
	for i := range v.delays {
		codec.Int(c, &v.delays[i])
	}
	for i := 0; i < len(v.placedFrom) && c.Later(); i++ {
		codec.Fixed(c, &v.placedFrom[i])
	}
	if c.Later() && (c.Reading() || v.takeover != takeover{}) {
		codec.Int(c, &v.takeover.From)
		codec.Uint(c, &v.takeover.Input)
		codec.Int(c, &v.takeover.airsFrom)
	}
	v.version = v.decision.Version()
}

// IsBlank reports whether the voter has nothing to keep on disk.
func (v *Voter) IsBlank() bool { return v.decision.Number == 0 && !v.caughtUp && !v.timed }

// Leave takes the place of Step while the store is not its site's voter. Another may vote meanwhile, so this one will have to catch up.
func (v *Voter) Leave() Actions {
	do := Actions{Save: v.caughtUp || v.dirty}
	v.dirty, v.changes = false, nil
	if v.caughtUp || v.started {
		*v = Voter{durable: durable{decision: v.decision}, version: v.version}
	}
	return do
}

// Decision returns the newest that the voter knows.
func (v *Voter) Decision() *Decision { return &v.decision }

// Hear takes a message from another site's member of the newest voter set. Call Step next.
func (v *Voter) Hear(from outcome.Site, m *Message, s *Scene) {
	p := &v.peers[from]
	p.Message, p.heard, p.heardAt = *m, true, s.Now
	for i := range Inputs {
		p.marks[i] = p.marks[i].extended(m.Inputs[i].Marks)
	}
	v.Overhear(m)
}

// Overhear takes just the decision of a message.
func (v *Voter) Overhear(m *Message) {
	if m.Decision != nil && m.Decision.Version().Compare(v.version) > 0 {
		v.learn(*m.Decision)
	}
}

func (v *Voter) learn(d Decision) {
	v.changes = append(v.changes, d.changesSince(&v.decision)...)
	if d.Room > v.decision.Room+leastJump { // by more than a correction of drift
		v.room.unused = stopwatch{}
	}
	if !slices.Equal(d.Moves, v.decision.Moves) {
		v.tooWide = stopwatch{}
	}
	v.decision, v.version = d, d.Version()
	v.record, v.vote, v.ballot, v.dirty = paxos.Record{}, Decision{}, ballot{joining: v.ballot.joining}, true
}

// Step does what is due. Call it about ten times a second, and after Hear and Observe.
func (v *Voter) Step(s *Scene) (do Actions) {
	if !v.started {
		v.started, v.startedAt = true, s.Now
	}
	v.keepTime(s)
	v.noteRoom(s)
	v.countVotes(s)
	for i := range Inputs {
		v.judge(i, s)
		v.noteWaiting(i, s)
		v.noteMissed(i, s)
	}
	v.standStill(s)
	v.takePart(s)
	v.noteTakeover(s)
	v.noteSlips(s)
	do.Save, v.dirty = v.dirty, false
	do.Changes, v.changes = v.changes, nil
	if v.isTimeToTell(s) {
		v.toldAt = s.Now
		for site := range v.peers {
			if outcome.Site(site) != s.Me {
				do.Tell[site] = v.messageFor(&v.peers[site], s)
			}
		}
	}
	return do
}

func (v *Voter) isTimeToTell(s *Scene) bool {
	latest := news{version: v.version, voterSet: s.VoterSet, record: v.record, live: s.Live}
	for i := range Inputs {
		latest.standings[i], latest.lags[i], latest.placed[i] = v.inputs[i].standing, v.inputs[i].lags(), v.placedPeers(i, s)
	}
	if latest != v.told {
		v.told, v.newsAt = latest, s.Now
		return true
	}
	if v.ballot.wanted.running || v.absence.isStill || s.Now-v.newsAt < newsLasts {
		return s.Now-v.toldAt >= repeatEvery
	}
	return s.Now-v.toldAt >= tellEvery
}

func (v *Voter) messageFor(p *peer, s *Scene) *Message {
	m := &Message{Version: v.version, VoterSet: s.VoterSet, Record: v.record, Vote: v.vote, Clock: v.ownClock(s)}
	if p.heard && p.Version.Compare(v.version) < 0 {
		decision := v.decision
		m.Decision = &decision
	}
	for i := range Inputs {
		m.Inputs[i] = v.sighting(i, s)
	}
	return m
}

// current returns the peers whose last word still counts.
func (v *Voter) current(s *Scene) (peers []*peer) {
	for site := range v.peers {
		if v.isCurrent(outcome.Site(site), s) {
			peers = append(peers, &v.peers[site])
		}
	}
	return peers
}

func (v *Voter) isCurrent(site outcome.Site, s *Scene) bool {
	p := &v.peers[site]
	return p.heard && s.Live.Has(site) && s.Now-p.heardAt < wordLasts
}

// Answer returns what to tell the site's encoder after Observe and Step. It is nil while the encoder may know better.
func (v *Voter) Answer(s *Scene) *Answer {
	if v.mayBeBehind(s) {
		return nil
	}
	a := &Answer{Number: v.decision.Number, Now: v.channelTime(s), Switches: v.decision.Switches, Moves: v.decision.Moves}
	a.Alone = s.Live == 0 && s.Channel.Feed.IsPushed()
	if s.Accounted {
		a.Clocks = a.Now - v.lead(s)
	}
	for i := range Inputs {
		a.Inputs[i].Selection, a.Waits[i] = v.decision.Selections[i], v.inputs[i].waits
		if !v.hasUnknownSeries(i) && !v.awaitsFirstDecision(i, s) {
			a.Inputs[i].TimeBase, a.Inputs[i].Anchors = v.inputs[i].TimeBase, v.anchorsOf(i, v.inputs[i].series, s)
			a.Replaced[i], a.Missed[i] = v.decision.ofReplaced(i, v.inputs[i].series, len(v.inputs[i].Join.Replaced)), int64(v.inputs[i].missed)
		}
	}
	return a
}

// awaitsFirstDecision reports whether the plan's offset is held back for a moment, since the other sites may show that this one has another feed.
func (v *Voter) awaitsFirstDecision(i Input, s *Scene) bool {
	return len(v.decision.Anchors[i]) == 0 && s.MayVote && len(v.current(s)) > 0 && s.Now-v.inputs[i].beganAt < unsureFor
}

// mayBeBehind reports whether there is reason to think that decisions are missing here. A store that is alone
// answers from its disk in the end, so that its site's media is kept for when the others return.
func (v *Voter) mayBeBehind(s *Scene) bool {
	peers := v.current(s)
	for _, p := range peers {
		if p.Version.Compare(v.version) > 0 {
			return true
		}
	}
	unknown := v.hasUnknownSeries(Primary) || v.hasUnknownSeries(Backup)
	return len(peers) == 0 && (unknown || s.Now-v.startedAt < catchUpWait)
}

// stopwatch measures for how long something has been so.
type stopwatch struct {
	running bool
	since   time.Duration
}

// note says whether it is so now, and returns for how long it has been.
func (w *stopwatch) note(isSo bool, now time.Duration) time.Duration {
	if !isSo || !w.running {
		*w = stopwatch{isSo, now}
	}
	return w.elapsed(now)
}

func (w *stopwatch) elapsed(now time.Duration) time.Duration {
	if !w.running {
		return 0
	}
	return now - w.since
}
