// Package state is the plan as the control log's state machine: the topology, ladders, channels, takedowns and revoked
// users, with the history of who changed them. It holds the archives' catalog too, so that holds and deletions share one order.
//
// It checks nothing of what a change means. Package draft validates a change once, before it is proposed, and lists as
// conditions the revisions of all that it read. Apply makes the change if those still hold, and otherwise nothing. So members
// that run different versions, with different rules, still reach the same state, and no clock is read.
package state

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/btree"

	"lockstep/internal/control/catalog"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// State is safe for concurrent use. What its methods return must not be changed.
type State struct {
	mu sync.RWMutex
	contents
	encoded sync.Map // an active channel's name in lower case, to its encodedChannel
}

var _ raftlog.StateMachine = (*State)(nil)

type contents struct {
	revision    uint64
	topology    *Topology // nil until the plan is seeded
	ladders     map[string]Revised[document.Document]
	channels    *btree.BTreeG[*Channel] // by name in lower case
	takedowns   map[string]Revised[config.Takedowns]
	revoked     Revised[[]string]
	applied     Applied
	receipts    receipts
	history     history
	pausedUntil time.Time
	archives    archives
	inactive    inactiveChanges
	dropped     map[string]Revised[uint64] // by group; see droppedKind
	lives       map[string]Life            // by LifeKey
	backlogs    map[string]Backlog         // by webhook
	// laddersRevision is that of the last change to any ladder, or 0 if a release that did not record it made that.
	laddersRevision uint64

	// The rest follows from the above, apart from the tags' revisions.
	tags          map[string]*tag
	channelLog    *tag // the latest changes to any channel, by its name in lower case
	takedownCount int
	channelBytes  int // the sum of the records' Bytes
	// inactiveRevision is the newest of any channel that is archived or deleted.
	inactiveRevision uint64
	// sameTagsSince has, for some nodes, a revision before the topology's from which each has followed the same tags.
	sameTagsSince map[string]uint64
}

// Revised is a value with the revision that last changed it.
type Revised[T any] struct {
	Value    T      `json:"value"`
	Revision uint64 `json:"revision"`
}

// New returns the state of a log that has no entry.
func New() *State { return &State{contents: emptyContents()} }

func emptyContents() contents {
	return contents{
		ladders:   map[string]Revised[document.Document]{},
		channels:  btree.NewG(16, func(a, b *Channel) bool { return a.key < b.key }),
		takedowns: map[string]Revised[config.Takedowns]{},
		applied:   Applied{Parts: map[string]document.Document{}},
		receipts:  receipts{byKey: map[string]*Receipt{}},
		history:   history{bySubject: map[string][]*Event{}},
		archives:  archives{Catalog: new(catalog.State)},
		inactive:  inactiveChanges{},
		dropped:   map[string]Revised[uint64]{},
		tags:      map[string]*tag{},
		lives:     map[string]Life{},
		backlogs:  map[string]Backlog{},

		channelLog: new(tag),
	}
}

// Apply implements raftlog.StateMachine. The entry is an encoded Change, and the result is an Outcome.
func (s *State) Apply(entry raftlog.Entry) []byte {
	change, err := DecodeChange(entry.Data)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.revision = entry.Revision
	s.noteGeneration(entry)
	switch {
	case err != nil:
		return []byte(Unreadable)
	case !s.holds(change.Conditions):
		return []byte(Stale)
	}
	err = s.applyToCatalog(change.Catalog, entry)
	if err != nil {
		return []byte(Refused + Outcome(err.Error()))
	}
	s.write(change, entry)
	return []byte(Done)
}

func (s *contents) write(c *Change, entry raftlog.Entry) {
	if c.Topology != nil {
		s.putTopology(c.Topology)
	}
	s.countRecoveries(entry.Generation)
	for name, tracks := range c.Ladders {
		s.ladders[name], s.laddersRevision = Revised[document.Document]{tracks, s.revision}, s.revision
		if tracks == "" {
			delete(s.ladders, name)
		}
	}
	s.writeMilestones(c, entry.Time)
	for _, ch := range c.Channels {
		s.putChannel(ch, entry.Time)
	}
	s.expireInactive(entry.Time)
	for _, t := range c.Takedowns {
		s.putTakedowns(t.Channel, Revised[config.Takedowns]{s.takedowns[t.Channel].Value.With(t), s.revision})
	}
	if len(c.Revoked) > 0 {
		s.revoked = Revised[[]string]{slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.revoked.Value, c.Revoked)))), s.revision}
	}
	if c.Applied != nil {
		s.applied.add(c.Applied, s.revision)
	}
	for _, receipt := range c.Receipts {
		s.receipts.add(receipt)
	}
	if c.Receipt != nil {
		c.Receipt.Revision, c.Receipt.Groups, c.Receipt.Changed = s.revision, s.keepersOfReceipt(c), c.itemKeys()
		s.receipts.add(c.Receipt)
	}
	for _, event := range c.Events {
		event.Revision, event.Time, event.Who = s.revision, entry.Time.UTC(), c.Who
		s.history.add(event)
	}
	// An earlier release keeps to the counts alone, and all members must have the same state.
	if s.topology != nil && s.topology.Gate().Writes(outcome.Accounted) {
		s.receipts.forgetAnswers()
		s.history.keepToBytes()
	}
	if c.Pause != nil {
		s.pausedUntil = entry.Time.Add(*c.Pause).UTC()
	}
}

