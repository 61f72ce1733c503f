package draft

import (
	"maps"
	"slices"

	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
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
	// Force has the file win every conflict. Unless it is an export, it also restores keys that the operator has not edited.
	Force bool `json:"force,omitempty"`
	// Origin, which may be nil, is the export that File was made from. It then takes the place of Base.
	Origin *Origin `json:"origin,omitempty"`
	// Relation is how Origin stands to the log. The member works it out.
	Relation chain.Relation `json:"-"`
}

// Apply changes what differs between a cluster file and what it was made from, key by key. That is the plan as it was exported, or
// else the file that was last applied. All else stays as it is, so a file leaves alone what the API has made.
func (d *Draft) Apply(a Application) error {
	nodes, err := d.nodes()
	if err != nil {
		return err
	}
	if a.Origin != nil && a.Origin.At.Revision == 0 { // at which there was no plan
		a.Origin = nil
	}
	d.file = a.File
	if a.Origin != nil && a.Relation == chain.Forked {
		a.Origin, a.Relation = d.findAgain(*a.Origin)
	}
	if a.Origin != nil && a.Relation == chain.Forked && !a.Origin.Matches(a.Base) {
		if unedited := d.undoEdits(a.Origin); unedited != nil {
			a.Base, a.BaseIsExport = unedited, true
		}
	}
	// Once an edit of an export has been applied, the unedited export may be meant to take that back.
	if a.Origin.Matches(a.File) && a.Relation.IsPast() && !d.state.WasApplied(a.Origin.mark("")) {
		return nil
	}
	ap := applying{Draft: d, Application: a, nodes: nodes, applied: d.state.Applied(), topology: partsByKey(d.topology.Document)}
	ap.recorded.Parts = map[string]document.Document{}
	d.read(state.AppliedKey, ap.applied.Revision)
	digest := PlanDigest(a.File)
	ap.merger = merger{force: a.Force, isOld: slices.Contains(ap.applied.Digests, digest)}
	based, err := ap.chooseBase()
	if err != nil {
		return err
	}
	wanted := partsOfFile(a.File)
	ap.dropRecordedLadders(wanted, based)
	for _, key := range keysOfAny(wanted, ap.applied.Things(), based) {
		err = ap.mergePart(key, versions{last: ap.applied.Parts[key], said: ap.applied.Said(key), base: based[key], wanted: wanted[key]})
		if err != nil {
			return err
		}
	}
	for _, name := range a.File.Revoked {
		err = d.Revoke(name)
		if err != nil {
			return err
		}
	}
	if len(ap.recorded.Parts) > 0 || !ap.isOld {
		ap.recorded.Digests = append(ap.recorded.Digests, digest)
		if ap.fromExport {
			ap.recorded.Digests = append(ap.recorded.Digests, a.Origin.mark(d.change.Who))
		}
		ap.recorded.NoteRelease(ap.applied)
		d.change.Applied = &ap.recorded
	}
	return d.SetParts(inOrder(ap.topology, ap.order()...))
}

// applying is one Apply.
type applying struct {
	*Draft
	Application
	merger
	nodes    *config.Topology
	applied  state.Applied
	recorded state.Applied                // what the file adds to that
	topology map[string]document.Document // by key, as merged so far
}

// chooseBase completes the merger, and returns the parts of what the operator started from.
func (ap *applying) chooseBase() (map[string]document.Document, error) {
	switch origin := ap.Origin; {
	case origin == nil:
	case ap.Relation == chain.Foreign:
		return nil, refuse(Mistake, "this file was exported from another cluster, whose id is %.80s", origin.Cluster)
	case ap.Relation.IsPast() && ap.state.RemembersAllAfter(origin.At.Revision):
		ap.fromExport, ap.hasSibling = true, slices.Contains(ap.applied.Digests, origin.mark(""))
		digests := ap.applied.Digests
		ap.followsSibling = len(digests) > 0 && digests[len(digests)-1] == origin.mark(ap.change.Who)
		if !ap.hasSibling {
			ap.recorded.Digests = []string{origin.mark("")}
		}
		// 1de96a6f did not note which exports it applied.
		ap.hasSibling = ap.hasSibling || origin.Covers == "" && ap.applied.Revision > origin.At.Revision
		return ap.exportedAt(origin.Header), nil
	case !ap.Force && (!origin.Matches(ap.Base) || origin.Matches(ap.File)):
		return nil, conflict("this file", "the control log no longer has the revision at which it was exported, so cannot tell what was edited")
	}
	if ap.Base == nil {
		return map[string]document.Document{}, nil
	}
	ap.hasBase, ap.baseIsKnown = true, ap.BaseIsExport || slices.Contains(ap.applied.Digests, PlanDigest(ap.Base))
	return partsOfFile(ap.Base), nil
}

