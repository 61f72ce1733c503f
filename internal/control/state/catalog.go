package state

import (
	"lockstep/internal/control/catalog"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/plan/document"
)

// CatalogKey is the key of the catalog's head, which is all of it but the channels' records.
const CatalogKey = "catalog"

const catalogRecordKind document.Kind = "catalog-record"

// archives is the catalog, with what shares need to follow it.
type archives struct {
	Catalog  *catalog.State `json:"catalog"`
	Revision uint64         `json:"revision"` // of its last change
	// Rewritten is the revision of the last command that may have changed every channel's record.
	Rewritten uint64 `json:"rewritten"`
	// Generation is that of the last entry.
	Generation uint64 `json:"generation"`
}

// noteGeneration stops deleting after a recovery, which may have lost a hold, until an admin confirms the plan.
func (s *contents) noteGeneration(entry raftlog.Entry) {
	if s.archives.Generation != 0 && entry.Generation > s.archives.Generation {
		_ = s.applyToCatalog([]catalog.Command{{Suspend: &catalog.Suspend{On: true}}}, entry) // it is never refused
	}
	s.archives.Generation = entry.Generation
}

// applyToCatalog carries out all the commands, or none.
func (s *contents) applyToCatalog(commands []catalog.Command, entry raftlog.Entry) error {
	next := s.archives.Catalog
	if len(commands) > 1 {
		next = next.Clone() // one command by itself changes nothing if it fails
	}
	for _, command := range commands {
		err := next.Apply(command, entry.Time)
		if err != nil {
			return err
		}
	}
	for _, command := range commands {
		s.archives.Catalog, s.archives.Revision = next, s.revision
		name, all := recordsChangedBy(command)
		switch ch := s.channel(name); {
		case all:
			s.archives.Rewritten = s.revision
		case ch == nil:
		case ch.Stage == Archived: // its owners find it by its revision
			s.putChannel(new(*ch), entry.Time)
		default:
			s.retag(ChannelKey(name), ch.Tags, ch.Tags)
		}
	}
	return nil
}

// recordsChangedBy returns the one channel whose record a command may change, if there is one, or that it may change any.
func recordsChangedBy(c catalog.Command) (channel string, all bool) {
	switch {
	case c.SetChannel != nil:
		return c.SetChannel.Channel, false
	case c.Confirm != nil:
		return c.Confirm.Channel, false
	case c.Regain != nil:
		return c.Regain.Channel, false
	case c.Abandon != nil:
		return c.Abandon.Channel, false
	}
	return "", c.Advance == nil && c.Reach == nil && c.Suspend == nil
}

// ReadCatalog calls f with the catalog. Apply waits meanwhile, so f must be quick, and must not keep it or call the State.
func (s *State) ReadCatalog(f func(*catalog.State)) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	f(s.archives.Catalog)
}

// catalogRecord returns a channel's as an item, which has no value if there is no record.
func (s *contents) catalogRecord(channel string) Revised[any] {
	record, exists := s.archives.Catalog.Channels[channel]
	if !exists {
		return Revised[any]{Revision: s.archives.Revision}
	}
	return Revised[any]{record, s.archives.Revision}
}

// CatalogRevision returns that of the catalog's last change.
func (s *State) CatalogRevision() uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.archives.Revision
}
