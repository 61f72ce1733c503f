package state

import (
	"slices"
	"strconv"

	"lockstep/internal/control/catalog"
	"lockstep/internal/control/follower"
	"lockstep/internal/plan/config"
)

// ownerBuckets is how many lots the archived channels are dealt out in, so that finding their owners costs one hash a channel.
const ownerBuckets = 1024

// ArchivedChannels returns what has changed, since a cursor, among those of which a packager is the first or second owner.
// Their groups may have gone, so they are shared among all the packagers of its region.
func (s *State) ArchivedChannels(packager string, since catalog.Cursor) catalog.ArchivedChannels {
	s.mu.RLock()
	defer s.mu.RUnlock()

	changes := catalog.ArchivedChannels{Cursor: catalog.Cursor{Generation: s.archives.Generation, Revision: s.revision}, Serial: s.archives.Catalog.Serial}
	if s.topology == nil {
		return changes
	}
	changes.Whole = since.Generation != s.archives.Generation || since.Revision < max(s.archives.Rewritten, s.topology.Revision)
	if changes.Whole {
		since.Revision = 0
	}
	if s.inactiveRevision <= since.Revision {
		return changes
	}

	region := s.topology.packagersBeside(packager)
	var owners [ownerBuckets][]string
	s.channels.Ascend(func(ch *Channel) bool {
		if ch.Stage == Active || ch.Revision <= since.Revision {
			return true
		}
		bucket := config.NameID(ch.Name) % ownerBuckets
		if owners[bucket] == nil {
			owners[bucket] = twoOwners(strconv.FormatUint(bucket, 10), region)
		}
		switch {
		case !slices.Contains(owners[bucket], packager):
		case ch.Stage == Archived:
			changes.Channels = append(changes.Channels, s.archivedChannel(ch.Name, owners[bucket][0]))
		case ch.Recorded != nil:
			changes.Deleted, changes.Expiring = append(changes.Deleted, ch.Name), append(changes.Expiring, s.archivedChannel(ch.Name, owners[bucket][0]))
		case !changes.Whole:
			changes.Deleted = append(changes.Deleted, ch.Name)
		}
		return true
	})
	return changes
}

func (s *contents) archivedChannel(name, firstOwner string) catalog.ArchivedChannel {
	archived := catalog.ArchivedChannel{Name: name, FirstOwner: firstOwner}
	if record, exists := s.archives.Catalog.Channels[name]; exists {
		archived.Record = &record
	}
	return archived
}

// LookupDeleted is Lookup for a channel that has been deleted and has left a recording.
func (s *State) LookupDeleted(name string) []follower.Item {
	s.mu.RLock()
	defer s.mu.RUnlock()
	ch := s.channel(name)
	if ch == nil || ch.Recorded == nil || ch.Name != name {
		return nil
	}
	values := map[string]Revised[any]{ChannelKey(name): {ch, ch.Revision}}
	s.addCatalog(values, true)
	return s.encodeItems(values)
}

func twoOwners(key string, packagers []string) []string {
	first := config.Rendezvous(key, packagers)
	rest := slices.DeleteFunc(slices.Clone(packagers), func(name string) bool { return name == first })
	return []string{first, config.Rendezvous(key, rest)}
}

// packagersBeside returns all those of one packager's region.
func (t *Topology) packagersBeside(packager string) (names []string) {
	nodes, err := t.Parsed()
	if err != nil {
		return nil // no change is committed that this release cannot read
	}
	own := nodes.Nodes().Packager(packager)
	for _, p := range nodes.Nodes().Packagers() {
		if own != nil && p.Region == own.Region {
			names = append(names, p.Name)
		}
	}
	return names
}