// order returns the topologies whose order the parts take. That of stores decides which are members, so an export does not
// bring back an earlier one.
func (ap *applying) order() []document.Document {
	planned := ap.Draft.topology
	if ap.fromExport && planned.Revision > ap.Origin.At.Revision {
		return []document.Document{planned.Document, ap.File.Topology}
	}
	return []document.Document{ap.File.Topology, planned.Document}
}

func (ap *applying) mergePart(key string, v versions) (err error) {
	last, untouched := v.last, v.wanted == v.last && (!ap.hasBase || v.base == v.wanted) && (ap.baseIsKnown || v.wanted == v.said)
	if ap.fromExport {
		v.wanted = withPassphrasesOf(v.wanted, v.base)
		untouched = v.wanted == v.base && (!ap.hasSibling || v.said == v.base)
	}
	wanted := v.wanted
	ap.restoring = ap.restores(key, wanted)
	if !untouched || ap.restoring { // otherwise the change does not depend on it
		v.wanted, last, err = ap.mergeTouched(key, v)
	}
	if !ap.fromExport {
		ap.noteDrift(key, wanted)
	}
	ap.recorded.Set(ap.applied, key, last, v.wanted)
	return err
}

// mergeTouched returns what the file says of a thing in the plan's own terms, and what is to count as set by files.
func (ap *applying) mergeTouched(key string, v versions) (said, last document.Document, err error) {
	v.current = ap.part(key, ap.topology)
	v.base, v.wanted = withPassphrasesOf(v.base, v.current), withPassphrasesOf(v.wanted, v.current)
	v, err = ap.undoExport(key, v, ap.nodes)
	if err != nil {
		return "", "", err
	}
	if !ap.fromExport {
		v.replaced = ap.replacedAfter(key, ap.applied.Revision)
	}
	value, last, err := ap.mergeAroundStreamKey(key, v)
	kind, name := document.SplitKey(key)
	if kind == document.Channel && v.last == "" && v.current != "" && ap.record(name).Stage == state.Archived {
		last = "" // see state.Applied.HadArchivedSince
	}
	if err != nil || value == v.current {
		return v.wanted, last, err
	}
	if kind == document.Channel && value == "" {
		meant, err := ap.meansToDelete(ap.record(name), v)
		if !meant {
			return v.wanted, last, err
		}
	}
	if kind == document.Channel && value != "" {
		keys := value.Keys()
		dropOutgrownEpoch(keys, v.wanted.Keys(), v.current)
		value = document.Of(keys)
	}
	return v.wanted, last, ap.setPart(key, value, ap.topology)
}

// meansToDelete reports whether a channel's absence from the file is an order to delete it.
func (ap *applying) meansToDelete(record *state.Channel, v versions) (bool, error) {
	isArchiving := func(e *state.Event) bool { return e.Action == "archive" }
	madeByFile := v.madeByFile()
	switch {
	case !madeByFile && v.base == "":
		return false, nil
	case !madeByFile && !ap.fromExport && ap.Origin != nil && ap.Origin.Covers != chain.AllChannels && record.Stage == state.Archived:
		return false, nil // the export may never have had it
	case ap.force:
	case ap.fromExport && slices.ContainsFunc(ap.state.History(document.Channel, record.Name, ap.Origin.At.Revision), isArchiving):
		return false, conflict("channel "+record.Name, "it has been archived since this file was exported, and leaving it out deletes its recording")
	case !ap.fromExport && !madeByFile && !record.End.IsZero() && record.End.Before(ap.now):
		return false, conflict("channel "+record.Name, "the API made it, and leaving it out deletes its recording")
	}
	return true, nil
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
