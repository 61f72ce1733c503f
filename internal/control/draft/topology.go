package draft

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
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
	if d.topology != nil {
		topology = withPassphrasesOf(topology, d.topology.Document)
	}
	if hidesPassphrase(topology) {
		return refuse(Mistake, "%q is what a reader sees in place of a URL's query; give the real one", config.HiddenPassphrase)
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
	if d.nextTopology == "" || d.nextTopology == d.topology.Document && !d.opensGate && d.started == nil {
		return old, nil
	}
	next, err := document.ParseTopology(d.nextTopology)
	if err != nil {
		return nil, mistake("", err)
	}
	before, after := partsByKey(d.topology.Document), partsByKey(d.nextTopology)
	d.change.Topology = &state.Topology{Document: d.nextTopology, Former: formerAddresses(d.topology.Former, before, after), LastEdition: d.topology.LastEdition}
	d.change.Topology.Departed = departedStores(d.topology.Departed, old.Nodes(), next.Nodes())
	d.change.Topology.Unstarted = d.unstartedStores(old.Nodes(), next.Nodes())
	d.removedStores = departedStores(nil, old.Nodes(), next.Nodes())
	d.change.Topology.RemovedOutputs, err = config.RemovedOutputs(d.topology.RemovedOutputs, old.Nodes(), next.Nodes())
	if err != nil {
		return nil, mistake("", err)
	}
	noted := len(d.change.Events)
	err = d.finishGate(next)
	if err != nil {
		return nil, err
	}
	for _, key := range keysOfAny(before, after) {
		kind, name := document.SplitKey(key)
		d.noteChange(kind, name, before[key], after[key])
	}
	if len(d.change.Events) == noted && d.started == nil {
		d.note("reorder", document.Settings, "", "")
	}
	d.needAdmin(config.AdminOnly(old.Nodes(), next.Nodes(), d.now))
	for _, tag := range affectedTags(old, next) {
		for _, record := range d.tagged(tag) {
			d.edit(record.Name)
		}
	}
	return next, nil
}

// affectedTags returns the tags of the channels that a change of nodes may concern. A setting that it does not know concerns all.
func affectedTags(before, after *config.Topology) (tags []string) {
	old, next := before.Nodes(), after.Nodes()
	// A retention must cover two windows of every channel.
	covers := !after.GivesRetention || before.GivesRetention && next.Retention >= old.Retention || next.Retention >= config.MaxSegment*time.Duration(2*next.Window)
	losesURL := old.HasRegionURL() && !next.HasRegionURL()
	if !covers || losesURL || !bytes.Equal(settingsOfChannels(old), settingsOfChannels(next)) {
		return []string{state.ActiveTag}
	}
	if old.Source != nil && next.Source == nil {
		tags = append(tags, state.SourceTag)
	}
	for _, was := range old.Groups() {
		is, label := next.Group(was.Name), config.GroupLabel(was.Name)
		if !reflect.DeepEqual(was.Stores, is.Stores) || len(is.Packagers) == 0 {
			tags = append(tags, state.GroupTag(label), state.EncodersTag(label))
		}
		for site := range outcome.Sites {
			// A group with no encoder at a site is cut by any of that site's.
			shared := len(was.Encoders[site]) == 0 && !slices.Equal(old.Sites[site].Encoders, next.Sites[site].Encoders)
			if shared || !slices.Equal(was.Encoders[site], is.Encoders[site]) {
				tags = append(tags, state.EncodersTag(label))
			}
		}
	}
	return tags
}

// settingsOfChannels returns, to compare, a cluster without its nodes and without the settings that no rule on channels reads.
func settingsOfChannels(c *config.Cluster) []byte {
	rest := *c
	rest.Source, rest.Regions, rest.Webhooks, rest.ManualPlacement, rest.SpreadEpochs = nil, nil, nil, false, false
	rest.Retention, rest.MaxSourceSkew, rest.WaitForSite, rest.RepairAfter, rest.Standby = 0, 0, 0, 0, false
	for i, site := range c.Sites {
		rest.Sites[i] = config.Site{Name: site.Name, Tiebreaker: site.Tiebreaker}
	}
	// S3 limits the size of a channel's objects.
	usesS3 := slices.ContainsFunc(c.Regions, func(r config.Region) bool { return r.Archive.S3 != nil })
	return fmt.Append(config.Marshal(&rest), usesS3)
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
		for _, field := range document.AddressKeys {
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

// departedStores adds those that a change removes, and forgets those that it brings back.
func departedStores(earlier []string, old, next *config.Cluster) []string {
	names := slices.Clone(earlier)
	for _, store := range old.Stores() {
		names = append(names, store.Name)
	}
	return slices.DeleteFunc(names, func(name string) bool { return next.NodeNamed(name).Name != "" })
}
