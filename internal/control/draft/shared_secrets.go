package draft

import (
	"cmp"
	"slices"
	"strings"

	"lockstep/internal/control/follower"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// JoinSecrets gives the partial shares the secrets that were kept from their nodes, as far as other nodes have them. A secret that
// nobody has at the item's revision is taken from an earlier one, the state or the file, which may be nil. Failing that it becomes
// random, so that it admits nobody. It returns the keys of the items for which it had to do either.
func (shares *Shares) JoinSecrets(s *state.State, file *document.File) (doubtful []string) {
	copies := map[string][]follower.Item{}
	for _, item := range shares.Items {
		copies[item.Key] = append(copies[item.Key], item)
	}
	for _, share := range shares.Partial {
		for _, item := range share.Items {
			copies[item.Key] = append(copies[item.Key], item)
		}
	}
	joined := map[string]follower.Copy{}
	for node, share := range shares.Partial {
		share.Items = slices.Clone(share.Items)
		for i, item := range share.Items {
			if state.IsReceipt(item) || !hidesPassphrase(document.Document(item.Value)) {
				continue
			}
			value, sure := joinSecrets(item, copies[item.Key], earlierValues(s, file, item.Key))
			share.Items[i].Value = []byte(value)
			if !sure && item.Revision > s.Revision() && item.Revision == copies[item.Key][0].Revision {
				doubtful = append(doubtful, item.Key)
			}
		}
		joined[node] = share
	}
	shares.Partial = joined
	return slices.Compact(slices.Sorted(slices.Values(doubtful)))
}

// joinSecrets leaves the copies in order, newest first.
func joinSecrets(item follower.Item, copies []follower.Item, earlier []document.Document) (value document.Document, sure bool) {
	slices.SortStableFunc(copies, func(a, b follower.Item) int { return cmp.Compare(b.Revision, a.Revision) })
	value = document.Document(item.Value)
	for _, other := range copies {
		value = withPassphrasesOf(value, document.Document(other.Value))
		sure = sure || other.Revision >= item.Revision && !hidesPassphrase(value)
	}
	for _, other := range earlier {
		value = withPassphrasesOf(value, other)
	}
	return document.Document(config.WithRandomSecrets(string(value))), sure
}

// earlierValues returns what the state and the file have of an item, in an item's form.
func earlierValues(s *state.State, file *document.File, key string) []document.Document {
	file = cmp.Or(file, new(document.File))
	if key == state.TopologyKey {
		return []document.Document{document.Of(s.Topology()), document.Of(document.Keys{"document": file.Topology.Value()})}
	}
	_, name := document.SplitKey(key)
	values := []document.Document{document.Of(s.Channel(name))}
	for other, keys := range file.Channels {
		if strings.EqualFold(other, name) {
			values = append(values, document.Of(document.Keys{"keys": keys}))
		}
	}
	return values
}
