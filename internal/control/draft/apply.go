package draft

import (
	"maps"
	"slices"
	"strings"

	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
)

// Application asks for a cluster file to be applied.
type Application struct {
	File *document.File `json:"file"`
	// Base, which may be nil, is the file from which the operator made this one. With it, two operators who start from one file
	// conflict only if they change the same key.
	Base *document.File `json:"base,omitempty"`
	// BaseIsExport says that Base is an export, unedited. A base that is neither that nor was ever applied may itself have edits
	// that the operator means to make, so it cannot show what to leave alone.
	BaseIsExport bool `json:"base_is_export,omitempty"`
	// Force has the file win every conflict.
	Force bool `json:"force,omitempty"`
}

// Apply changes what differs between a cluster file and the one that was last applied, key by key. All else stays as it is, so a
// file leaves alone what the API has made.
func (d *Draft) Apply(a Application) error {
	file, base := a.File, a.Base
	d.file = file
	nodes, err := d.nodes()
	if err != nil {
		return err
	}
	applied := d.state.Applied()
	d.read(state.AppliedKey, applied.Revision)
	m := merger{force: a.Force}
	wanted, based := partsOfFile(file), map[string]document.Document{}
	if base != nil {
		m.hasBase, m.baseIsKnown = true, a.BaseIsExport || slices.Contains(applied.Digests, PlanDigest(base))
		based = partsOfFile(base)
	}
	topology, recorded := partsByKey(d.topology.Document), map[string]document.Document{}
	for _, key := range keysOfAny(wanted, applied.Parts, based) {
		v := versions{last: applied.Parts[key], base: based[key], wanted: wanted[key]}
		if v.wanted == v.last && (!m.hasBase || v.base == v.wanted) {
			continue // and the change does not depend on it
		}
		v.current = d.part(key, topology)
		v, err = d.undoExport(key, v, nodes)
		if err != nil {
			return err
		}
		value, last, err := m.merge(key, v)
		if err == nil && value != v.current {
			err = d.setPart(key, value, topology)
		}
		if err != nil {
			return err
		}
		if last != v.last {
			recorded[key] = last
		}
	}
	for _, name := range file.Revoked {
		err = d.Revoke(name)
		if err != nil {
			return err
		}
	}
	if digest := PlanDigest(file); len(recorded) > 0 || !slices.Contains(applied.Digests, digest) {
		d.change.Applied = &state.Applied{Parts: recorded, Digests: []string{digest}}
	}
	return d.SetParts(inOrder(topology, file.Topology, d.topology.Document))
}

// PlanDigest stands for a file without its nodes' addresses, so that hosts' own versions of one file have the same.
func PlanDigest(file *document.File) string {
	parts := partsOfFile(file)
	for key, part := range parts {
		kind, _ := document.SplitKey(key)
		if kind == document.Node {
			keys := part.Keys()
			maps.DeleteFunc(keys, func(key string, _ any) bool { return slices.Contains(document.AddressKeys, key) })
			parts[key] = document.Of(keys)
		}
	}
	return Digest(document.Of([]any{parts, file.Revoked}))
}

func partsOfFile(file *document.File) map[string]document.Document {
	parts := partsByKey(file.Topology)
	for name, tracks := range file.Ladders {
		parts[document.Key(document.Ladder, name)] = tracks
	}
	for name, keys := range file.Channels {
		parts[document.Key(document.Channel, name)] = keys
	}
	return parts
}

// part returns what the plan has under a key.
func (d *Draft) part(key string, topology map[string]document.Document) document.Document {
	switch kind, name := document.SplitKey(key); kind {
	case document.Ladder:
		return d.Ladder(name)
	case document.Channel:
		record, err := d.Channel(name)
		if err != nil {
			return ""
		}
		return record.Keys
	}
	return topology[key]
}

func (d *Draft) setPart(key string, value document.Document, topology map[string]document.Document) error {
	switch kind, name := document.SplitKey(key); {
	case kind == document.Ladder:
		d.SetLadder(name, value)
	case kind == document.Channel && value == "":
		return d.DeleteChannel(name)
	case kind == document.Channel:
		return d.SetChannel(name, value.Keys())
	default:
		topology[key] = value
	}
	return nil
}

// inOrder lists a topology's parts in the order in which some others first have them.
func inOrder(parts map[string]document.Document, orders ...document.Document) (listed []document.Part) {
	for _, order := range orders {
		for _, p := range document.Parts(order) {
			if key := document.Key(p.Kind, p.Name); parts[key] != "" {
				p.Keys, parts[key] = parts[key].Keys(), ""
				listed = append(listed, p)
			}
		}
	}
	return listed
}

// versions are those of one thing, or of one of its keys. Each is empty where the thing or key is absent.
type versions struct {
	last    document.Document // in the file that was last applied
	current document.Document // in the plan
	base    document.Document // in the file that the operator started from
	wanted  document.Document // in the new file
}

type merger struct {
	hasBase, baseIsKnown, force bool
}

// merge returns what a thing is to be, and what is to count as last applied.
func (m merger) merge(key string, v versions) (value, last document.Document, err error) {
	kind, name := document.SplitKey(key)
	subject := strings.TrimSpace(string(kind) + " " + name)
	if v.current == "" || v.wanted == "" || kind == document.Ladder {
		return m.pick(subject, v, v.wanted == "")
	}
	values, lasts := document.Keys{}, document.Keys{}
	lastKeys, current, base, wanted := v.last.Keys(), v.current.Keys(), v.base.Keys(), v.wanted.Keys()
	for _, field := range keysOfAny(lastKeys, current, base, wanted) {
		of := func(keys document.Keys) document.Document { return document.Of(keys[field]) }
		value, last, err = m.pick(subject+": "+field, versions{of(lastKeys), of(current), of(base), of(wanted)}, false)
		if err != nil {
			return "", "", err
		}
		values[field], lasts[field] = value.Value(), last.Value()
	}
	value, last = document.Of(document.WithoutNulls(values)), document.Of(document.WithoutNulls(lasts))
	if len(lasts) == 0 {
		last = "" // no file has said anything of it
	}
	return value, last, nil
}

// pick merges one value. Taking a whole thing out of the file is meant whatever the API has done to it since.
func (m merger) pick(subject string, v versions, removes bool) (value, last document.Document, err error) {
	edited := m.hasBase && v.wanted != v.base
	switch {
	case m.hasBase && !edited && m.baseIsKnown:
		return v.current, v.last, nil // the operator has not touched it, though another file may have since
	case v.wanted == v.current, edited && v.base == v.current:
		return v.wanted, v.wanted, nil
	case v.wanted == v.last:
		return v.current, v.last, nil
	case m.force:
	case m.hasBase && v.base != v.last:
		return "", "", refuse(Conflict, "%s: another file has changed it since this one was copied; start again from `lockstep export`, or force it", subject)
	case v.current != v.last && !removes:
		return "", "", refuse(Conflict, "%s: the API has changed it since the last apply; start again from `lockstep export`, or force it", subject)
	}
	return v.wanted, v.wanted, nil
}
