package state

import (
	"slices"
	"strings"

	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// A tag indexes the active channels that have something in common, such as a group, a ladder or an input. A change reads
// only the tags that it needs, and a node's share is a few tags, so neither costs more as the plan grows.
//
// A tag that starts with sharePrefix is one that nodes follow. It remembers its latest changes, and stays when it is empty.
const (
	// ActiveTag is on every active channel.
	ActiveTag = "active"
	// AssignedTag is on those that have or had a store outside their group's choice; see config.Assignments.
	AssignedTag = "assigned"
	// FormerTag is on those that have a former holder; see config.Former.
	FormerTag = "former"
	// SourceTag is on those whose input the simulated source makes or relays.
	SourceTag = sharePrefix + "source"

	everyone    = sharePrefix + "everyone"
	sharePrefix = "share:"
)

// GroupTag is on the channels that start in a group or move into it. It takes the group's label.
func GroupTag(group string) string { return sharePrefix + "group:" + group }

// EncodersTag is on the channels that a group's encoders may cut, or may have cut. It takes the group's label.
func EncodersTag(group string) string { return sharePrefix + "encoders:" + group }

// EncoderGroups returns the groups whose EncodersTag is among some tags.
func EncoderGroups(tags []string) (groups []string) {
	for _, tag := range tags {
		if label, is := strings.CutPrefix(tag, EncodersTag("")); is {
			groups = append(groups, config.GroupNamed(label))
		}
	}
	return groups
}

// LadderTag is on the channels that name a ladder.
func LadderTag(name string) string { return "ladder:" + name }

// maxRecent is how many changes a tag remembers. A node that is further behind gets its whole share.
const maxRecent = 4096

type tag struct {
	members  map[string]struct{} // keys
	revision uint64

	recent []touch // in order
	since  uint64  // recent has every change after this revision
}

type touch struct {
	revision uint64
	key      string
}

// retag records that an item has changed, and with it perhaps its tags.
func (s *contents) retag(key string, before, after []string) {
	for _, name := range before {
		t := s.tags[name]
		if t == nil || slices.Contains(after, name) {
			continue
		}
		delete(t.members, key)
		t.touch(name, key, s.revision)
		if len(t.members) == 0 && !strings.HasPrefix(name, sharePrefix) {
			delete(s.tags, name)
		}
	}
	for _, name := range after {
		if s.tags[name] == nil {
			s.tags[name] = &tag{members: map[string]struct{}{}}
		}
		s.tags[name].members[key] = struct{}{}
		s.tags[name].touch(name, key, s.revision)
	}
}

func (t *tag) touch(name, key string, revision uint64) {
	t.revision = revision
	if strings.HasPrefix(name, sharePrefix) {
		t.remember(key, revision)
	}
}

func (t *tag) remember(key string, revision uint64) {
	t.recent = append(t.recent, touch{revision, key})
	if len(t.recent) > maxRecent {
		t.since, t.recent = t.recent[0].revision, t.recent[1:]
	}
}

// Tagged returns the channels that have a tag, in the order of their names, and the revision of its TagKey.
func (s *State) Tagged(name string) (channels []*Channel, revision uint64) {
	s.mu.RLock()
	if t := s.tags[name]; t != nil {
		revision = t.revision
		for key := range t.members {
			_, member := document.SplitKey(key)
			channels = append(channels, s.channel(member))
		}
	}
	s.mu.RUnlock()
	slices.SortFunc(channels, func(a, b *Channel) int { return strings.Compare(a.key, b.key) })
	return channels, revision
}

// TagRevision returns that of a tag's TagKey.
func (s *State) TagRevision(name string) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.revisionOf(TagKey(name))
}
