package store

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/witness"
	"lockstep/internal/store/late"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/space"
)

// Store is one site's voter for its share of the channels.
//
// Invariants: nothing that it says leaves before the records behind it are durable (commits). It
// offers and promises only once started, and votes only once it is no longer starting.
type Store struct {
	env     Env
	log     *slog.Logger
	name    string
	id      uint64 // by config.NameID
	site    outcome.Site
	cluster *config.Cluster

	now         timeline.Instant
	startedAt   time.Duration
	lostStateAt time.Duration // or when it started, if that is later
	stopwatch   stopwatch
	offAirAt    time.Duration // when an encoder last pending a slot for want of which its channel has no live window

	gate      gate
	history   witness.History
	hindsight hindsight
	lostState bool // no peers have admitted this incarnation yet
	vouched   bool // a peer has found nothing missing from this disk
	heardAll  bool // every witness has been heard since the start
	nonce     uint64

	statusSerial uint64 // the last that any channel's status was given

	// Each map has a list beside it, so that every walk is in a repeatable order.
	peers       map[string]*peer
	peerList    []*peer
	channels    map[uint64]*channel
	channelList []*channel

	agendas    [ages]agenda
	wasStarted [2]bool // started and starting, at the last tick

	lines    lines
	commits  commits
	files    files
	fetches  fetches
	scrub    scrub
	recovery recovery
	disk     keeping
	late     late.Book
	counters Counters
}

// Open starts a store from what its disk holds.
func Open(o Options, now timeline.Instant) (*Store, error) {
	stores := o.Cluster.Stores()
	i := slices.IndexFunc(stores, func(s config.Store) bool { return s.Name == o.Name })
	if i < 0 {
		return nil, fmt.Errorf("the cluster has no store named %q", o.Name)
	}
	s := &Store{
		env: o.Env, log: o.Log, name: o.Name, id: config.NameID(o.Name), site: stores[i].Site,
		now: now, startedAt: now.Mono, lostStateAt: now.Mono, stopwatch: stopwatch{tickedAt: now.Mono, lateAt: never}, offAirAt: never, nonce: o.Boot,
		peers: map[string]*peer{}, channels: map[uint64]*channel{},
		files: newFiles(), disk: newKeeping(),
	}
	s.cluster = o.Cluster
	if err := s.load(o.Saved); err != nil {
		return nil, err
	}
	s.history.Start(o.Boot)
	s.eachTrack((*track).takeStock)
	switch {
	case o.Saved.Damaged:
		s.forget(witness.Stamp{}, "its votes log is damaged")
	case len(o.Saved.Batches) == 0:
		s.forget(witness.Stamp{}, "its disk is empty")
	case o.Restored:
		s.forget(witness.Stamp{}, "its disk was restored")
	}
	s.Reconfigure(o.Cluster, now)
	s.eachTrack(func(t *track) { t.clear = t.reach(func(r *openRange) bool { return r.Mine().Voted }) })
	s.eachTrack((*track).recallSubtitles)
	s.commits.checkpointDue = true
	return s, nil
}

// Reconfigure adopts a new cluster file. A channel that it leaves out keeps its state.
func (s *Store) Reconfigure(cluster *config.Cluster, now timeline.Instant) {
	s.advance(now)
	s.cluster = cluster
	share := cluster.ShareOf(s.name)
	s.meetPeers(share)
	s.hindsight.read(cluster, s.name)
	for _, ch := range s.channelList {
		ch.cfg, ch.memberships, ch.misfit = nil, nil, false
	}
	for _, cfg := range share.Channels {
		s.channel(cfg.ID()).configure(cfg)
	}
}

// Tick runs the timers.
func (s *Store) Tick(now timeline.Instant) {
	s.advance(now)
	s.stopwatch.tick(s.now.Mono)
	s.dropVisitors()
	s.tickGate()
	s.watchStandings()
	s.watchLines()
	s.keepAppointments()
	for _, p := range s.peerList {
		s.serveUnsent(p)
	}
	s.tickRecovery()
	s.noteReturn()
	s.lookBack()
	s.tellRemoved()
	s.callTurns()
	s.tickRepairs()
	s.tickLate()
	s.tickDisk()
	s.planCheckpoint()
	s.Flush(now)
	for _, p := range s.peerList {
		if p.isStore {
			s.beat(p, policy.Heartbeat)
		} else {
			s.beat(p, policy.PackagerHeartbeat)
		}
	}
}

func (s *Store) advance(now timeline.Instant) {
	if now.Mono >= s.now.Mono {
		s.stopwatch.call(s.now.Mono, now.Mono)
		s.now = now
	}
}

func (s *Store) eachTrack(do func(*track)) {
	for _, ch := range s.channelList {
		for _, t := range ch.tracks {
			do(t)
		}
	}
}

// started reports whether the store may trust its disk and act on it.
// That takes one peer's word, and time for every other witness in reach to speak against it.
func (s *Store) started() bool {
	return s.vouched && (s.heardAll || s.since(s.startedAt) >= policy.WitnessWait)
}

// starting reports whether the store may not vote yet, if only for the leases of an earlier incarnation.
func (s *Store) starting() bool { return !s.started() || s.since(s.startedAt) < policy.MaxLease }

// forget disowns every offer, promise and vote. Outcomes and copies stay, since they are still true.
func (s *Store) forget(known witness.Stamp, why string) {
	s.log.Warn("this store votes again only once both other sites admit it", "because", why)
	s.history.Forget(known)
	s.lostStateAt = s.now.Mono
	s.lostState, s.vouched, s.hindsight.outdated = true, false, true
	s.files.media.KeptThrough = space.Unlisted // see damage.go
	s.scrub.alarm(s.now.Mono)                  // what is left of its records may name copies that are gone
	for _, p := range s.peerList {
		p.next.Take()
		p.writing = nil
	}
	for _, ch := range s.channelList {
		if ch.renounce(); ch.cfg != nil {
			ch.drawMemberships()
		}
	}
	s.eachTrack((*track).disown)
	s.eachTrack((*track).doubtOwnInit)
	s.eachTrack((*track).answerForAll)
	s.commits.checkpointDue = true
}
