package store

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/protocol/witness"
	"lockstep/internal/store/blackouts"
	"lockstep/internal/store/catchup"
	"lockstep/internal/store/commit"
	"lockstep/internal/store/gate"
	"lockstep/internal/store/health"
	"lockstep/internal/store/keyring"
	"lockstep/internal/store/latecopy"
	"lockstep/internal/store/loans"
	"lockstep/internal/store/membership"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/recall"
	"lockstep/internal/store/retention"
	"lockstep/internal/store/scrub"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/supply"
	"lockstep/internal/store/transfer"
)

// Store is one site's voter for its share of the channels.
//
// Invariants: nothing that it says leaves before the records behind it are durable (commits). It
// offers and promises only once started, and votes only once it is no longer starting.
type Store struct {
	env     Env
	log     *slog.Logger
	name    string
	site    outcome.Site
	cluster *config.Cluster

	turnIsOver  func() bool
	generalOnly bool

	lostStateAt time.Duration // or when it started, if that is later
	droppedAt   time.Duration // when it last looked for channels to drop

	gate      gate.Gate
	history   witness.History
	opened    witness.History // as it was read from the disk
	member    membership.Self
	current   bool // see SetCurrent
	lostState bool // no peers have admitted this incarnation yet

	clock   health.Clock
	self    health.Self
	peers   health.Roster
	commits commit.Group
	book    slots.Book
	supply  supply.Shared
	catchup catchup.Shared

	keys      keyring.Host
	blackouts blackouts.Reports

	// The map has a list beside it, so that every walk is in a repeatable order.
	channels    map[uint64]*channel
	channelList []*channel
	byPlan      map[*config.Channel]*channel // those of the share, which saves hashing their names

	wasStarted [2]bool // started and starting, at the last tick

	snapshot   *snapshot // nil unless one is being taken
	fetches    *transfer.Scheduler
	scrub      *scrub.Scrubber
	recovery   recall.Recovery
	disk       *retention.Disk
	loans      loans.Book
	lateCopies *latecopy.Keeper
	counters   Counters
}

// newStore returns a store that has nothing, with its parts joined up.
func newStore(name string, site outcome.Site, env Env, now timeline.Instant) *Store {
	s := &Store{
		env: env, name: name, site: site, clock: health.NewClock(now), lostStateAt: now.Mono,
		channels: map[uint64]*channel{}, turnIsOver: func() bool { return false },
	}
	s.self, s.peers = health.NewSelf(&s.clock), health.NewRoster(&s.clock)
	s.book = slots.Book{Store: name, Site: site, Clock: &s.clock, Self: &s.self, Peers: &s.peers, Commits: &s.commits}
	s.disk = retention.NewDisk(&s.book)
	s.disk.SaveGivenUp = s.saveSelf
	s.fetches, s.scrub = transfer.NewScheduler(&s.book, s.disk, env), scrub.New(&s.book, s.disk)
	s.lateCopies = latecopy.NewKeeper(&s.book, &s.gate, &s.loans)
	return s
}

// Open starts a store from what its disk holds.
func Open(o Options, now timeline.Instant) (*Store, error) {
	stores := o.Cluster.Stores()
	i := slices.IndexFunc(stores, func(s config.Store) bool { return s.Name == o.Name })
	if i < 0 {
		return nil, fmt.Errorf("the cluster has no store named %q", o.Name)
	}
	s := newStore(o.Name, stores[i].Site, o.Env, now)
	s.log, s.generalOnly, s.book.ReadLedger = o.Log, o.GeneralOnly, o.Env.ReadLedger
	if o.TurnIsOver != nil {
		s.turnIsOver = o.TurnIsOver
	}
	s.member.Start(o.Name, &s.history, o.Boot)
	s.cluster, s.book.Cluster = o.Cluster, o.Cluster
	if err := s.load(o.Saved); err != nil {
		return nil, err
	}
	s.opened = s.history
	s.history.Start(o.Boot)
	s.eachTrack(func(t *track) { t.transfer.TakeStock() })
	switch {
	case o.Saved.Damaged:
		s.forget(witness.Stamp{}, "its votes log is damaged")
	case len(o.Saved.Batches) == 0:
		s.forget(witness.Stamp{}, "its disk is empty")
	case o.Restored:
		s.forget(witness.Stamp{}, "its disk was restored")
	}
	s.Reconfigure(o.Cluster, now)
	s.eachTrack((*track).RecallVoted)
	s.commits.CheckpointDue = true
	return s, nil
}

