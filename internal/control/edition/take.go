package edition

import (
	"errors"
	"time"

	"lockstep/internal/plan/config"
)

// Accept takes a file that an operator gave the node at the given time, or says why not.
func (s *State) Accept(f *File, arrived time.Time) error {
	given := arrived.Round(0) // by the wall clock, which is all that other nodes can compare
	if last := s.newest().Given; !given.After(last) {
		given = last.Add(time.Nanosecond)
	}
	switch f = f.givenAt(given); {
	case s.Pending != nil && f.Text == s.Pending.Text:
		s.Pending = s.Pending.givenAt(given)
	case f.Text == s.InUse.Text:
		s.InUse, s.Pending = s.InUse.givenAt(given), nil
		s.believe()
	case f.Number <= s.InUse.Number:
		return errors.New("another change has come first; apply this one again if it still holds")
	case f.Plan == s.InUse.Plan:
		f.Removed = s.InUse.Removed
		s.Use(f, false)
		s.Highest = max(s.Highest, f.Number)
	default:
		if err := s.propose(f, arrived); err != nil {
			return err
		}
	}
	s.Own, s.Fresh = true, false
	return nil
}

// propose makes a file with another plan the pending one, if it may follow the one in use.
func (s *State) propose(f *File, arrived time.Time) error {
	if err := config.CheckChange(s.InUse.cluster, f.cluster, arrived, s.InUse.Removed...); err != nil {
		return err
	}
	s.hold(f, max(f.Number, s.Highest+1, s.InUse.Number+1))
	if s.Pending.VersionsSince = s.InUse.Given; s.InUse.Given.IsZero() {
		s.Pending.VersionsSince = ever
	}
	s.Pending.concerned = config.Concerned(s.InUse.cluster, f.cluster, arrived)
	s.Pending.Removed = config.Removals(s.InUse.cluster, f.cluster, arrived, s.InUse.Removed)
	return nil
}

func (s *State) hold(f *File, number uint64) { s.Pending, s.Highest = f.numbered(number), number }

// Use has the node follow a file.
//
// A store may hear of a change only after an operator has given it a later file, such as an undo. That
// file is then judged as if the change had been heard of first: it becomes pending, or an edit if it has the
// same plan. So the order in which news arrives does not decide which of the operator's words stands.
func (s *State) Use(f *File, shared bool) {
	mine, wasOwn := s.newest(), s.Own
	later := s.IsStore && wasOwn && mine.Plan != f.Plan && mine.follows(f)
	// Only a store keeps a file pending through another change of plan, since a peer may have counted on it.
	dropped := s.Pending != nil && (s.Pending.Number <= f.Number || f.Plan == s.Pending.Plan || f.Plan != s.InUse.Plan && !s.IsStore)
	if dropped {
		s.Pending = nil
	}
	if s.Edits = f.Number - s.agreed(); shared || f.Plan != s.InUse.Plan {
		s.Edits = 0
	}
	s.InUse, s.Shared = f, shared
	if later && s.Pending == nil {
		dropped = s.propose(mine, mine.Given) != nil
	}
	if s.IsStore && wasOwn && mine.Plan == f.Plan && mine.Given.After(f.Given) {
		s.restate(mine)
	}
	s.Own = wasOwn && s.newest().Plan == mine.Plan
	overtaken := s.newest().Plan != mine.Plan && (dropped || mine.Number >= f.Number)
	switch {
	case s.OnDisk == f.Text:
		s.Refusal = ""
	case s.OnDisk == mine.Text && overtaken:
		s.Refusal = "another change to the cluster file came into force in place of this node's own"
	}
}

// restate puts an operator's later word back on top of a fetched file with the same plan. The plan may have been
// changed between the two, and the word is then an undo. When the store hears of that change, it needs the
// word's time to know so, and its text to share with the other store that was given it.
func (s *State) restate(word *File) {
	fetched := s.InUse
	if word.Text == fetched.Text {
		s.InUse = fetched.givenAt(word.Given)
		return
	}
	number := max(word.Number, fetched.Number+1)
	s.Edits += number - fetched.Number
	s.InUse, s.Shared, s.Highest = word.numbered(number), false, max(s.Highest, number)
}

// follows reports whether f may have been given after another file. A store that had both knows so by the
// numbers. One that missed the other has only the clocks to go by. If those mislead it, it is alone with
// a pending file, since two stores that took the other file have replaced this one.
func (f *File) follows(other *File) bool {
	return f.Number > other.Number || f.Given.After(other.Given)
}

// relent follows the node's own file after all, if its plan has come into force without this node. Hosts whose
// files differ in addresses or folders hand none on, so one that got a change too late has no other way to get it.
func (s *State) relent(heard Reports) {
	f := s.Refused
	follows := func(r Report) bool {
		return r.InUse.Plan == f.Plan && r.Accepted.Plan == f.Plan && r.InUse.Number > s.agreed()
	}
	var number uint64
	inForce := s.twoSites(heard, follows)
	for name, r := range heard {
		if follows(r) && s.InUse.cluster.Store(name) != nil {
			number, inForce = max(number, r.InUse.Number), inForce || !r.Edited
		}
	}
	if !inForce || f.Plan == s.InUse.Plan || s.Source(heard) != "" {
		return
	}
	f = f.numbered(number)
	f.Removed = config.Removals(s.InUse.cluster, f.cluster, f.Given, s.InUse.Removed)
	s.Refused, s.Own, s.Highest = nil, false, max(s.Highest, number)
	s.Use(f, false)
}

// lacksRemovals reports whether a peer with this store's plan knows of more removed channels. A file's text does not
// list them, so a store that started on the newest one with nothing kept has none.
func (s State) lacksRemovals(r Report) bool {
	return s.IsStore && r.InUse.Plan == s.InUse.Plan && r.Removals > len(s.InUse.Removed)
}

// learnRemovals takes a fetched file's removed channels, if this store lacks them.
func (s *State) learnRemovals(f *File) {
	if s.lacksRemovals(State{InUse: f}.Report()) {
		s.setRemovals(f.Removed)
	}
}

// RecallRemovals adds the removed channels that the archives list, for stores that have all lost theirs.
func (s *State) RecallRemovals(archived []config.Removal, now time.Time) {
	s.setRemovals(config.JoinRemovals(s.InUse.cluster, now, archived, s.InUse.Removed))
}

func (s *State) setRemovals(removed []config.Removal) {
	inUse := *s.InUse
	inUse.Removed, s.InUse = removed, &inUse
	if s.Pending != nil {
		pending := *s.Pending
		pending.Removed, s.Pending = config.Removals(inUse.cluster, pending.cluster, pending.Given, removed), &pending
	}
}