func (s *contents) putTakedowns(channel string, all Revised[config.Takedowns]) {
	s.takedownCount += len(all.Value) - len(s.takedowns[channel].Value)
	s.takedowns[channel] = all
	s.retag(TakedownsKey(channel), nil, []string{everyone})
}

// The keys of conditions and of the items of a share. Ladders and channels have LadderKey and ChannelKey.
const (
	TopologyKey = "topology"
	RevokedKey  = "revoked"
	AppliedKey  = "applied"

	takedownsKind document.Kind = "takedowns"
	receiptKind   document.Kind = "receipt"
	tagKind       document.Kind = "tag"
)

// LadderKey is the key of a ladder.
func LadderKey(name string) string { return document.Key(document.Ladder, name) }

// ChannelKey is the key of a channel. Letter case does not tell names apart.
func ChannelKey(name string) string { return document.Key(document.Channel, strings.ToLower(name)) }

// TakedownsKey is the key of a channel's takedowns.
func TakedownsKey(channel string) string { return document.Key(takedownsKind, channel) }

// ReceiptKey is the key of a Receipt.
func ReceiptKey(key string) string { return document.Key(receiptKind, key) }

// TagKey is the key of all the channels that have a tag. Its revision is that of the last change to any of them.
func TagKey(name string) string { return document.Key(tagKind, name) }

// Holds reports whether each key still has the given revision.
func (s *State) Holds(conditions map[string]uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.holds(conditions)
}

func (s *contents) holds(conditions map[string]uint64) bool {
	for key, revision := range conditions {
		if s.revisionOf(key) != revision {
			return false
		}
	}
	return true
}

// revisionOf returns 0 for what does not exist.
func (s *contents) revisionOf(key string) uint64 {
	switch kind, name := document.SplitKey(key); {
	case key == TopologyKey && s.topology != nil:
		return s.topology.Revision
	case key == RevokedKey:
		return s.revoked.Revision
	case key == AppliedKey:
		return s.applied.Revision
	case kind == document.Ladder:
		return s.ladders[name].Revision
	case kind == document.Channel && s.channel(name) != nil:
		return s.channel(name).Revision
	case kind == lifeKind:
		return s.lives[key].Revision
	case kind == takedownsKind:
		return s.takedowns[name].Revision
	case kind == receiptKind && s.receipts.byKey[name] != nil:
		return s.receipts.byKey[name].Revision
	case kind == tagKind && s.tags[name] != nil:
		return s.tags[name].revision
	}
	return 0
}

// Revision returns that of the last entry that was applied.
func (s *State) Revision() uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.revision
}

// Topology returns nil until the plan is seeded.
func (s *State) Topology() *Topology {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.topology
}

// Ladder returns a ladder's tracks, which are empty if there is no such ladder.
func (s *State) Ladder(name string) Revised[document.Document] {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.ladders[name]
}

// Ladders returns every ladder, by name.
func (s *State) Ladders() map[string]Revised[document.Document] {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return maps.Clone(s.ladders)
}

// LadderCount returns how many there are.
func (s *State) LadderCount() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.ladders)
}

// Takedowns returns a channel's.
func (s *State) Takedowns(channel string) Revised[config.Takedowns] {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.takedowns[channel]
}

// TakedownCount returns how many there are, over all channels.
func (s *State) TakedownCount() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.takedownCount
}

// Revoked returns the names of the users whose credentials no longer count, in order.
func (s *State) Revoked() Revised[[]string] {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.revoked
}

// PausedUntil returns when the last Change.Pause runs out.
func (s *State) PausedUntil() time.Time {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.pausedUntil
}
