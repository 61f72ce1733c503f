package draft

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/protocol/holdings"
)

// A recovery from an old copy of the plan can lose every record of a match that the archives have. An admin who books it again
// gets its recording back. Nothing shows whether its keys are the right ones, so it can be deleted and put back with others.

const recoverAction = "recover"

// NoteRecovery adds to a recovery's first change the time after which it may have lost others.
func NoteRecovery(s *state.State, change *state.Change) {
	var since time.Time
	if events := s.History("", "", 0); len(events) > 0 {
		since = events[len(events)-1].Time
	}
	change.Events = append(change.Events, &state.Event{Action: recoverAction, Kind: document.Settings, Change: document.Of(document.Keys{"whole_until": timeText(since)})})
}

// putBackIfLost archives a channel that has ended, if a recovery may have lost its booking, or a change of its timeline or tracks.
func (d *Draft) putBackIfLost(e *edit, nodes *config.Topology) (err error) {
	if e.is == nil || e.restores() || e.next.Stage != state.Active || e.is.End > e.is.SlotAt(d.now) {
		return nil
	}
	start, skew := e.is.Start(e.is.First), nodes.Nodes().MaxSourceSkew
	changedBy := start
	if e.was != nil {
		sameTracks := len(e.was.Tracks) == len(e.is.Tracks) && config.PositionsAgree(e.was, e.is)
		if !d.hasStarted(e.was) || e.next.Keys == e.record.Keys || e.was.Fingerprint() == e.is.Fingerprint() && sameTracks {
			return nil
		}
		changedBy = e.is.Start(e.is.End)
	}
	mayHaveLostIt := func(event *state.Event) bool {
		since, err := time.Parse(time.RFC3339, document.Text(event.Change.Keys()["whole_until"]))
		return event.Action == recoverAction && err == nil && changedBy.After(since.Add(-skew)) && start.Before(event.Time)
	}
	if slices.ContainsFunc(d.state.History(document.Settings, "", 0), mayHaveLostIt) {
		e.next.Stage, e.next.Imported, e.next.Restored, e.reports = state.Archived, true, d.now.UTC(), true
		e.next.FirstVoters = config.VoterSet{}
		e.is, err = e.next.Read(nodes)
		d.needAdmin(config.PutBack(e.next.Name))
		if e.was != nil {
			var replaced holdings.Slots // which must not have been recorded as they are
			if e.was.Fingerprint() != e.is.Fingerprint() {
				replaced = span.Range(e.was.First, e.was.End)
			}
			for _, store := range storesOf(nodes.Nodes(), e.was) {
				d.inquiries = append(d.inquiries, Inquiry{Store: store, Channel: e.was, about: putsBack, given: replaced})
			}
		}
	}
	return err
}

// wasPutBack reports whether a record is of putBackIfLost's making.
func wasPutBack(record *state.Channel) bool {
	return record.Stage == state.Archived && record.Imported && !record.Restored.IsZero() && record.FirstVoters == config.VoterSet{}
}
