package draft

import (
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// Export returns the plan as a cluster file. Applying that file changes nothing that any node does.
//
// It has the active channels, and the archived ones that the last applied file has, since leaving those out would delete
// them. With archived set it has all.
func Export(v *state.View, archived bool) (*document.File, error) {
	if v.Topology == nil {
		return nil, ErrNotSeeded
	}
	nodes, err := v.Topology.Parsed()
	if err != nil {
		return nil, err
	}
	file := &document.File{Topology: v.Topology.NamingLive(), Revoked: v.Revoked, Ladders: map[string]document.Document{}, Channels: map[string]document.Document{}}
	for name, ladder := range v.Ladders {
		file.Ladders[name] = ladder.Value
	}
	for record := range v.Channels {
		wanted := archived || v.Applied.Parts[document.Key(document.Channel, record.Name)] != ""
		switch {
		case record.Stage == state.Active:
			file.Channels[record.Name] = record.Keys
		case record.Stage == state.Archived && wanted:
			file.Channels[record.Name], err = exportArchived(file, record, nodes)
		}
		if err != nil {
			return nil, fmt.Errorf("channel %s: %w", record.Name, err)
		}
	}
	return file, nil
}

// archivedKey marks a channel of a file as one that no node is to run. The plan has the channel's stage instead.
const archivedKey = "archived"

func recordedLadder(name string, tracks document.Document) string {
	return name + "-" + Digest(tracks)[:8]
}

// dropRecordedLadders takes out of a file's parts the ladders that only exportArchived has put there.
func (ap *applying) dropRecordedLadders(parts, based map[string]document.Document) {
	used := map[string]bool{}
	for name, keys := range ap.File.Channels {
		record, key := ap.state.Channel(name), document.Key(document.Channel, name)
		isNew := !record.Exists() && based[key] == "" && (ap.hasBase || ap.fromExport || ap.applied.Said(key) == "")
		for _, ladder := range document.LaddersOf(keys.Keys()) {
			used[ladder] = used[ladder] || isNew || record != nil && record.Stage == state.Active
		}
	}
	for name, tracks := range ap.File.Ladders {
		own := name[:max(0, strings.LastIndexByte(name, '-'))]
		if name == recordedLadder(own, tracks) && !used[name] && ap.state.Ladder(name).Value == "" {
			delete(parts, state.LadderKey(name))
		}
	}
}

// exportArchived returns a channel's keys as a file can have them today. A ladder that has changed or gone since is added to
// the file under a name of its own, and a group that has gone is replaced. A channel that breaks any other of today's rules, as
// when its key server or an output has gone, is marked as archived.
func exportArchived(file *document.File, record *state.Channel, nodes *config.Topology) (document.Document, error) {
	keys, ladders := record.Keys.Keys(), record.Ladders.Keys()
	groups := []any{keys["group"], keys["encoders"]}
	moves, _ := keys["moves"].([]any)
	for _, move := range moves {
		groups = append(groups, document.Of(move).Keys()["to"])
	}
	hasGone := func(group any) bool { return group != nil && !nodes.HasGroup(config.GroupNamed(document.Text(group))) }
	if slices.ContainsFunc(groups, hasGone) || keys["group"] == nil && !nodes.HasGroup("") {
		ch, err := record.Read(nodes)
		if err != nil {
			return "", err
		}
		keys["group"], keys["moves"], keys["encoders"] = config.GroupLabel(ch.Group), nil, nil
	}
	_, err := document.ReadChannel(nodes, document.Of(document.WithoutNulls(keys)).Keys(), ladders)
	if err != nil {
		keys[archivedKey] = true
	}
	for _, user := range document.LadderUsers(keys) {
		name := document.Text(user["ladder"])
		if tracks := document.Of(ladders[name]); tracks != file.Ladders[name] {
			name = recordedLadder(name, tracks)
			user["ladder"], file.Ladders[name] = name, tracks
		}
	}
	return document.Of(document.WithoutNulls(keys)), nil
}

// undoExport gives an archived channel back the names that exportArchived has replaced in a file, since those are nobody's edit.
func (d *Draft) undoExport(key string, v versions, nodes *config.Topology) (versions, error) {
	kind, name := document.SplitKey(key)
	if kind != document.Channel || v.current == "" || d.record(name).Stage != state.Archived {
		return v, nil
	}
	own, today := v.current.Keys(), &document.File{Ladders: map[string]document.Document{}}
	for _, ladder := range document.LaddersOf(own) {
		today.Ladders[ladder] = d.Ladder(ladder)
	}
	// A ladder may have differed when the file was exported, though it does not today.
	for _, file := range []*document.File{today, {Ladders: map[string]document.Document{}}} {
		exported, err := exportArchived(file, d.record(name), nodes)
		if err != nil {
			return v, err
		}
		v.base, v.wanted = withOwnKeys(v.base, exported.Keys(), own), withOwnKeys(v.wanted, exported.Keys(), own)
	}
	return v, nil
}

// withOwnKeys gives a channel of a file its own value of each key that it has as exported.
func withOwnKeys(inFile document.Document, exported, own document.Keys) document.Document {
	if inFile == "" {
		return ""
	}
	keys := inFile.Keys()
	for _, field := range keysOfAny(own, exported) {
		if document.Of(keys[field]) == document.Of(exported[field]) {
			keys[field] = own[field]
		}
	}
	delete(keys, archivedKey)
	return document.Of(document.WithoutNulls(keys))
}
