package draft

import (
	"slices"
	"strings"

	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// Drift returns, after Apply, the things and keys in which the plan is left unlike the file, as the API or another file has set them.
// What the file does not have at all is no drift.
func (d *Draft) Drift() []string { return d.drift }

// current is Draft.part, but the change does not come to depend on it.
func (ap *applying) current(key string) document.Document {
	switch kind, name := document.SplitKey(key); kind {
	case document.Ladder:
		if tracks, edited := ap.change.Ladders[name]; edited {
			return tracks
		}
		return ap.state.Ladder(name).Value
	case document.Channel:
		record := ap.state.Channel(name)
		if e := ap.edits[state.ChannelKey(name)]; e != nil {
			record = &e.next
		}
		if !record.Exists() {
			return ""
		}
		return record.Keys
	}
	return ap.topology[key]
}

// restores reports whether force gives a thing what the file says of it, though the operator has not edited that. An export stands
// only for its edits, and a channel that has ended or was deleted cannot be put back so simply.
func (ap *applying) restores(key string, wanted document.Document) bool {
	if !ap.force || ap.Origin != nil || wanted == "" || wanted == ap.current(key) {
		return false
	}
	kind, name := document.SplitKey(key)
	record := ap.state.Channel(name)
	return kind != document.Channel || record.Exists() && (record.End.IsZero() || record.End.After(ap.now.Add(config.MinNotice)))
}

// lastingKeys can end a match or delete a recording, so only an edit sets them.
var lastingKeys = []string{"start", "start_with_push", "end", "retention", "archive_retention"}

// restored returns what force makes of a key that the operator has not edited. It takes away nothing that the API has added,
// such as a hold, a blackout or an output.
func restored(key string, inPlan, inFile any) any {
	if slices.Contains(lastingKeys, key) {
		return inPlan
	}
	switch planned := inPlan.(type) {
	case document.Keys:
		if keys, isObject := inFile.(document.Keys); isObject {
			for name, value := range keys {
				planned[name] = restored(name, planned[name], value)
			}
			return document.WithoutNulls(planned)
		}
	case []any:
		listed, _ := inFile.([]any)
		for _, entry := range planned {
			if !slices.ContainsFunc(listed, func(other any) bool { return document.Of(other) == document.Of(entry) }) {
				return inPlan
			}
		}
	}
	return inFile
}

// noteDrift compares a thing of the file with the plan as the draft leaves it.
func (ap *applying) noteDrift(key string, wanted document.Document) {
	is := ap.current(key)
	if wanted == "" || wanted == is {
		return
	}
	kind, name := document.SplitKey(key)
	subject := strings.TrimSpace(string(kind) + " " + name)
	if is == "" || kind == document.Ladder {
		ap.drift = append(ap.drift, subject)
		return
	}
	inFile, inPlan := withPassphrasesOf(wanted, is).Keys(), is.Keys()
	delete(inFile, archivedKey) // the record has that apart from its keys
	keepStreamKey(inFile, is)
	ap.keepEpoch(inFile, is)
	for _, field := range keysOfAny(inFile, inPlan) {
		if document.Of(inFile[field]) != document.Of(inPlan[field]) {
			ap.drift = append(ap.drift, subject+": "+field)
		}
	}
}
