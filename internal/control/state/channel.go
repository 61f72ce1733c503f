package state

import (
	"strings"
	"time"
	"unique"

	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// Stage is how far a channel is in its life. It never goes back, except that a deleted name may be used again where
// config.CheckChange allows that.
type Stage string

// The stages.
const (
	// Active is a channel that is to come, is on air, or has ended and is still in the stores. It is in its nodes' shares.
	Active Stage = "active"
	// Archived is a channel that has ended, and that only the archives have. No node runs it, and it is looked up when it is asked for.
	Archived Stage = "archived"
	// Deleted is what is left of a channel that has left the plan. It keeps the name from being used again.
	Deleted Stage = "deleted"
)

// Cue is an ad break that an operator has fired.
type Cue = config.Cue

// Channel is the record of one channel. It stands by itself, so that a recording outlasts the ladder that it was made with.
type Channel struct {
	Name    string            `json:"name"`
	Stage   Stage             `json:"stage"`
	Keys    document.Document `json:"keys,omitempty"`    // as a cluster file has them
	Ladders document.Document `json:"ladders,omitempty"` // those that Keys name, by name

	// FirstVoters decide its first slots, and who votes after them.
	FirstVoters config.VoterSet `json:"first_voters,omitzero"`
	// Created is the edition of the plan that named them. Apply sets it if it is 0, unless the channel is Imported.
	Created uint64 `json:"created,omitempty"`
	// Imported says that the channel is older than the log. FirstVoters are then those that it had at the import, and
	// the stores have its voter sets already.
	Imported bool `json:"imported,omitempty"`
	// Settled is as in config.Creation.
	Settled config.VoterSet `json:"settled,omitzero"`
	// Removals are the earlier channels of this name.
	Removals []config.Removal `json:"removals,omitempty"`
	// Cues are the ad breaks that operators have fired, and that were not long over when it last changed.
	Cues []Cue `json:"cues,omitempty"`
	// BlackoutStarts are the first segments that the voters have fixed for the blackouts among its Keys.
	BlackoutStarts []config.BlackoutStart `json:"blackout_starts,omitempty"`
	// BlackoutsEdition is config.Channel's. Apply sets it.
	BlackoutsEdition uint64 `json:"blackouts_edition,omitempty"`
	// Aired is how it has differed from what was asked. It is written from version outcome.Recorded on.
	Aired config.Aired `json:"aired,omitzero"`
	// Assigned are the stores and encoders that the cluster has given it by itself.
	Assigned config.Assignments `json:"assigned,omitzero"`
	// Request is a digest of the body that created it through the API, by which a repeat is known.
	Request string `json:"request,omitempty"`
	// Lost is, for a deleted channel, the record that a fork had of it.
	Lost *Channel `json:"lost,omitempty"`
	// Recorded is, for a channel that was deleted after it had started, what the archives need to let its recording expire.
	Recorded *Channel `json:"recorded,omitempty"`
	// Earlier are its bookings that had another fingerprint or were cancelled, until well after their stores have heard of that. They may air one before then.
	Earlier []*Channel `json:"earlier,omitempty"`
	// Restored is when nodes had a lost channel again. Until an archive has reached that time, its reach says nothing of the channel.
	Restored time.Time `json:"restored,omitzero"`
	// FormerEnd is the earliest end that an extension has put off, until two sites are known to have taken that.
	FormerEnd time.Time `json:"former_end,omitzero"`
	// EndedEarly says that its stores missed an extension, and that its end is now the one which they decided.
	EndedEarly bool `json:"ended_early,omitempty"`
	// EndByClocks is the time that its end stands for, if that allows for its being ahead. It is written from version outcome.Accounted on.
	EndByClocks time.Time `json:"end_by_clocks,omitzero"`
	// Ahead is config.Channel's. It stays as it was at the channel's end.
	Ahead time.Duration `json:"ahead_ns,omitempty"`
	// Reached is unused. Some logs have it, and their state must read and hash as it did.
	Reached time.Time `json:"reached,omitzero"`

	// The rest of the record is worked out from Keys when a change is validated, so that Apply need not parse them.
	Tags  []string  `json:"tags,omitempty"`
	Group string    `json:"group,omitempty"` // the label of the one in which its moves leave it
	Start time.Time `json:"start,omitzero"`
	End   time.Time `json:"end,omitzero"`
	// AwaitsPushFrom is as in config.Triggers.
	AwaitsPushFrom time.Time `json:"awaits_push_from,omitzero"`

	// Apply sets these. KeysRevision is that of the last change to Keys or Ladders.
	Revision     uint64 `json:"revision,omitempty"`
	KeysRevision uint64 `json:"keys_revision,omitempty"`

	key string
}

// Exists reports whether there is a record, and it is not of a deleted channel.
func (ch *Channel) Exists() bool { return ch != nil && ch.Stage != Deleted }

// Bytes returns the size of its keys, with those of the records inside it. A nil record has none.
func (ch *Channel) Bytes() int {
	if ch == nil {
		return 0
	}
	size := len(ch.Keys) + ch.Lost.Bytes() + ch.Recorded.Bytes()
	for _, earlier := range ch.Earlier {
		size += earlier.Bytes()
	}
	return size
}

// Read returns the channel as nodes use it.
func (ch *Channel) Read(t *config.Topology) (*config.Channel, error) {
	if ch.Stage == Archived {
		read, err := t.ReadRecorded(document.Tree(ch.Keys.Value()), document.Tree(ch.Ladders.Value()))
		if err == nil {
			read.BlackoutStarts, read.Aired, read.Ahead = ch.BlackoutStarts, ch.Aired, ch.Ahead
		}
		return read, err
	}
	read, err := document.ReadChannel(t, ch.Keys.Keys(), ch.Ladders.Keys())
	if err != nil {
		return nil, err
	}
	return ch.completing(*read, t), nil
}

// completing returns what was read from Keys and Ladders, with all that the rest of the record says.
func (ch *Channel) completing(read config.Channel, t *config.Topology) *config.Channel {
	read.Creation, read.Cues = config.Creation{Edition: ch.Created, Voters: ch.FirstVoters, Imported: ch.Imported, Settled: ch.Settled}, ch.Cues
	read.Assigned, read.Ahead = t.Nodes().Resolve(ch.Assigned), ch.Ahead
	read.BlackoutStarts, read.BlackoutsEdition, read.Aired = ch.BlackoutStarts, ch.BlackoutsEdition, ch.Aired
	return &read
}

func (s *contents) putChannel(ch *Channel, at time.Time) {
	was := s.channel(ch.Name)
	ch.Revision, ch.KeysRevision = s.revision, s.revision
	if was != nil && was.Keys == ch.Keys && was.Ladders == ch.Ladders {
		ch.KeysRevision = was.KeysRevision
	}
	if ch.Stage == Active && ch.Created == 0 && !ch.Imported && s.topology != nil {
		ch.Created = s.topology.EditionAt(s.revision)
	}
	if was.Exists() && s.topology != nil && !sameBlackouts(was, ch) {
		ch.BlackoutsEdition = s.topology.EditionAt(s.revision)
	}
	if ch.Stage != Active {
		delete(s.lives, LifeKey(ch.Name))
	}
	s.indexChannel(ch)
	s.shareInactive(was, ch, at)
	s.channelLog.remember(ch.key, s.revision)
}

func sameBlackouts(a, b *Channel) bool {
	return a.Keys == b.Keys || document.Of(a.Keys.Keys()["blackouts"]) == document.Of(b.Keys.Keys()["blackouts"])
}

func (s *contents) indexChannel(ch *Channel) {
	ch.key, ch.Ladders = strings.ToLower(ch.Name), unique.Make(ch.Ladders).Value() // most channels have the same ones
	was, replaced := s.channels.ReplaceOrInsert(ch)
	if !replaced {
		was = new(Channel)
	}
	s.channelBytes += ch.Bytes() - was.Bytes()
	if ch.Stage != Active {
		s.inactiveRevision = max(s.inactiveRevision, ch.Revision)
	}
	s.retag(ChannelKey(ch.Name), was.Tags, ch.Tags)
}

func (s *contents) channel(name string) *Channel {
	ch, _ := s.channels.Get(&Channel{key: strings.ToLower(name)})
	return ch
}

// Channel returns the record that has a name in any letter case, or nil.
func (s *State) Channel(name string) *Channel {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.channel(name)
}

// Channels returns at most limit records, in the order of their names, from the first one after a name.
func (s *State) Channels(after string, limit int) (page []*Channel) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.channels.AscendGreaterOrEqual(&Channel{key: strings.ToLower(after) + "\x00"}, func(ch *Channel) bool {
		page = append(page, ch)
		return len(page) < limit
	})
	return page
}

// ChannelCount returns how many channels are active, and how many records there are in all.
func (s *State) ChannelCount() (active, all int) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if t := s.tags[ActiveTag]; t != nil {
		active = len(t.members)
	}
	return active, s.channels.Len()
}

// ChannelBytes returns the sum of all records' Bytes.
func (s *State) ChannelBytes() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.channelBytes
}
