package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
)

// Cluster is the `who` of the changes that the cluster makes by itself. No user can have this name.
const Cluster = "(cluster)"

// ArchiveEvery is how often the log's leader should call ArchiveEnded.
const ArchiveEvery = 30 * time.Second

// archiveBatch bounds the channels in one entry, so that a change to one of them makes few others wait for the next round.
const archiveBatch = 100

// silentStoreWait is how much longer a channel stays active if none of its stores answers. The archives' own word then stands for theirs.
const silentStoreWait = 24 * time.Hour

// ArchiveEnded takes the channels that stores no longer need out of their nodes' shares. Any member may call it at any time.
func (s *Server) ArchiveEnded(ctx context.Context) error {
	err := s.noteLaterEnds(ctx, draft.LongEnded(s.state, s.now())...)
	if err != nil {
		return err
	}
	var problems []error
	ended := s.withoutUnarchived(ctx, draft.LongEnded(s.state, s.now()))
	for names := range slices.Chunk(ended, archiveBatch) {
		d := draft.New(s.state, Cluster, s.now())
		for _, name := range names {
			_ = d.ArchiveChannel(name) // one that is refused has changed since it was listed, or has a longer retention
		}
		change, err := d.Finish()
		if change != nil {
			_, err = s.log.Propose(ctx, raftlog.Proposal{Data: change.Encode()})
		}
		problems = append(problems, err)
	}
	return errors.Join(problems...)
}

// noteLaterEnds asks the stores where they ended some channels, and brings the plan into line; see draft.NoteLaterEnd.
func (s *Server) noteLaterEnds(ctx context.Context, names ...string) error {
	if s.AskStore == nil || len(names) == 0 {
		return nil
	}
	d := draft.New(s.state, Cluster, s.now())
	var stores []string
	for _, name := range names {
		stores = append(stores, d.StoresOf(name)...)
	}
	for _, says := range s.askStores(ctx, stores) {
		for _, name := range names {
			if says[name].Ended {
				d.NoteLaterEnd(name, says[name].Top)
			}
		}
	}
	return s.commitEnds(ctx, d)
}

// commitEnds commits a draft that records where stores have ended channels.
func (s *Server) commitEnds(ctx context.Context, d *draft.Draft) error {
	change, err := d.Finish()
	if change == nil {
		return err
	}
	result, err := s.log.Propose(ctx, raftlog.Proposal{Data: change.Encode()})
	if err == nil && state.Outcome(result.Data) != state.Done {
		err = fmt.Errorf("a channel's decided end could not be recorded: %s", result.Data)
	}
	return err
}

// withoutUnarchived leaves out the channels of which a store has, may have or has lost segments that the archives lack.
// Late copies hold none back, since packagers collect those of archived channels too, once the version gate is open.
func (s *Server) withoutUnarchived(ctx context.Context, names []string) []string {
	if s.AskStore == nil || len(names) == 0 {
		return draft.Archivable(s.state, s.now())
	}
	plan := draft.New(s.state, Cluster, s.now())
	storesOf := map[string][]string{}
	var all []string
	for _, name := range names {
		storesOf[name] = plan.StoresOf(name)
		all = append(all, storesOf[name]...)
	}
	answers := s.askStores(ctx, all)
	// The catalog has one reach for all channels, which any one of them can hold back.
	reached := draft.Archivable(s.state, s.now())
	waitedFor := draft.LongEnded(s.state, s.now().Add(-silentStoreWait))
	anyAnswers := func(name string) bool {
		return slices.ContainsFunc(storesOf[name], func(store string) bool { return answers[store] != nil })
	}
	recorded := s.recordedByArchives(ctx, slices.DeleteFunc(slices.Clone(waitedFor), anyAnswers))
	collectsLater := s.state.Topology().Gate().Writes(outcome.Recorded)
	return slices.DeleteFunc(names, func(name string) bool {
		if slices.Contains(recorded, name) {
			return false
		}
		if s.mayBeUndecided(name, storesOf[name], answers) && !slices.Contains(waitedFor, name) {
			return true
		}
		held := plan.Holdings(answers, name, storesOf[name])
		if held.OwesAny() || !held.Recorded() && !slices.Contains(reached, name) {
			return true
		}
		return slices.ContainsFunc(storesOf[name], func(store string) bool {
			mayHaveLate := answers[store][name].LateCopies > 0 || answers[store] == nil && !slices.Contains(waitedFor, name)
			return mayHaveLate && !collectsLater || held.Release(store, plan.Given(name, store)) != nil
		})
	})
}

// mayBeUndecided reports whether neither the log nor a store shows that a channel has been decided to its end. A booking that is
// committed after its end is behind the archives' reach from the start.
func (s *Server) mayBeUndecided(name string, stores []string, answers draft.Answers) bool {
	isDone := func(store string) bool {
		says, knows := answers[store][name]
		return says.Ended || knows && says.Top == 0 // one that only holds copies gives no Top
	}
	recordsLives := s.state.Topology().Gate().Writes(outcome.Recorded)
	return recordsLives && !s.state.Life(name).IsOver() && !slices.ContainsFunc(stores, isDone)
}
