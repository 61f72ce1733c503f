package draft

import (
	"encoding/json"
	"slices"

	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// findAgain places an export whose revision a recovery has cut off. The history has the plan only as it was on either side of the
// recovery. If one of those has the export's digest, the export counts as made there.
func (d *Draft) findAgain(origin Origin) (*Origin, chain.Relation) {
	for _, e := range d.state.History(document.Settings, "", 0) {
		if e.Action != recoverAction {
			continue
		}
		for _, revision := range []uint64{e.Revision, e.Revision - 1} {
			moved := origin
			moved.At.Revision = revision
			file, err := d.exportAgain(moved.Header)
			if err == nil && moved.Matches(file) {
				return &moved, chain.Distant
			}
		}
	}
	return &origin, chain.Forked
}

// undoEdits returns the export that the file was made from, if that is from amid the changes which a recovery took from shares.
// The things that the recovery left alone were as the history has them, and the digest shows whether the others are unedited.
func (d *Draft) undoEdits(origin *Origin) *document.File {
	for _, recovery := range d.state.History(document.Settings, "", 0) {
		if recovery.Action != recoverAction {
			continue
		}
		at := origin.Header
		at.At.Revision = recovery.Revision
		file, _ := d.exportAgain(at) // the digest tells
		for _, e := range d.state.History("", "", recovery.Revision-1) {
			switch {
			case e.Revision != recovery.Revision:
			case e.Kind == document.Channel:
				copyPart(file.Channels, d.file.Channels, e.Name)
			case e.Kind == document.Ladder:
				copyPart(file.Ladders, d.file.Ladders, e.Name)
			case e.Kind == User:
				file.Revoked = d.file.Revoked
			}
		}
		for _, file.Topology = range []document.Document{file.Topology, d.file.Topology} {
			for _, shown := range []*document.File{file, asReadersSee(file)} {
				if origin.Matches(shown) {
					return shown
				}
			}
		}
	}
	return nil
}

func copyPart(to, from map[string]document.Document, name string) {
	to[name] = from[name]
	if to[name] == "" {
		delete(to, name)
	}
}

func asReadersSee(file *document.File) *document.File {
	shown := new(document.File)
	_ = json.Unmarshal([]byte(document.Of(document.WithText(document.Of(file).Value(), config.WithoutSecrets))), shown) // it has just been encoded
	return shown
}

// exportAgain puts the parts of exportedAt together. What the history lacks comes out wrong, so the caller must check the digest.
func (d *Draft) exportAgain(origin chain.Header) (*document.File, error) {
	parts, revision := d.exportedAt(origin), origin.At.Revision
	file := &document.File{Topology: d.topology.NamingLive(), Ladders: map[string]document.Document{}, Channels: map[string]document.Document{}}
	file.Revoked = slices.DeleteFunc(slices.Clone(d.state.Revoked().Value), func(name string) bool { return len(d.state.History(User, name, revision)) > 0 })
	for key, part := range parts {
		switch kind, name := document.SplitKey(key); {
		case part == "" || part == document.Of(unknown):
			delete(parts, key)
		case kind == document.Ladder:
			file.Ladders[name] = part
		case kind == document.Channel:
			file.Channels[name] = part
		}
	}
	nodes, err := d.nodes()
	for name := range file.Channels {
		if record := d.state.Channel(name); err == nil && record.Exists() && record.Stage == state.Archived && record.Revision <= revision {
			file.Channels[name], err = exportArchived(file, record, nodes)
		}
	}
	if err == nil && d.topology.Revision > revision {
		file.Topology, err = document.Assemble(inOrder(parts, d.topology.Document))
	}
	return file, err
}
