package controlnode

// This file keeps feeds' passphrases from the nodes that do not need them. Stores and packagers keep the plan, and so need all.

import (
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

// encodersSource gives an encoder of a site its share.
type encodersSource struct {
	follower.Source
	site string
}

func (s encodersSource) Changes(node string, after uint64) follower.Changes {
	changes := s.Source.Changes(node, after)
	changes.Items = forEncodersAt(s.site, changes.Items)
	return changes
}

// forEncodersAt returns items with no secret of a relay, or of another site's input.
func forEncodersAt(site string, items []follower.Item) []follower.Item {
	items = slices.Clone(items)
	for i, item := range items {
		kind, _ := document.SplitKey(item.Key)
		if !config.HasSecrets(string(item.Value)) {
			continue
		}
		if state.IsOnlyForRecovery(item) {
			items[i].Value = json.RawMessage(document.Of(document.WithText(document.Document(item.Value).Value(), config.WithoutSecrets)))
		}
		if kind != document.Channel {
			continue
		}
		record := document.Document(item.Value).Keys()
		keys, _ := record["keys"].(document.Keys)
		feed, _ := keys["feed"].(document.Keys)
		for key, value := range feed {
			bySite, _ := value.(document.Keys)
			for name, address := range bySite {
				if name != site {
					bySite[name] = document.WithText(address, config.WithoutSecrets)
				}
			}
			if key == "relay" {
				feed[key] = document.WithText(value, config.WithoutSecrets)
			}
		}
		delete(record, "lost")
		items[i].Value = json.RawMessage(document.Of(record))
	}
	return items
}
