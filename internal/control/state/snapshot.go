package state

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

const snapshotVersion = 1

// snapshotHead is the first JSON value of a snapshot. The channels, receipts and events that it counts follow, one value each,
// and all is one S2 stream. Equal states give equal bytes.
type snapshotHead struct {
	Version     int                                   `json:"version"`
	Revision    uint64                                `json:"revision"`
	Topology    *Topology                             `json:"topology"`
	Ladders     map[string]Revised[document.Document] `json:"ladders"`
	Takedowns   map[string]Revised[config.Takedowns]  `json:"takedowns"`
	Revoked     Revised[[]string]                     `json:"revoked"`
	Applied     Applied                               `json:"applied"`
	PausedUntil time.Time                             `json:"paused_until"`
	Archives    archives                              `json:"archives"`
	Inactive    inactiveChanges                       `json:"inactive,omitempty"`
	Dropped     map[string]Revised[uint64]            `json:"inactive_dropped,omitempty"`
	Tags        map[string]uint64                     `json:"tags"` // the revision of each

	Channels int `json:"channels"`
	Receipts int `json:"receipts"`
	Events   int `json:"events"`

	LaddersRevision   uint64 `json:"ladders_revision,omitempty"`
	HistoryCutThrough uint64 `json:"history_cut_through,omitempty"`

	Lives    map[string]Life    `json:"lives,omitempty"`
	Backlogs map[string]Backlog `json:"backlogs,omitempty"`
}

// Snapshot implements raftlog.StateMachine.
func (s *State) Snapshot() func(io.Writer) error {
	s.mu.Lock() // cloning a tree writes to it
	defer s.mu.Unlock()
	channels, receipts, events := s.channels.Clone(), slices.Clone(s.receipts.inOrder), s.history.events
	head := snapshotHead{
		Version: snapshotVersion, Revision: s.revision, Topology: s.topology, Ladders: maps.Clone(s.ladders), Takedowns: maps.Clone(s.takedowns),
		Revoked: s.revoked, Applied: s.applied.clone(), PausedUntil: s.pausedUntil, Tags: make(map[string]uint64, len(s.tags)),
		Channels: channels.Len(), Receipts: len(receipts), Events: len(events),
	}
	head.Inactive, head.Dropped = s.inactive.clone(), maps.Clone(s.dropped)
	head.Lives, head.Backlogs = maps.Clone(s.lives), maps.Clone(s.backlogs)
	head.Archives, head.LaddersRevision, head.HistoryCutThrough = s.archives, s.laddersRevision, s.history.cutThrough
	head.Archives.Catalog = s.archives.Catalog.Clone()
	for name, t := range s.tags {
		head.Tags[name] = t.revision
	}
	return func(w io.Writer) (err error) {
		packed := s2.NewWriter(w, s2.WriterConcurrency(1), s2.WriterBlockSize(256<<10))
		defer packed.Reset(nil) // it has a sync.Pool, by which the runtime would keep w for two more collections
		encoder := json.NewEncoder(packed)
		write := func(value any) bool {
			if err == nil {
				err = encoder.Encode(value)
			}
			return err == nil
		}
		write(head)
		channels.Ascend(func(ch *Channel) bool { return write(ch) })
		for _, receipt := range receipts {
			write(receipt)
		}
		for _, event := range events {
			write(event)
		}
		if err != nil {
			return err
		}
		return packed.Close()
	}
}

// Restore implements raftlog.StateMachine. It leaves the state as it was if it fails.
func (s *State) Restore(r io.Reader) error {
	restored, err := readSnapshot(json.NewDecoder(s2.NewReader(r)))
	if err != nil {
		return fmt.Errorf("reading a snapshot of the plan: %w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.contents = *restored
	return nil
}

func readSnapshot(decoder *json.Decoder) (*contents, error) {
	var head snapshotHead
	err := decoder.Decode(&head)
	if err != nil {
		return nil, err
	}
	if head.Version != snapshotVersion {
		return nil, fmt.Errorf("it has version %d, and this program reads %d", head.Version, snapshotVersion)
	}
	if head.Archives.Catalog == nil {
		return nil, errors.New("it has no catalog")
	}
	err = head.Archives.Catalog.Validate()
	if err != nil {
		return nil, err
	}
	for _, b := range head.Backlogs {
		if hasNil(b.Waiting) {
			return nil, errors.New("a backlog lists an empty item")
		}
	}
	s := emptyContents()
	s.archives, s.laddersRevision, s.history.cutThrough = head.Archives, head.LaddersRevision, head.HistoryCutThrough
	s.revision, s.topology, s.revoked, s.pausedUntil = head.Revision, head.Topology, head.Revoked, head.PausedUntil
	s.applied.add(&head.Applied, head.Applied.Revision)
	maps.Copy(s.ladders, head.Ladders)
	maps.Copy(s.lives, head.Lives)
	maps.Copy(s.backlogs, head.Backlogs)
	for channel, all := range head.Takedowns {
		s.putTakedowns(channel, all)
	}
	err = readEach(decoder, head.Channels, s.indexChannel)
	if err == nil {
		err = readEach(decoder, head.Receipts, s.receipts.add)
	}
	if err == nil {
		err = readEach(decoder, head.Events, s.history.add)
	}
	s.restoreInactive(head.Inactive, head.Dropped)
	for name, revision := range head.Tags {
		restored := &tag{members: map[string]struct{}{}, revision: revision, since: revision}
		if s.tags[name] != nil {
			restored.members = s.tags[name].members
		}
		s.tags[name] = restored
	}
	return &s, err
}

func readEach[T any](decoder *json.Decoder, count int, add func(*T)) error {
	for range count {
		value := new(T)
		err := decoder.Decode(value)
		if err != nil {
			return err
		}
		add(value)
	}
	return nil
}
