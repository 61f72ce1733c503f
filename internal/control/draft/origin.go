package draft

import (
	"cmp"
	"slices"

	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
)

// Origin is the export that a file was made from.
type Origin struct {
	chain.Header
	Digest string `json:"digest"` // of the file as it was exported
}

// Matches reports whether a file is that export, unedited. Either may be nil.
func (o *Origin) Matches(file *document.File) bool {
	return o != nil && file != nil && o.Digest == Digest(document.Of(file))
}

// mark stands for the export among the digests of applied files: as one user has applied it, or with no name as anybody has.
func (o *Origin) mark(user string) string { return Digest(document.Of([]any{o, user})) }

// unknown stands for an earlier value that the history cannot give. It equals none that a file has, so it can only conflict.
const unknown = "\x00unknown"

// exportedAt returns what an export had, by the keys of its parts: the plan at its revision, as far as it covered that.
func (d *Draft) exportedAt(origin chain.Header) map[string]document.Document {
	view, revision := d.state.View(), origin.At.Revision
	parts := partsByKey(view.Topology.Document)
	changed, archivedSince, createdSince := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, e := range d.state.History("", "", revision) {
		key := document.Key(e.Kind, e.Name)
		changed[key], archivedSince[key] = true, archivedSince[key] || e.Action == "archive"
		createdSince[key] = createdSince[key] || e.Action == "create"
		if replacesTopology(e) {
			for key := range parts {
				changed[key] = true
			}
		}
	}
	for name, ladder := range view.Ladders {
		parts[state.LadderKey(name)] = ladder.Value
	}
	for record := range view.Channels {
		key := document.Key(document.Channel, record.Name)
		wasInFile := view.Applied.Parts[key] != "" && view.Applied.HadArchivedSince() <= revision && !createdSince[key]
		covered := origin.Covers == chain.AllChannels || wasInFile || archivedSince[key] || d.file.Channels[record.Name] != ""
		switch {
		case record.Stage == state.Archived && !covered:
			delete(changed, key)
		case record.Exists():
			parts[key] = record.Keys
		}
	}
	for key := range changed {
		parts[key] = d.valueAt(key, revision, parts[key])
	}
	return parts
}

// replacesTopology reports whether an event is a recovery's, which does not say how it has changed each part.
func replacesTopology(e *state.Event) bool { return e.Action == "adopt" && e.Kind == document.Settings }

// eventsOf returns those that may have changed a thing's keys, oldest first.
func (d *Draft) eventsOf(key string) (events []*state.Event) {
	kind, name := document.SplitKey(key)
	for _, e := range d.state.History(kind, name, 0) {
		setsKeys := slices.Contains([]string{"create", "change", "adopt", "archive"}, e.Action) && e.Change != ""
		if e.Name == name && (setsKeys || e.Action == "delete") {
			events = append(events, d.withPicture(e))
		}
	}
	if kind == document.Channel || kind == document.Ladder {
		return events
	}
	for _, e := range d.state.History(document.Settings, "", 0) {
		if replacesTopology(e) {
			events = append(events, e)
		}
	}
	slices.SortStableFunc(events, func(a, b *state.Event) int { return cmp.Compare(a.Revision, b.Revision) })
	return events
}

// withPicture gives an event its picture back, if the plan or the file has it. Any other differs from both, as its digest does.
func (d *Draft) withPicture(e *state.Event) *state.Event {
	if e.Kind != document.Channel || !hasPicture(e.Change) {
		return e
	}
	var versions []document.Document
	if record := d.state.Channel(e.Name); record != nil {
		versions = append(versions, record.Keys)
	}
	if d.file != nil {
		versions = append(versions, d.file.Channels[e.Name])
	}
	whole := *e
	whole.Change = RestorePicture(e.Change, versions...)
	return &whole
}

// after returns what an event makes of a value.
func after(value document.Document, e *state.Event) document.Document {
	if e.Action != "change" || e.Kind == document.Ladder {
		return e.Change
	}
	patched, _ := document.Of(value.Keys()).Patched(e.Change) // both are objects
	return patched
}

// valueAt returns what a thing was at a revision. Where the history does not reach its creation, the keys that have changed
// since are unknown.
func (d *Draft) valueAt(key string, revision uint64, current document.Document) (value document.Document) {
	events, known := d.eventsOf(key), false
	for ; len(events) > 0 && events[0].Revision <= revision; events = events[1:] {
		value, known = after(value, events[0]), (known || events[0].Action != "change") && !replacesTopology(events[0])
	}
	replayed := value
	for _, e := range events {
		replayed = after(replayed, e)
	}
	switch {
	case len(events) == 0:
		return current
	case events[0].Action == "create":
		return ""
	case known && (replayed == current || slices.ContainsFunc(events, replacesTopology)):
		return value
	}
	keys := current.Keys()
	for _, e := range events {
		if e.Action != "change" || e.Kind == document.Ladder {
			return document.Of(unknown)
		}
		for field := range e.Change.Keys() {
			keys[field] = unknown
		}
	}
	return document.Of(keys)
}

// replacedAfter returns the values that a thing has lost after a revision.
func (d *Draft) replacedAfter(key string, revision uint64) (values []document.Document) {
	var value document.Document
	for _, e := range d.eventsOf(key) {
		if e.Revision > revision {
			values = append(values, value)
		}
		value = after(value, e)
	}
	return values
}
