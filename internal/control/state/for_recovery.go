package state

import (
	"maps"
	"slices"

	"lockstep/internal/control/follower"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// No node runs on a receipt, or on a ladder apart from its channels. Shares have them all the same, since a recovery that took a
// change without its receipt would let a repeat of the call make it twice.
const (
	// ladderNamesKey is that of the list of all ladders, which makes the deletion of one a fact.
	ladderNamesKey = "ladder-names"
	// SharedReceiptBytes bounds the latest receipts, which are those in shares. That is some thousands of calls.
	SharedReceiptBytes = 4 << 20
)

// IsOnlyForRecovery reports whether an item means nothing to a running node.
func IsOnlyForRecovery(item follower.Item) bool {
	kind, _ := document.SplitKey(item.Key)
	return kind == inactiveKind || kind == droppedKind || kind == receiptKind || kind == spentKeysKind || kind == document.Ladder || item.Key == ladderNamesKey
}

// IsReceipt reports whether an item is one.
func IsReceipt(item follower.Item) bool {
	kind, _ := document.SplitKey(item.Key)
	return kind == receiptKind
}

func (s *contents) addLadders(values map[string]Revised[any], after uint64) {
	if s.laddersRevision <= after {
		return
	}
	values[ladderNamesKey] = Revised[any]{append([]string{}, slices.Sorted(maps.Keys(s.ladders))...), s.laddersRevision}
	for name, ladder := range s.ladders {
		if ladder.Revision > after {
			values[LadderKey(name)] = Revised[any]{ladder.Value, ladder.Revision}
		}
	}
}

// keepersOfReceipt returns the groups whose shares have a change that has just been made, or nil for all.
func (s *contents) keepersOfReceipt(c *Change) (groups []string) {
	if s.topology == nil || c.Topology != nil || len(c.Ladders)+len(c.Takedowns)+len(c.Revoked)+len(c.Catalog) > 0 && len(c.Channels) == 0 {
		return nil
	}
	anyTwo := s.topology.keepersOf(c.Receipt.Key, "")
	for _, group := range s.topology.storeGroups {
		tags := []string{GroupTag(group), EncodersTag(group), inactiveTag(group)}
		if slices.ContainsFunc(tags, func(tag string) bool { return s.revisionOf(TagKey(tag)) == s.revision }) {
			groups = append(groups, group)
		}
	}
	if groups == nil {
		return anyTwo
	}
	return groups
}

// itemKeys returns those of the items that have a change.
func (c *Change) itemKeys() (keys []string) {
	for _, ch := range c.Channels {
		keys = append(keys, ChannelKey(ch.Name))
	}
	for _, t := range c.Takedowns {
		keys = append(keys, TakedownsKey(t.Channel))
	}
	for key, changed := range map[string]bool{TopologyKey: c.Topology != nil, ladderNamesKey: len(c.Ladders) > 0, RevokedKey: len(c.Revoked) > 0} {
		if changed {
			keys = append(keys, key)
		}
	}
	if keys == nil && len(c.Catalog) > 0 {
		return []string{CatalogKey}
	}
	slices.Sort(keys)
	return keys
}

// addReceipts adds those that have entered or left a node's share after a revision, which is 0 for the whole share.
func (s *contents) addReceipts(values map[string]Revised[any], tags []string, after uint64) {
	keeps := func(r *Receipt) bool {
		return len(tags) > 0 && r.Groups == nil || slices.ContainsFunc(r.Groups, func(g string) bool { return slices.Contains(tags, inactiveTag(g)) })
	}
	if len(tags) > 0 {
		s.addSpentKeys(values, after)
	}
	all, had := s.receipts.inOrder, s.receipts.countAt(after)
	first := s.receipts.firstShared(len(all))
	for _, r := range all[s.receipts.firstShared(had):min(had, first)] {
		if keeps(r) {
			values[ReceiptKey(r.Key)] = Revised[any]{Revision: s.revision}
		}
	}
	for _, r := range all[max(had, first):] {
		if !keeps(r) {
			continue
		}
		if !slices.Contains(tags, everyone) { // an encoder has only its own site's secrets
			r = new(*r)
			r.Answer = document.Of(document.WithText(r.Answer.Value(), config.WithoutSecrets))
		}
		values[ReceiptKey(r.Key)] = Revised[any]{r, r.Revision}
	}
}

// Kept is what some shares have for a recovery, besides channels.
type Kept struct {
	Receipts []*Receipt // oldest first
	Ladders  map[string]document.Document
	// LadderNames are those of all the plan's ladders. Its revision is 0 if none has changed.
	LadderNames Revised[[]string]
}

// ReadKept decodes what is newer than a revision. The items must be in the order of their revisions.
func ReadKept(items []follower.Item, since uint64) (kept Kept, err error) {
	kept.Ladders = map[string]document.Document{}
	seen := map[string]bool{}
	for _, item := range items {
		switch kind, name := document.SplitKey(item.Key); {
		case err != nil || item.Revision <= since || len(item.Value) == 0:
		case item.Key == ladderNamesKey:
			err = decodeItem(item, func(names *[]string) { kept.LadderNames = Revised[[]string]{*names, item.Revision} })
		case kind == document.Ladder:
			err = decodeItem(item, func(tracks *document.Document) { kept.Ladders[name] = *tracks })
		case kind == receiptKind && !seen[name]:
			seen[name] = true
			err = decodeItem(item, func(r *Receipt) { kept.Receipts = append(kept.Receipts, r) })
		}
	}
	adopted := map[string]uint64{}
	for _, item := range items {
		if len(item.Value) > 0 && item.Key != CatalogKey { // no recovery takes the catalog from a share
			adopted[AsChannel(item).Key] = item.Revision
		}
	}
	kept.Receipts = slices.DeleteFunc(kept.Receipts, func(r *Receipt) bool {
		return slices.ContainsFunc(r.Changed, func(key string) bool { return adopted[key] < r.Revision })
	})
	maps.DeleteFunc(kept.Ladders, func(name string, _ document.Document) bool { return !slices.Contains(kept.LadderNames.Value, name) })
	if err != nil {
		return kept, err
	}
	spent, err := spentReceipts(items, since, MaxReceipts-len(kept.Receipts))
	kept.Receipts = append(spent, kept.Receipts...)
	return kept, err
}
