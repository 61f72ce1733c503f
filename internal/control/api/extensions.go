package api

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
)

const (
	// EarlyEndsEvery is how often the log's leader should call NoteEarlyEnds.
	EarlyEndsEvery = 2 * time.Second
	// askEndsEvery is the pause before a store that has yet to take an extension is asked again.
	askEndsEvery = 20 * time.Millisecond
	// takenBatch bounds the confirmed extensions of one entry.
	takenBatch = 500
)

// AskEnds returns a store's word on where some channels end, or nil if it does not answer.
type AskEnds func(ctx context.Context, store string, channels []string) map[string]voterset.Ending

// extensions are by channel.
type extensions map[string]*draft.Extension

func (s *Server) extensionsTo(ends map[string]timeline.Slot) extensions {
	plan, all := draft.New(s.state, Cluster, s.now()), extensions{}
	for name, end := range ends {
		all[name] = plan.Extension(name, end)
	}
	return all
}

// that returns the channels whose extensions have a verdict, in order.
func (all extensions) that(verdict draft.Verdict) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(name string) bool { return all[name].Verdict != verdict })
}

// hearEnds asks the stores, all at the same time, until every extension has a verdict. With once, it asks none of them twice.
func (s *Server) hearEnds(ctx context.Context, all extensions, once bool) {
	ctx, cancel := context.WithTimeout(ctx, storesAnswerWithin)
	defer cancel()
	channels := map[string][]string{} // by store
	for _, name := range all.that(draft.Unheard) {
		for _, store := range all[name].Stores() {
			channels[store] = append(channels[store], name)
		}
	}
	var asking sync.WaitGroup
	var mu sync.Mutex
	ask := func(store string) {
		says := s.AskEnds(ctx, store, channels[store])
		if says == nil {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		for _, name := range channels[store] {
			all[name].Follow(s.state.Channel(name))
			all[name].Hear(store, says[name])
		}
		if len(all.that(draft.Unheard)) == 0 {
			cancel()
		}
	}
	for store := range channels {
		asking.Go(func() {
			ask(store)
			for !once && timeline.Sleep(ctx, askEndsEvery) {
				ask(store)
			}
		})
	}
	asking.Wait()
}

// awaitExtensions returns nil once an attempt's channels are sure to run to ends that have been committed.
func (c *call) awaitExtensions(a *attempt) error {
	if c.AskEnds == nil || len(a.extensions) == 0 {
		return nil
	}
	ctx, cancel := context.WithDeadline(c.ctx, c.deadline)
	defer cancel()
	all := c.extensionsTo(a.extensions)
	for len(all.that(draft.Unheard)) > 0 && ctx.Err() == nil {
		c.hearEnds(ctx, all, false)
	}
	unheard, missed := all.that(draft.Unheard), all.that(draft.Missed)
	if len(unheard) > 0 {
		return failure{http.StatusServiceUnavailable, fmt.Sprintf("the plan has the later end of %.1000s, but the stores of two sites have yet to confirm it; "+
			"unless they hear of it in time, the old end stands; the call is safe to repeat", fmt.Sprint(unheard))}
	}
	if len(missed) == 0 {
		return nil
	}
	err := c.noteMissed(ctx, all)
	if errors.Is(err, raftlog.ErrNoQuorum) {
		return failure{http.StatusServiceUnavailable, fmt.Sprintf("%v; the call is safe to repeat", err)}
	}
	first := all[missed[0]]
	cause := fmt.Sprintf("the later end of %.1000s came too late: the stores had not heard of it, and ended %s for good at %s; add a channel with a new name",
		fmt.Sprint(missed), missed[0], first.Channel.Start(first.EndedAt).UTC().Format(time.RFC3339Nano))
	return failure{http.StatusConflict, cause}
}

// sweeps says when to ask for the end of every channel: soon after a recovery, and then ever more seldom, since stores may return late.
type sweeps struct {
	mu          sync.Mutex
	recoveries  uint64
	first, next time.Time
}

func (s *sweeps) due(recoveries uint64, now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if recoveries != s.recoveries {
		s.recoveries, s.first, s.next = recoveries, now, now
	}
	if recoveries == 0 || now.Before(s.next) {
		return false
	}
	s.next = now.Add(min(EarlyEndsEvery+now.Sub(s.first)/2, time.Hour))
	return true
}

// NoteEarlyEnds gives the plan the true ends of the channels whose stores have missed an extension, or whose end a recovery has lost.
// It also records the extensions that they have taken. Any member may call it at any time.
func (s *Server) NoteEarlyEnds(ctx context.Context) error {
	if s.AskEnds == nil {
		return nil
	}
	ends := map[string]timeline.Slot{}
	doubted := draft.PastFormerEnd(s.state, s.now())
	if t := s.state.Topology(); t != nil && s.sweeps.due(t.Recoveries, s.now()) {
		doubted = draft.Started(s.state, s.now())
	}
	for _, name := range slices.Concat(doubted, draft.Unconfirmed(s.state)) {
		ends[name] = config.Forever
	}
	all := s.extensionsTo(ends)
	s.hearEnds(ctx, all, true)
	due := extensions{} // the others cannot have ended yet
	for _, name := range doubted {
		due[name] = all[name]
	}
	return errors.Join(s.noteMissed(ctx, due), s.noteTaken(ctx, all))
}

// noteTaken makes one change. The next round makes up for what that leaves out, and for one that is stale.
func (s *Server) noteTaken(ctx context.Context, all extensions) error {
	d, noted := draft.New(s.state, Cluster, s.now()), 0
	for _, name := range all.that(draft.Taken) {
		if noted < takenBatch && d.NoteTaken(name, all[name]) {
			noted++
		}
	}
	if noted == 0 {
		return nil
	}
	err := s.commitOwn(ctx, d)
	if errors.Is(err, errStale) {
		return nil
	}
	return err
}

// noteMissed makes one change for each channel, so that a refusal holds up no other.
func (s *Server) noteMissed(ctx context.Context, all extensions) error {
	var problems []error
	for _, name := range all.that(draft.Missed) {
		d := draft.New(s.state, Cluster, s.now())
		d.NoteEarlyEnd(name, all[name].EndedAt)
		problems = append(problems, s.commitEnds(ctx, d))
	}
	return errors.Join(problems...)
}