// Reconfigure adopts a new plan. See dropChannels for a channel that it leaves out.
func (s *Store) Reconfigure(cluster *config.Cluster, now timeline.Instant) {
	s.clock.Advance(now)
	sameNodes := cluster != s.cluster && cluster.EqualButForChannels(s.cluster) // the same plan is taken anew
	s.cluster, s.book.Cluster = cluster, cluster
	s.OpenGate(cluster.Gate.Version())
	share := cluster.ShareOf(s.name)
	s.peers.Meet(cluster, share, s.site)
	unchanged := make(map[uint64]bool, len(share.Channels))
	for _, cfg := range share.Channels {
		ch := s.channels[cfg.ID()]
		unchanged[cfg.ID()] = sameNodes && ch != nil && cfg.Equal(ch.Cfg)
	}
	for _, ch := range s.channelList {
		if !unchanged[ch.ID] {
			ch.Cfg, ch.Memberships, ch.misfit = nil, nil, false
		}
	}
	s.byPlan = make(map[*config.Channel]*channel, len(share.Channels))
	for _, cfg := range share.Channels {
		ch := s.channel(cfg.ID())
		s.byPlan[cfg] = ch
		if unchanged[ch.ID] {
			ch.Cfg = cfg
			ch.blackouts.FollowPlan()
			ch.applyVoters(ch.voters.FollowUnchanged())
		} else {
			ch.configure(cfg)
		}
	}
	for _, ch := range s.channelList {
		if !unchanged[ch.ID] {
			// A booking that aired before the store heard of its cancellation is kept, since the plan will take it back.
			ch.misfit = ch.misfit || ch.Cfg == nil && slices.Contains(cluster.Cancelled, ch.Fingerprint) && ch.voters.HasOutcome()
			ch.retention.Follow(ch.misfit)
		}
	}
	s.lateCopies.FollowPlan(share.Channels)
}

// Tick runs the timers. If it has left some for want of time, it returns true, and the host calls TickOn.
func (s *Store) Tick(now timeline.Instant) (more bool) {
	s.clock.Advance(now)
	s.clock.Tick()
	s.peers.DropVisitors()
	s.watchStandings()
	more = s.visitDue()
	for _, p := range s.peers.All() {
		s.serveUnsent(p)
	}
	s.tickRecovery()
	s.noteReturn()
	s.followCurrentPlan()
	s.callTurns()
	s.fetches.TickRepairs()
	s.lateCopies.Tick()
	s.tickDisk()
	s.tickCheckpoint()
	s.Flush(now)
	for _, p := range s.peers.All() {
		if p.IsStore {
			s.beat(p, policy.Heartbeat)
		} else {
			s.beat(p, policy.PackagerHeartbeat)
		}
	}
	return more
}

// TickOn runs more of the timers that are due, and reports whether it has left some again.
func (s *Store) TickOn(now timeline.Instant) (more bool) {
	s.clock.Advance(now)
	more = s.visitDue()
	s.Flush(now)
	return more
}

func (s *Store) visitDue() (more bool) {
	return !s.book.Agenda.Overdrawn(s.clock.Now.Mono) && s.book.Agenda.VisitDue(s.clock.Running(), s.visit, s.turnIsOver)
}

// Ticked says that the last Tick or TickOn has ended now, and so how long it took.
func (s *Store) Ticked(now timeline.Instant) {
	if s.clock.BacklogTime() > 0 {
		s.book.Agenda.Spend(now.Mono-s.clock.Now.Mono, now.Mono)
	}
}

func (s *Store) eachTrack(do func(*track)) {
	for _, ch := range s.channelList {
		for _, t := range ch.tracks {
			do(t)
		}
	}
}

// forget disowns every offer, promise and vote. Outcomes and copies stay, since they are still true.
func (s *Store) forget(known witness.Stamp, why string) {
	s.log.Warn("this store votes again only once both other sites admit it", "because", why)
	s.history.Forget(known)
	s.lostStateAt = s.clock.Now.Mono
	s.lostState, s.self.Vouched, s.member.Memory = true, false, voterset.Lost
	s.scrub.BeginDamage()
	for _, p := range s.peers.All() {
		p.Next.Take()
		p.Writing = nil
	}
	for _, ch := range s.channelList {
		ch.applyVoters(ch.voters.LoseState())
	}
	s.eachTrack((*track).Disown)
	s.eachTrack((*track).DoubtOwnInit)
	s.eachTrack(func(t *track) { t.transfer.AnswerForAll() })
	s.commits.CheckpointDue = true
}

// SetSaturated says, before a Tick, how long the host has had work waiting for its processors without a break.
// A store that is just back has a backlog, and not the burst of one slot, so it is believed sooner.
func (s *Store) SetSaturated(d time.Duration) {
	s.clock.Saturated = d >= policy.Saturated || d >= policy.Suspect && s.clock.JustBack()
}

// Overworked reports whether work is queueing for the store just now. Its host says so to the encoder,
// which then holds back all that is not live.
func (s *Store) Overworked(now timeline.Instant) bool {
	s.clock.Advance(now)
	return s.clock.Overworked()
}

// channelOf returns the channel even with an error, if it is only halted.
func (s *Store) channelOf(cfg *config.Channel) (*channel, error) {
	ch := s.byPlan[cfg]
	if ch == nil {
		ch = s.channels[cfg.ID()]
	}
	switch {
	case ch != nil && ch.misfit:
		return nil, fmt.Errorf("%w: %s", ErrHalted, misfitReason)
	case ch == nil || ch.Cfg == nil:
		return nil, errUnknown(cfg)
	case ch.Halted != "":
		return ch, fmt.Errorf("%w: %s", ErrHalted, ch.Halted)
	}
	return ch, nil
}

// trackOf is channelOf for one of its tracks.
func (s *Store) trackOf(cfg *config.Channel, i int) (*track, error) {
	ch, err := s.channelOf(cfg)
	switch {
	case ch == nil:
		return nil, err
	case i >= len(ch.tracks):
		return nil, errUnknown(cfg)
	}
	return ch.tracks[i], err
}

func errUnknown(cfg *config.Channel) error {
	return fmt.Errorf("%w: this store does not know channel %s yet", ErrNotMine, cfg.Name)
}
