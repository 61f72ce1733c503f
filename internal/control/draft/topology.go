package draft

import (
	"maps"
	"reflect"
	"slices"

	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// maxFormer is how many of a node's replaced addresses are remembered.
const maxFormer = 16

// Parts returns the topology's parts as they were before the draft.
func (d *Draft) Parts() []document.Part {
	if d.topology == nil {
		return nil
	}
	return document.Parts(d.topology.Document)
}

// SetParts replaces the topology.
func (d *Draft) SetParts(parts []document.Part) error {
	for _, p := range parts {
		err := p.CheckNoHostKeys()
		if err != nil {
			return mistake("", err)
		}
	}
	topology, err := document.Assemble(parts)
	if err != nil {
		return mistake("", err)
	}
	d.nextTopology = topology
	return nil
}

// Wide reports whether the change depends on many channels, which other changes may keep from holding still.
func (d *Draft) Wide() bool {
	return d.change.Topology != nil || len(d.change.Ladders) > 0 || len(d.edits) > 1
}

// finishTopology returns the topology that the change leaves, which is old itself if that stays as it is.
func (d *Draft) finishTopology(old *config.Topology) (*config.Topology, error) {
	if d.nextTopology == "" || d.nextTopology == d.topology.Document {
		return old, nil
	}
	next, err := document.ParseTopology(d.nextTopology)
	if err != nil {
		return nil, mistake("", err)
	}
	before, after := partsByKey(d.topology.Document), partsByKey(d.nextTopology)
	d.change.Topology = &state.Topology{Document: d.nextTopology, Former: formerAddresses(d.topology.Former, before, after)}
	noted := len(d.change.Events)
	for _, key := range keysOfAny(before, after) {
		kind, name := document.SplitKey(key)
		d.noteChange(kind, name, before[key], after[key])
	}
	if len(d.change.Events) == noted {
		d.note("reorder", document.Settings, "", "")
	}
	d.needAdmin(config.AdminOnly(old.Nodes(), next.Nodes(), d.now))
	for _, tag := range affectedTags(old.Nodes(), next.Nodes()) {
		for _, record := range d.tagged(tag) {
			if record.Start.After(d.now) && !keepsFirstVoters(record, next) {
				return nil, refuse(Mistake, "channel %s has yet to start, and needs two of the stores %v; delete it first", record.Name, record.FirstVoters)
			}
			d.edit(record.Name)
		}
	}
	return next, nil
}

// affectedTags returns the tags of the channels that a change of nodes may concern: those of the groups whose stores or packagers
// differ, or all if anything else does.
func affectedTags(old, next *config.Cluster) (tags []string) {
	rest := func(c *config.Cluster) []byte {
		other := *c
		other.Regions = slices.Clone(c.Regions)
		for i := range other.Sites {
			other.Sites[i].Stores = nil
		}
		for i := range other.Regions {
			other.Regions[i].Packagers = nil
		}
		return config.Marshal(&other)
	}
	if !slices.Equal(rest(old), rest(next)) {
		return []string{state.ActiveTag}
	}
	for _, was := range old.Groups() {
		if is := next.Group(was.Name); !reflect.DeepEqual(was.Stores, is.Stores) || !slices.Equal(was.Packagers, is.Packagers) {
			label := config.GroupLabel(was.Name)
			tags = append(tags, state.GroupTag(label), state.EncodersTag(label))
		}
	}
	return tags
}

func partsByKey(topology document.Document) map[string]document.Document {
	parts := map[string]document.Document{}
	for _, p := range document.Parts(topology) {
		parts[document.Key(p.Kind, p.Name)] = document.Of(p.Keys)
	}
	return parts
}

// keysOfAny returns the keys that any of some maps has, in order.
func keysOfAny[V any](all ...map[string]V) (keys []string) {
	for _, m := range all {
		keys = slices.AppendSeq(keys, maps.Keys(m))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// formerAddresses adds those that a change replaces, and forgets the nodes that it removes.
func formerAddresses(former map[string][]string, before, after map[string]document.Document) map[string][]string {
	next := map[string][]string{}
	for key, node := range after {
		kind, name := document.SplitKey(key)
		if kind != document.Node {
			continue
		}
		addresses, was, is := slices.Clone(former[name]), before[key].Keys(), node.Keys()
		for _, field := range []string{"address", "viewers"} {
			if was[field] != nil && was[field] != is[field] {
				addresses = append(addresses, document.Text(was[field]))
			}
		}
		if len(addresses) > 0 {
			next[name] = addresses[max(0, len(addresses)-maxFormer):]
		}
	}
	return next
}
