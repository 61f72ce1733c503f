package api

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
)

// errStale says that another change to one of the channels came first.
var errStale = errors.New("another change came first")

// Reassign commits reassignments in the cluster's own name, and returns those that it has made. One that is refused, or
// whose channel has just been changed, holds up no other. The error names the refusals, or why the log took nothing more.
func (s *Server) Reassign(ctx context.Context, all []draft.Reassignment) (made []draft.Reassignment, err error) {
	err = s.reassignAll(ctx, all)
	_, refused := errors.AsType[*draft.Refusal](err)
	switch {
	case err == nil:
		return all, nil
	case len(all) > 1 && (refused || errors.Is(err, errStale)):
		first, firstErr := s.Reassign(ctx, all[:len(all)/2:len(all)/2])
		second, secondErr := s.Reassign(ctx, all[len(all)/2:])
		return append(first, second...), errors.Join(firstErr, secondErr)
	case errors.Is(err, errStale):
		return nil, nil
	case refused:
		return nil, Refused{all[0], err}
	}
	return nil, err
}

// ReassignEnded is Reassign for those of some ended channels whose stores still owe the archives anything. It asks only the stores that run.
func (s *Server) ReassignEnded(ctx context.Context, all []draft.Reassignment, runs func(store string) bool) (made []draft.Reassignment, err error) {
	plan := draft.New(s.state, Cluster, s.now())
	var stores []string
	for _, r := range all {
		stores = append(stores, plan.StoresOf(r.Channel)...)
	}
	answers := s.askStores(ctx, slices.DeleteFunc(stores, func(store string) bool { return !runs(store) }))
	all = slices.DeleteFunc(all, func(r draft.Reassignment) bool {
		return !plan.Holdings(answers, r.Channel, plan.StoresOf(r.Channel)).KeepsAny()
	})
	if len(all) == 0 {
		return nil, nil
	}
	return s.Reassign(ctx, all)
}

// Refused is the error for one reassignment that the plan does not take.
type Refused struct {
	draft.Reassignment
	error
}

// Refusals returns those in an error of Reassign.
func Refusals(err error) (all []Refused) {
	switch err := err.(type) { //nolint:errorlint // errors.As would find only the first
	case Refused:
		all = append(all, err)
	case interface{ Unwrap() []error }:
		for _, part := range err.Unwrap() {
			all = append(all, Refusals(part)...)
		}
	}
	return all
}

func (s *Server) reassignAll(ctx context.Context, all []draft.Reassignment) error {
	d := draft.New(s.state, Cluster, s.now())
	for _, r := range all {
		err := d.Reassign(r)
		if err != nil {
			return err
		}
	}
	return s.commitOwn(ctx, d)
}

// commitOwn finishes and proposes a change that the cluster makes by itself.
func (s *Server) commitOwn(ctx context.Context, d *draft.Draft) error {
	change, err := d.Finish()
	if change == nil {
		return err
	}
	return s.proposeOwn(ctx, change)
}

func (s *Server) proposeOwn(ctx context.Context, change *state.Change) error {
	result, err := s.log.Propose(ctx, raftlog.Proposal{Data: change.Encode()})
	switch outcome := state.Outcome(result.Data); {
	case err != nil || outcome == state.Done:
		return err
	case outcome == state.Stale:
		return errStale
	default:
		return fmt.Errorf("the log could not apply the change: %s", outcome)
	}
}

// TidyAssignments takes channels out of the shares of the stores that they were once assigned to, and that no longer hold any
// of their slots. Any member may call it at any time.
func (s *Server) TidyAssignments(ctx context.Context) error {
	err := s.tidyAssignments(ctx, false)
	if err != nil || s.AskStore == nil {
		return err
	}
	return s.tidyAssignments(ctx, true)
}

func (s *Server) tidyAssignments(ctx context.Context, pastCatalog bool) error {
	assigned, _ := s.state.Tagged(state.AssignedTag)
	now := s.now() // so that no more is tidied than the stores were asked about
	trial := draft.New(s.state, Cluster, now)
	var names, stores []string
	for _, ch := range assigned {
		if trial.TidyAssignments(ch.Name, pastCatalog) {
			names, stores = append(names, ch.Name), append(stores, trial.StoresOf(ch.Name)...)
		}
	}
	if len(names) == 0 {
		return nil
	}
	_, err := trial.Finish()
	if err != nil {
		return err
	}
	if s.AskStore != nil {
		names = withoutNeeded(names, trial.Inquiries(), s.askStores(ctx, stores))
	}
	d := draft.New(s.state, Cluster, now)
	for _, name := range names[:min(len(names), archiveBatch)] {
		d.TidyAssignments(name, pastCatalog)
	}
	err = s.commitOwn(ctx, d)
	if errors.Is(err, errStale) {
		return nil
	}
	return err
}

// withoutNeeded leaves out the channels that need one of their earlier stores yet.
func withoutNeeded(names []string, inquiries []draft.Inquiry, answers draft.Answers) []string {
	needed := map[string]bool{}
	for _, inquiry := range inquiries {
		if inquiry.Check(answers) != nil {
			needed[inquiry.Channel.Name] = true
		}
	}
	for _, channels := range answers {
		for name, says := range channels {
			passesOn := says.Uploading && !says.Voting // an encoder's stream would break
			if says.Outgoing || says.LateCopies > 0 || passesOn {
				needed[name] = true
			}
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return needed[name] })
}

// ReplaceMember makes a store its site's control member, in the cluster's own name.
func (s *Server) ReplaceMember(ctx context.Context, store, reason string) error {
	d := draft.New(s.state, Cluster, s.now())
	err := d.MakeMember(store, reason)
	if err != nil {
		return err
	}
	return s.commitOwn(ctx, d)
}

// NoteStarted records, in the cluster's own name, that some stores which were added have begun to run.
func (s *Server) NoteStarted(ctx context.Context, stores []string) error {
	d := draft.New(s.state, Cluster, s.now())
	d.NoteStarted(stores)
	err := s.commitOwn(ctx, d)
	if errors.Is(err, errStale) {
		return nil
	}
	return err
}
