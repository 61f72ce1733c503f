package state

import "lockstep/internal/plan/document"

// Cursor is how far a reader in the same process has followed the channels. The zero Cursor has seen none.
type Cursor struct {
	log      *tag // a state that is restored from a snapshot has another
	topology *Topology
	revision uint64
}

// ChannelChanges is what has happened to the channels since a Cursor.
type ChannelChanges struct {
	Cursor   Cursor
	Topology *Topology
	// Channels are the records that have changed. If Whole is set they are all the active ones, and the reader must forget any other.
	Channels []*Channel
	Whole    bool
}

// ChannelsSince costs only as much as has changed. A change of the topology counts as one of every channel.
func (s *State) ChannelsSince(c Cursor) ChannelChanges {
	s.mu.RLock()
	defer s.mu.RUnlock()
	log := s.channelLog
	changes := ChannelChanges{Cursor: Cursor{log, s.topology, s.revision}, Topology: s.topology}
	changes.Whole = c.log != log || c.topology != s.topology || c.revision < log.since
	if !changes.Whole {
		for i := len(log.recent) - 1; i >= 0 && log.recent[i].revision > c.revision; i-- {
			changes.Channels = append(changes.Channels, s.channel(log.recent[i].key))
		}
	} else if active := s.tags[ActiveTag]; active != nil {
		for key := range active.members {
			_, name := document.SplitKey(key)
			changes.Channels = append(changes.Channels, s.channel(name))
		}
	}
	return changes
}
