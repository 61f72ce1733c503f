package raftlog

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/control/raftlog/membership"
)

// session is the use of one open folder: it gathers reports, starts Raft once that is safe, and as the leader repairs
// the set of members.
type session struct {
	*Member
	ctx    context.Context
	stop   context.CancelCauseFunc
	folder *folder
	opened time.Time

	tasks    sync.WaitGroup
	asking   sync.Map // by store
	answered chan struct{}
	callers  map[string]time.Time // when each store last asked
	archives archives

	standingBack atomic.Bool
}

// useFolder returns why it has stopped.
func (m *Member) useFolder(ctx context.Context) error {
	f, err := openFolder(m.Dir, m.WrapDatabase, m.replica)
	if err != nil {
		m.update(func() { m.empty = m.empty && errors.Is(err, errNoFolder) })
		return err
	}
	f.db.pace = &m.pace
	m.witnesses.forget()
	m.update(func() { m.empty, m.folder, m.answers, m.lag = false, f, map[string]answer{}, membership.Lag{} })
	s := &session{Member: m, folder: f, opened: time.Now(), answered: make(chan struct{}, 1), callers: map[string]time.Time{}}
	s.ctx, s.stop = context.WithCancelCause(ctx)
	if f.ID == m.fresh {
		m.fresh = ""
		s.start(membership.Floor{})
	}
	s.run()
	return s.close()
}

func (s *session) run() {
	ticks := time.NewTicker(askEvery)
	defer ticks.Stop()
	s.askAll()
	for {
		select {
		case <-s.ctx.Done():
			return
		case do := <-s.orders:
			s.stop(order(do))
		case other := <-s.heard:
			s.callers[other.Store] = time.Now()
			s.hear(other)
		case <-s.answered:
			s.admit()
		case <-s.leaderChanged.next():
			s.maintain()
		case <-s.pace.changed.next():
			s.standBack()
		case <-ticks.C:
			s.askAll()
			s.admit()
			s.maintain()
		}
	}
}

func (s *session) close() error {
	cause, c := context.Cause(s.ctx), s.running()
	s.update(func() { s.Member.folder, s.consensus = nil, nil })
	s.leaderChanged.notify()
	if c != nil {
		_ = c.Shutdown().Error() // it is always nil
	}
	s.tasks.Wait()
	if errors.Is(cause, errForked) || errors.Is(cause, errSuperseded) {
		err := s.keepFork(s.folder)
		if err != nil {
			cause = err // the folder stays until its image is safe
		}
	}
	err := s.folder.close()
	if err != nil {
		s.Log.Warn("cannot close the control log", "cause", err)
	}
	return cause
}

func (s *session) hear(other membership.Report) {
	self, _ := s.report()
	switch {
	case !other.Retires(self):
	case other.Generation == self.Generation:
		s.stop(errDropped)
	default:
		s.stop(errSuperseded)
	}
}

// askAll starts an exchange with each store that is or should be a member, unless one is under way.
func (s *session) askAll() {
	self, _ := s.report()
	stores := slices.Concat(s.Members(), storesOf(self.Servers))
	for store, at := range s.callers {
		if !self.Admitted && time.Since(at) < askTimeout { // its own folder may name nobody, or only those of long ago
			stores = append(stores, store)
		}
	}
	for _, other := range s.answersSince(time.Time{}) {
		if other.Last.Compare(self.Last) > 0 {
			stores = append(stores, storesOf(other.Servers)...)
		}
	}
	for _, store := range stores {
		_, busy := s.asking.LoadOrStore(store, true)
		if !busy && store != s.Store {
			s.tasks.Go(func() { s.ask(store, self) })
		}
	}
}

func (s *session) ask(store string, self membership.Report) {
	defer s.asking.Delete(store)
	reply, err := s.exchange(s.ctx, store, self)
	if err != nil {
		return
	}
	now, _ := s.report()
	s.update(func() {
		s.answers[store] = answer{reply, time.Now()}
		s.lag.Hear(now, reply.Report, time.Now())
	})
	s.pace.changed.notify()
	if reply.Forked && s.outvoted(self) {
		s.stop(errForked)
	}
	s.hear(reply.Report)
	select {
	case s.answered <- struct{}{}:
	default:
	}
}

// outvoted reports whether most of the voters have a history that differs from this member's.
func (s *session) outvoted(self membership.Report) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	differing := 0
	for _, a := range s.answers {
		if a.Forked && a.Generation == self.Generation && time.Since(a.at) < askTimeout {
			differing++
		}
	}
	return 2*differing > len(self.Servers)
}

func (s *session) admit() {
	if s.running() != nil || s.ctx.Err() != nil {
		return
	}
	self, _ := s.report()
	waited := time.Since(s.opened) >= admissionWait
	evidence := membership.Evidence{
		Self: self, Answers: s.answersSince(time.Time{}),
		Witnesses: len(s.Witnesses()), Claims: s.witnesses.claims(time.Time{}),
		Waited: waited, Now: time.Now(),
	}
	if s.AskArchive != nil && evidence.NeedsArchives() {
		evidence.Archives = s.askArchives()
	}
	floor, err := membership.Admit(evidence)
	switch {
	case err == nil:
		s.start(floor)
	case waited:
		s.setTrouble(err, slog.LevelWarn)
	}
}

func (s *session) start(floor membership.Floor) {
	c := s.startRaft(s.ctx, s.stop, s.folder, floor)
	if c != nil {
		s.update(func() { s.consensus, s.trouble = c, nil })
		s.leaderChanged.notify()
	}
}

// maintain does a running member's chores.
func (s *session) maintain() {
	c := s.running()
	if c == nil {
		return
	}
	s.clearRestored()
	s.limitTrail(c)
	if s.replica.takeUnsaved(snapshotBytes) {
		s.tasks.Go(func() { c.Snapshot() })
	}
	self, _ := s.report()
	recent := s.answersSince(time.Now().Add(-askTimeout))
	for _, other := range recent {
		if other.Generation == self.Generation && other.Term > self.Term+1 {
			c.adoptTerm(other.Term)
		}
	}
	switch {
	case membership.Stranded(self, recent, s.witnesses.claims(time.Time{})):
		s.stop(errStranded)
	case !self.Leads():
	case len(self.Wanted) == 0:
		// Raft does not show the entry that opens a term, so only this tells when the state has caught up.
		s.tasks.Go(func() { c.append(command{kind: barrierCommand}.encode()) })
	default:
		step := membership.Repair(self, recent)
		if step.Action != "" {
			s.Log.Info("changing the control log's members", "action", step.Action, "member", step.ID)
			c.take(step)
		}
	}
}

func storesOf(servers []membership.Server) []string {
	var stores []string
	for _, s := range servers {
		stores = append(stores, s.ID.Store())
	}
	return slices.Compact(slices.Sorted(slices.Values(stores)))
}
