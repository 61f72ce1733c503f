package sim

import (
	"slices"
	"time"

	"lockstep/internal/encoder/synthetic"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/store/statelog"
)

// storeNode hosts the production store and its votes log.
type storeNode struct {
	*process
	down spell

	site   outcome.Site
	core   *store.Store
	loaded *config.Cluster // what the core was last given

	votes     *folder
	votesLog  *statelog.Log
	pending   *store.Write  // started, and not yet on the disk
	writing   bool          // set by each write, for a fault that waits for one
	writeTime time.Duration // of the last that began
	media     mediaLog
	disk      diskFaults
	pressed   bool          // its disk has been under pressure
	slowUntil time.Duration // when the last slow write ends
	requests  []*request
	intakes   map[string]*intake             // by channel
	streams   map[store.Stream]time.Duration // when what has been sent of each arrives
	asked     int                            // how many fetches and streams it has begun

	traced time.Duration // its view of the source, when last traced

	memory
	misled bool  // its clocks alone would not tell it the source's time
	timely spell // not misled
	seated spell // it has had the chance to be admitted since it last lost state or took over a channel
	unseat time.Duration

	lostVotes bool // which is why it is not admitted, if it is not
}

// diskFaults stack, as those of a route do.
type diskFaults struct {
	slowVotes, slowMedia  time.Duration
	slowReads             time.Duration // of media, for peers
	votesFail, mediaFails int
	full, noRoomToFetch   int
	readsFail             int   // of media that is intact
	size                  int64 // in bytes; 0 for no limit
	capacity              int64 // the same, but for a disk that refuses copies as package medialog does
	ballast               int64 // how much of that other files take
}

func (w *world) newStore(c config.Store) *storeNode {
	s := &storeNode{process: w.newProcess(c.Name, int(c.Site)), site: c.Site, votes: newFolder()}
	s.node, s.misled = s, w.source.shift != 0
	s.seated.set(true, -time.Hour)
	s.lowWatermarks, s.heard = map[*channel]timeline.Slot{}, map[*process]hearing{}
	log, _, err := statelog.Open(s.votes)
	if err != nil || log.Write(store.Format()) != nil {
		panic("a new folder cannot be formatted")
	}
	w.stores = append(w.stores, s)
	return s
}

func (s *storeNode) boot() {
	log, saved, err := statelog.Open(s.votes)
	if err != nil {
		s.failf("store does not start", "%s: %v", s.name, err)
	}
	if saved.Damaged && !s.suspect {
		s.failf("a crash counts as damage", "%s: %v", s.name, log.Damage())
	}
	s.votesLog, s.loaded = log, s.settings()
	s.media.open()
	s.streams = map[store.Stream]time.Duration{}
	s.core, err = store.Open(store.Options{
		Cluster: s.loaded, Name: s.name, Env: s, Saved: saved, Boot: s.dice.Uint64() | 1,
		Restored: s.mustDeclare(saved), Log: s.log.With("node", s.name), GeneralOnly: s.generalOnly,
	}, s.instant())
	if err != nil {
		s.failf("store does not start", "%s: %v", s.name, err)
	}
	s.core.Flush(s.instant())
	s.intakes = map[string]*intake{}
	s.every(store.StateEvery, s.tickAdapter)
	s.every(s.tick, func() {
		room := s.room()
		if len(s.media.writing) > 0 {
			room.Writing = s.now - s.media.writing[0]
		}
		s.core.SetRoom(room)
		s.core.SetSaturated(s.saturatedFor())
		s.core.SetCurrent(s.isCurrent())
		if s.core.Tick(s.instant()); s.trace != nil {
			s.traceClock()
		}
	})
	s.keepDisk()
	if s.keyServer != nil {
		s.every(100*ms, s.fetchKeys)
	}
}

func (s *storeNode) traceClock() {
	if channels := s.core.Status(s.instant()).Channels; len(channels) > 0 {
		if ahead := channels[0].SourceOffset + s.wallError - (s.sourceTime() - s.now); (ahead - s.traced).Abs() > 400*ms {
			s.traced = ahead
			s.tracef("%s is ahead of the source by %v", s.name, ahead.Round(ms))
		}
	}
}

