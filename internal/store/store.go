package store

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
	"lockstep/internal/witness"
)

const (
	// startDelay lets the leases of an earlier life run out, and every witness in reach be heard.
	startDelay = maxLease
	// pauseGap is a time between calls that only a paused or starved process sees.
	pauseGap = time.Second
	// resendEvery is how often a store repeats what has had no effect.
	resendEvery = 300 * time.Millisecond
	// never is a monotonic time long before any other.
	never = -1000 * time.Hour
)

// Store is one site's voter for its share of the channels.
type Store struct {
	env     Env
	log     *slog.Logger
	name    string
	site    outcome.Site
	cluster *config.Cluster
	settled time.Time // moves up to then are taken to be older than any channel that was new at the start

	now       timeline.Instant
	startedAt time.Duration
	resumedAt time.Duration // the start, or the end of the last pause
	retellAt  time.Duration // when a store last came within reach, or this one began to vote

	resentAt   time.Duration // the last of an unbroken series of overdue uploads since resumedAt
	resentBy   *channel      // whose that was
	queueUntil time.Duration // until then, uploads are taken to be queueing for this store

	history witness.History
	forgot  bool // no peers have admitted this incarnation yet
	vouched bool // a peer has found nothing missing from this disk
	nonce   uint64

	// Each map has a list beside it, so that every walk is in a repeatable order.
	peers       map[string]*peer
	peerList    []*peer
	packagers   []*peer
	channels    map[uint64]*channel
	channelList []*channel

	laps    [paces]lap
	outlook outlook // at the last sweep

	commits  commits
	files    files
	fetches  fetches
	scrub    scrub
	recovery recovery
	pressure bool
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
		env: o.Env, log: o.Log, name: o.Name, site: stores[i].Site,
		now: now, startedAt: now.Mono, resumedAt: now.Mono, resentAt: never, nonce: o.Boot,
		peers: map[string]*peer{}, channels: map[uint64]*channel{},
		files: files{media: map[uint32]int{}, ledgers: map[uint32]int64{}},
	}
	if err := s.load(o.Saved); err != nil {
		return nil, err
	}
	if s.settled = now.Wall.Add(-o.Cluster.Retention); len(s.channelList) > 0 && stores[i].From.After(s.settled) {
		s.settled = stores[i].From // it has run before, so with a file that had it and no channel that its disk lacks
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
	s.eachTrack(func(t *track) { t.clear = t.reach(func(r *run) bool { return r.Mine().Voted }) })
	s.commits.checkpointDue = true
	return s, nil
}

// Reconfigure adopts a new cluster file. A channel that it leaves out keeps its state.
func (s *Store) Reconfigure(cluster *config.Cluster, now timeline.Instant) {
	s.advance(now)
	earlier := s.cluster
	s.cluster = cluster
	s.meetPeers()
	for _, ch := range s.channelList {
		ch.cfg, ch.seats, ch.misfit = nil, nil, false
	}
	for _, cfg := range cluster.Channels {
		s.channel(cfg.ID()).configure(cfg, earlier)
	}
}

// Tick runs the timers.
func (s *Store) Tick(now timeline.Instant) {
	s.advance(now)
	for _, ch := range s.channelList {
		ch.tick()
	}
	s.sweep()
	s.tickRecovery()
	s.callTurns()
	s.tickRepairs()
	s.releaseFiles()
	s.planCheckpoint()
	s.Flush(now)
	for _, p := range s.peerList {
		if p.isStore {
			s.beat(p, heartbeatEvery)
		} else {
			s.beat(p, packagerHeartbeatEvery)
		}
	}
}

// SetPressure says whether the disk is filling, so that all that is archived should go at once.
func (s *Store) SetPressure(filling bool) { s.pressure = filling }

func (s *Store) advance(now timeline.Instant) {
	if now.Mono-s.now.Mono > pauseGap {
		s.resumedAt = now.Mono
	}
	if now.Mono >= s.now.Mono {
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

func (s *Store) since(t time.Duration) time.Duration { return s.now.Mono - t }

// started reports whether the store may trust its disk and act on it.
func (s *Store) started() bool { return s.vouched && s.since(s.startedAt) >= startDelay }

// forget disowns every offer, promise and vote. Outcomes and copies stay, since they are still true.
func (s *Store) forget(known witness.Stamp, why string) {
	s.log.Warn("this store votes again only once both other sites admit it", "because", why)
	s.history.Forget(known)
	s.forgot, s.vouched = true, false
	s.scrub.alarm(s.now.Mono) // what is left of its records may name copies that are gone
	for _, p := range s.peerList {
		p.next.Take()
		p.writing = nil
	}
	for _, ch := range s.channelList {
		ch.grants = nil
		ch.resetClaims()
	}
	s.eachTrack((*track).disown)
	s.eachTrack((*track).answerForAll)
	s.commits.checkpointDue = true
}
