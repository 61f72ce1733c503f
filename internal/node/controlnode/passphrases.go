package controlnode

// This file keeps feeds' and key servers' secrets from the nodes that do not need them. Stores and packagers keep the plan, and so need all.

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"

	"lockstep/internal/control/follower"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/pki"
)

// forPlanned refuses a node that the plan lacks, and an outside encoder, which has no use for the plan.
func (n *Node) forPlanned(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		peer := pki.Peer(r)
		if pki.CheckPlanned(n.known(), peer) != nil || peer.Role == pki.Encoder && peer.Name == config.IngestName(peer.Place) {
			http.Error(w, "this node's plan has no node named "+peer.Name, http.StatusForbidden)
			return
		}
		handler(w, r)
	}
}

// screenedSource gives a node its share, with only the secrets that it needs.
type screenedSource struct {
	plan *state.State
	peer pki.Identity
}

func (s screenedSource) Changes(node string, after uint64) follower.Changes {
	changes := s.plan.Changes(node, after)
	if topology := s.plan.Topology(); topology != nil {
		changes.Items = screen(changes.Items, s.peer, topology.TagsOf(node))
	}
	return changes
}

func keepsPlan(peer pki.Identity) bool { return peer.Role == pki.Store || peer.Role == pki.Packager }

func hidesSecrets(item follower.Item) bool {
	return bytes.Contains(item.Value, []byte(config.HiddenPassphrase))
}

// screen returns items as a node that follows some tags may have them. One that the plan lacks follows none, and gets no secret.
func screen(items []follower.Item, peer pki.Identity, tags []string) []follower.Item {
	if keepsPlan(peer) && len(tags) > 0 {
		return items
	}
	items = slices.Clone(items)
	for i, item := range items {
		if item.Key != state.TopologyKey && !config.HasSecrets(string(item.Value)) {
			continue
		}
		shown := document.WithText(document.Document(item.Value).Value(), config.WithoutSecrets)
		fields, _ := shown.(document.Keys)
		delete(fields, "lost")
		delete(fields, "earlier")
		delete(fields, "recorded")
		record := decode(items[i:i+1], func(string) bool { return true }).Channels[item.Key]
		if record != nil && slices.ContainsFunc(record.Tags, func(tag string) bool { return slices.Contains(tags, tag) }) {
			fields["keys"] = keysFor(peer, record.Keys.Keys())
		}
		items[i].Value = json.RawMessage(document.Of(shown))
	}
	return items
}

// keysFor keeps the secrets of a relay, and of other sites' inputs, from an encoder. The source needs both.
func keysFor(peer pki.Identity, keys document.Keys) document.Keys {
	feed, _ := keys["feed"].(document.Keys)
	if peer.Role != pki.Encoder {
		return keys
	}
	for key, value := range feed {
		bySite, _ := value.(document.Keys)
		for site, address := range bySite {
			if site != peer.Place {
				bySite[site] = document.WithText(address, config.WithoutSecrets)
			}
		}
		if key == "relay" {
			feed[key] = document.WithText(value, config.WithoutSecrets)
		}
	}
	return keys
}
