package controlnode

// This file keeps feeds' and key servers' secrets from the nodes that do not need them. Stores and packagers keep the plan, and so need all.

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"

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

func keepsPlan(peer pki.Identity) bool { return peer.Role == pki.Store || peer.Role == pki.Packager }

func hidesSecrets(item follower.Item) bool {
	return bytes.Contains(item.Value, []byte(config.HiddenPassphrase))
}

// maxScreenedBytes has room for some tens of thousands of pushed bookings, as each site's encoders see them.
const maxScreenedBytes = 128 << 20

// screenings remembers items without their secrets. Working one out takes far longer than sending it, and a node that has given
// up on a large share asks for it again. The zero value is ready to use.
type screenings struct {
	mu    sync.Mutex // held for one item at a time, so a small share passes a large one
	byKey map[string]*screening
	bytes int
}

// screening is one value of an item.
type screening struct {
	value json.RawMessage
	tags  []string // of the channel that it is, if any
	shown map[audience]json.RawMessage
	bytes int
}

// audience is the nodes that run a channel in one role and place. The zero audience is all that do not.
type audience struct {
	role  pki.Role
	place string
}

// screen returns items as a node that follows some tags may have them. One that the plan lacks follows none, and gets no secret.
// It fails only if ctx ends.
func (all *screenings) screen(ctx context.Context, items []follower.Item, peer pki.Identity, tags []string) ([]follower.Item, error) {
	if keepsPlan(peer) && len(tags) > 0 {
		return items, nil
	}
	items = slices.Clone(items)
	for i, item := range items {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if item.Key == state.TopologyKey || config.HasSecrets(string(item.Value)) {
			items[i].Value = all.valueFor(item, peer, tags)
		}
	}
	return items, nil
}

func (all *screenings) valueFor(item follower.Item, peer pki.Identity, tags []string) json.RawMessage {
	all.mu.Lock()
	defer all.mu.Unlock()
	s := all.of(item)
	var to audience
	if slices.ContainsFunc(s.tags, func(tag string) bool { return slices.Contains(tags, tag) }) {
		to = audience{peer.Role, peer.Place}
	}
	if s.shown[to] == nil {
		s.shown[to] = shownTo(to, item.Value)
		s.bytes, all.bytes = s.bytes+len(s.shown[to]), all.bytes+len(s.shown[to])
	}
	for key := range all.byKey { // in no order, so a share that is too large is still helped
		if all.bytes <= maxScreenedBytes {
			break
		}
		all.forget(key)
	}
	return s.shown[to]
}

func (all *screenings) of(item follower.Item) *screening {
	if known := all.byKey[item.Key]; known != nil && bytes.Equal(known.value, item.Value) {
		return known
	}
	all.forget(item.Key)
	s := &screening{value: item.Value, shown: map[audience]json.RawMessage{}, bytes: len(item.Value)}
	if record := decode([]follower.Item{item}, func(string) bool { return true }).Channels[item.Key]; record != nil {
		s.tags = record.Tags
	}
	if all.byKey == nil {
		all.byKey = map[string]*screening{}
	}
	all.byKey[item.Key], all.bytes = s, all.bytes+s.bytes
	return s
}

func (all *screenings) forget(key string) {
	if s := all.byKey[key]; s != nil {
		all.bytes -= s.bytes
		delete(all.byKey, key)
	}
}

func shownTo(to audience, value json.RawMessage) json.RawMessage {
	decoded := document.Document(value).Value()
	fields, _ := decoded.(document.Keys)
	keys, _ := fields["keys"].(document.Keys)
	delete(fields, "lost")
	delete(fields, "earlier")
	delete(fields, "recorded")
	if to == (audience{}) {
		return json.RawMessage(document.Of(document.WithText(decoded, config.WithoutSecrets)))
	}
	delete(fields, "keys")
	document.WithText(fields, config.WithoutSecrets)
	fields["keys"] = keysFor(to, keys)
	return json.RawMessage(document.Of(fields))
}

// keysFor keeps the secrets of a relay, and of other sites' inputs, from an encoder. The source needs both.
func keysFor(to audience, keys document.Keys) document.Keys {
	feed, _ := keys["feed"].(document.Keys)
	if to.role != pki.Encoder {
		return keys
	}
	for key, value := range feed {
		bySite, _ := value.(document.Keys)
		for site, address := range bySite {
			if site != to.place {
				bySite[site] = document.WithText(address, config.WithoutSecrets)
			}
		}
		if key == "relay" {
			feed[key] = document.WithText(value, config.WithoutSecrets)
		}
	}
	return keys
}
