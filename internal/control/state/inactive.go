package state

import (
	"maps"
	"slices"
	"strings"
	"time"

	"lockstep/internal/control/follower"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// Nodes do not run a channel that is archived or deleted, so only the members would know of a change to one until an archive
// has copied the state. A recovery would then lose a late hold, or bring back a cancelled booking. So the stores and packagers
// of two groups keep each such record for a while. It has a key of its own kind.
const (
	inactiveKind document.Kind = "inactive"

	// InactiveKeptFor is several times as long as the archives take to copy the largest state.
	InactiveKeptFor = time.Hour
	// A group keeps its latest MinInactive records however old they are, and never more than maxInactive.
	MinInactive, maxInactive = 64, 4096
)

func inactiveTag(group string) string { return sharePrefix + "inactive:" + group }

func inactiveKey(name string) string { return document.Key(inactiveKind, strings.ToLower(name)) }

// AsChannel gives such a record its channel's key, so that Items.Put decodes it. It returns any other item as it is.
func AsChannel(item follower.Item) follower.Item {
	kind, name := document.SplitKey(item.Key)
	if kind == inactiveKind {
		item.Key = ChannelKey(name)
	}
	return item
}

// keepOnlyDeletions takes the other inactive records out of an encoder's changes. A channel also leaves that share when it goes
// to another encoder, so a recovery needs those to tell that a booking was cancelled.
func keepOnlyDeletions(values map[string]Revised[any], whole bool) {
	for key, v := range values {
		record, _ := v.Value.(*Channel)
		switch {
		case record != nil && record.Recorded != nil && record.Lost == nil:
			bare := *record
			bare.Recorded = nil // its keys may have other sites' passphrases
			values[key] = Revised[any]{&bare, v.Revision}
		case !IsOnlyForRecovery(follower.Item{Key: key}), record != nil && record.Stage == Deleted && record.Lost == nil:
		case whole:
			delete(values, key)
		default:
			values[key] = Revised[any]{Revision: v.Revision}
		}
	}
}

// inactiveChange says when the record of an archived or deleted channel last changed.
type inactiveChange struct {
	Key  string    `json:"key"`
	Time time.Time `json:"time"`
}

// inactiveChanges has, by group, the records that its nodes keep, oldest first.
type inactiveChanges map[string][]inactiveChange

func (all inactiveChanges) clone() inactiveChanges {
	cloned := maps.Clone(all)
	for group, changes := range cloned {
		cloned[group] = slices.Clone(changes)
	}
	return cloned
}

// shareInactive follows the change of a record. was is nil if it is new.
func (s *contents) shareInactive(was, is *Channel, at time.Time) {
	key, own := inactiveKey(is.Name), is.Group
	if was != nil && own == "" {
		own = was.Group
	}
	if was != nil && was.Stage != Active {
		s.unshareInactive(key)
	}
	if is.Stage == Active || s.topology == nil {
		return
	}
	for _, group := range s.topology.keepersOf(key, own) {
		s.inactive[group] = append(s.inactive[group], inactiveChange{key, at.UTC()})
		s.retag(key, nil, []string{inactiveTag(group)})
	}
}

// keepersOf returns the channel's own group and one other, since a group whose matches are over may be switched off or gone.
func (t *Topology) keepersOf(key, own string) (keepers []string) {
	t.listing.Do(t.list)
	if slices.Contains(t.storeGroups, own) {
		keepers = append(keepers, own)
	}
	for len(keepers) < min(2, len(t.storeGroups)) {
		others := slices.DeleteFunc(slices.Clone(t.storeGroups), func(group string) bool { return slices.Contains(keepers, group) })
		keepers = append(keepers, config.Rendezvous(key, others))
	}
	return keepers
}

func (s *contents) unshareInactive(key string) {
	for group, changes := range s.inactive {
		_, keeps := s.tags[inactiveTag(group)].members[key]
		if keeps {
			s.inactive[group] = slices.DeleteFunc(changes, func(c inactiveChange) bool { return c.Key == key })
			s.retag(key, []string{inactiveTag(group)}, nil)
		}
	}
}

// expireInactive takes the time of an entry, so all members drop the same records.
func (s *contents) expireInactive(now time.Time) {
	for group, changes := range s.inactive {
		for len(changes) > maxInactive || len(changes) > MinInactive && now.Sub(changes[0].Time) > InactiveKeptFor {
			s.dropInactive(group, changes[0].Key)
			changes = changes[1:]
		}
		s.inactive[group] = changes
		if len(changes) == 0 {
			delete(s.inactive, group)
		}
	}
}

// droppedKind is that of an item which has the revision of the newest record that a group no longer keeps.
const droppedKind document.Kind = "inactive-dropped"

func (s *contents) dropInactive(group, key string) {
	s.retag(key, []string{inactiveTag(group)}, nil)
	s.dropped[group] = Revised[uint64]{s.item(key).Revision, s.revision}
	s.retag(document.Key(droppedKind, group), nil, []string{inactiveTag(group)})
}

// DroppedUpTo returns the revision after which some shares have every archived or deleted record of their groups.
func DroppedUpTo(items []follower.Item) (revision uint64) {
	for _, item := range items {
		kind, _ := document.SplitKey(item.Key)
		if kind == droppedKind {
			dropped := item.Revision // which is no lower, and stands if the value cannot be read
			_ = decodeItem(item, func(value *uint64) { dropped = *value })
			revision = max(revision, dropped)
		}
	}
	return revision
}

// restoreInactive takes a snapshot's lists, once its channels have been read.
func (s *contents) restoreInactive(all inactiveChanges, dropped map[string]Revised[uint64]) {
	for group, changes := range all {
		for _, change := range changes {
			kind, name := document.SplitKey(change.Key)
			if kind == inactiveKind && s.channel(name) != nil {
				s.inactive[group] = append(s.inactive[group], change)
				s.retag(change.Key, nil, []string{inactiveTag(group)})
			}
		}
	}
	for group, revision := range dropped {
		s.dropped[group] = revision
		s.retag(document.Key(droppedKind, group), nil, []string{inactiveTag(group)})
	}
}
