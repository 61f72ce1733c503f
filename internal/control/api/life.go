package api

// This file has the leader's rounds that record channels' milestones, and that start and end channels by their inputs.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/inputs"
	"lockstep/internal/control/load"
	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// How often the log's leader should call FollowInputs, FollowLeads and NoteProgress, and NoteRecorded.
const (
	InputsEvery   = 250 * time.Millisecond
	ProgressEvery = time.Second
	RecordedEvery = 5 * time.Second
)

// milestoneBatch bounds the channels of one entry.
const milestoneBatch = 500

// eachBegun calls a function with each active channel that has reached its earliest start, and has yet to be recorded.
func (s *Server) eachBegun(visit func(*load.Room, *config.Channel, state.Life)) {
	s.Loads.Look(s.now(), func(room *load.Room) {
		for _, ch := range room.Active {
			if ch.EarliestStart().After(room.Now()) {
				continue
			}
			if life := s.state.Life(ch.Name); life.Reached != state.Recorded {
				visit(room, ch, life)
			}
		}
	})
}

// FollowInputs records the inputs that have come or gone, and starts and ends the channels that go by those.
func (s *Server) FollowInputs(ctx context.Context) error {
	edits, judged := map[string]func(*draft.Draft) error{}, s.state.Revision()
	s.eachBegun(func(room *load.Room, ch *config.Channel, life state.Life) {
		if ch.Feed == nil || ch.Present(room.Now()) >= ch.End {
			return
		}
		step := s.Inputs.Of(room, ch).Next(ch, life, room.Now())
		if step == (inputs.Step{}) {
			return
		}
		cameAt := room.Now().Add(-step.StartedAgo) // the edit may be made much later, behind others that are refused
		edits[ch.Name] = func(d *draft.Draft) error {
			record, err := d.Channel(ch.Name)
			switch {
			case err != nil || record.KeysRevision > judged || d.Life(ch.Name) != life:
				return nil // the next round judges it anew
			case step.End:
				return d.EndChannel(ch.Name)
			}
			if d.Reach(ch.Name, step.Turn, step.Detail); step.Turn == state.InputUp {
				return d.StartWithPush(ch.Name, cameAt)
			}
			return nil
		}
	})
	return s.commitEach(ctx, edits)
}

// FollowLeads extends the channels that would end before the clocks have reached their ends.
func (s *Server) FollowLeads(ctx context.Context) error {
	edits := map[string]func(*draft.Draft) error{}
	var starting []*config.Channel // gathered once a channel is due
	s.eachBegun(func(room *load.Room, ch *config.Channel, _ state.Life) {
		if !draft.MayEndEarly(ch, room.Now()) {
			return
		}
		if starting == nil {
			starting = draft.StartingAround(room.Now(), room.Active)
		}
		if !slices.ContainsFunc(starting, func(next *config.Channel) bool { return draft.WouldRunInto(ch, next) }) {
			edits[ch.Name] = func(d *draft.Draft) error { return d.PutOffEnd(ch.Name) }
		}
	})
	return s.commitEach(ctx, edits)
}

// NoteProgress records the channels that their stores have put on air, or have ended. One with a feed is on air once that has come too.
func (s *Server) NoteProgress(ctx context.Context) error {
	asked, due := map[string][]string{}, map[string]*config.Channel{}
	s.eachBegun(func(room *load.Room, ch *config.Channel, life state.Life) {
		n := ch.Present(room.Now())
		mayAir := life.Reached == "" && n > ch.First && (ch.Feed == nil || life.Input != "")
		if life.IsOver() || !mayAir && n <= ch.End {
			return
		}
		due[ch.Name] = ch
		for site := range outcome.Site(outcome.Sites) {
			if store := room.Nodes.Tenures(site, ch).At(min(n, ch.End-1)).Store; store != "" {
				asked[store] = append(asked[store], ch.Name)
			}
		}
	})
	answers, edits := s.askEach(ctx, asked), map[string]func(*draft.Draft) error{}
	for name, ch := range due {
		var aired, ended bool
		for _, answer := range answers {
			says := answer[name]
			aired, ended = aired || says.Aired == ch.Fingerprint(), ended || says.Decided != 0 && says.Decided < ch.Present(s.now())
		}
		if !aired && !ended {
			continue
		}
		edits[name] = func(d *draft.Draft) error {
			if ch.Feed == nil || d.Life(name).Input != "" {
				d.Reach(name, state.OnAir, "")
			}
			if ended {
				d.Reach(name, state.Ended, "")
			}
			return nil
		}
	}
	return s.commitEach(ctx, edits)
}

// NoteRecorded records the channels that the archives have to their ends.
func (s *Server) NoteRecorded(ctx context.Context) error {
	var ended []string
	s.eachBegun(func(_ *load.Room, ch *config.Channel, life state.Life) {
		if life.IsOver() {
			ended = append(ended, ch.Name)
		}
	})
	edits := map[string]func(*draft.Draft) error{}
	for _, name := range s.recordedByArchives(ctx, ended) {
		edits[name] = func(d *draft.Draft) error { d.Reach(name, state.Recorded, ""); return nil }
	}
	return s.commitEach(ctx, edits)
}

// commitEach makes an edit of each of some channels, in few entries. One that is refused or stale holds up no other.
func (s *Server) commitEach(ctx context.Context, edits map[string]func(*draft.Draft) error) (err error) {
	var commit func(names []string) error
	commit = func(names []string) error {
		err := s.commitChecked(ctx, func(d *draft.Draft) (err error) {
			for _, name := range names {
				err = cmp.Or(err, edits[name](d))
			}
			return err
		})
		_, refused := errors.AsType[*draft.Refusal](err)
		switch isStale := errors.Is(err, errStale); {
		case len(names) > 1 && (refused || isStale):
			return errors.Join(commit(names[:len(names)/2]), commit(names[len(names)/2:]))
		case isStale:
			return nil
		}
		return err
	}
	for names := range slices.Chunk(slices.Sorted(maps.Keys(edits)), milestoneBatch) {
		err = errors.Join(err, commit(names))
	}
	return err
}

// commitChecked is commitOwn for a change to which stores may object, as they may to a user's.
func (s *Server) commitChecked(ctx context.Context, edit func(*draft.Draft) error) error {
	c, d := &call{Server: s, ctx: ctx}, draft.New(s.state, Cluster, s.now())
	d.Loads = s.Loads
	if err := edit(d); err != nil {
		return err
	}
	change, err := d.Finish()
	if change == nil {
		return err
	}
	if err := cmp.Or(c.inquire(d), c.checkEarlier(d)); err != nil {
		return err
	}
	return s.proposeOwn(ctx, change)
}