// die stops a write at any step.
func (s *storeNode) die() {
	if s.pending != nil {
		s.votes.failIn = s.dice.IntN(12)
		_ = s.votesLog.Write(*s.pending)
		s.votesLog.Aside()()
		s.votes.failIn, s.pending = -1, nil
	}
	for _, r := range slices.Clone(s.requests) {
		r.answer(synthetic.NoAnswer)
		r.ended = true
	}
	s.requests = nil
}

func (s *storeNode) reload() {
	s.loaded = s.settings()
	s.core.Reconfigure(s.loaded, s.instant())
	s.core.Flush(s.instant())
}

func (s *storeNode) receive(from string, envelope []byte) {
	now := s.instant()
	s.core.Waited(s.waited, now)
	if err := s.core.Receive(from, envelope, now); err != nil {
		s.tracef("%s refuses an envelope from %s: %v", s.name, from, err)
	}
	s.core.Flush(now)
}

func (s *storeNode) syncTime(slower time.Duration) time.Duration {
	took := s.dice.skewed(ms/2, s.sync) + s.dice.between(0, slower)
	if slower > 0 {
		s.slowUntil = max(s.slowUntil, s.now+took)
	}
	return took
}

// Write implements store.Env.
func (s *storeNode) Write(w store.Write) {
	if s.pending != nil {
		s.failf("two writes at once", "%s", s.name)
	}
	s.pending, s.writing, s.untold = &w, true, s.untold+1
	took := s.syncTime(s.disk.slowVotes)
	s.writeTime = took
	s.later(took*3/4, func() {
		if s.disk.votesFail > 0 && s.dice.chance(0.5) {
			s.crash()
			s.after(500*ms, s.start)
			return
		}
		if err := s.votesLog.Write(w); err != nil {
			s.failf("write refused", "%s: %v", s.name, err)
		}
		s.pending = nil
		s.workAside(w, took)
		s.declared = false
		s.later(took/4, func() { s.core.Synced(s.instant()) })
	})
}

func (s *storeNode) ReadLedger(e store.Excerpt) []byte {
	s.mark("folded slots read back")
	return s.votesLog.Read(e)
}

// workAside does what a write has left, a few writes later. A crash may come before that, or in the middle of it.
func (s *storeNode) workAside(w store.Write, took time.Duration) {
	if w.Switch {
		s.mark("checkpoint while running")
	} else if w.Draft == nil {
		return
	}
	work := s.votesLog.Aside()
	s.later(4*took+100*ms, func() {
		if work(); w.Draft != nil {
			s.core.Drafted(s.instant())
		}
	})
}

// Fetch implements store.Env.
func (s *storeNode) Fetch(f store.Fetch) {
	s.asked++
	patience := time.Second + f.Slack
	if f.Background {
		patience = 5 * time.Second
	}
	s.tracef("%s fetches %s %d/%d from %s", s.name, f.Channel.Name, f.Track, f.Slot, f.From)
	fail := func(in time.Duration, peersFault bool) {
		s.later(in, func() {
			s.tracef("%s fails to fetch %d/%d", s.name, f.Track, f.Slot)
			s.core.FetchFailed(f, peersFault, s.instant())
			s.core.Flush(s.instant())
		})
	}
	if s.disk.noRoomToFetch+s.disk.mediaFails > 0 || s.lacksRoom(f.Purpose()) {
		fail(ms, false)
		return
	}
	peer := s.processes[f.From].node.(*storeNode)
	took := s.crossing(f, peer) + s.dice.between(0, peer.disk.slowMedia) + peer.disk.slowReads + max(peer.busyUntil-s.now, 0)
	if took > patience || !s.net.open(s.place, peer.place) || peer.pauses > 0 {
		fail(patience, true)
		return
	}
	s.later(took/2, func() {
		if !peer.lends(f) && !peer.serves(s.channel(f.Channel.ID()), f.Track, f.Slot, f.Value) {
			fail(took/2, true)
			return
		}
		if s.servingCost > 0 {
			peer.spend(s.servingCost)
		}
		s.laterIn(fetching, took/2, func() {
			if s.overruns(f.Purpose(), f.Value.Size) {
				fail(ms, false)
				return
			}
			s.core.Arrived(f.From, int64(f.Value.Size), s.instant())
			s.writeMedia(f.Ref, f.Value, func(held *heldCopy, done func()) {
				s.mark("fetch")
				s.core.Fetched(f, held.At, s.instant())
				done()
				s.core.Flush(s.instant())
			})
		})
	})
}
