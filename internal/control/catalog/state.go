// Package catalog is the part of the replicated log that says what each region's archive should have. It is a
// deterministic state machine with no I/O and no clock: State.Apply takes a Command, and State.Terms answers for one channel.
//
// For each region and channel there are two sets of times:
//
//	wanted  what the retention and holds in force keep. The rest may be deleted.
//	owed    the part of that which the region must have. A missing span is lost if any region owes it, and has expired if none does.
//
// They differ because a rule may come too late. If a retention goes from an hour to a month, the month is wanted at
// once, but only the last hour is owed, until the region has copied what the others still have.
//
// Retention counts back from the Mark, one time for the whole cluster, which only rises. So a deletion is committed before it
// happens, in one order with every hold, and one small entry expires any number of channels. A channel has a record only
// if it has had rules of its own.
//
// The catalog never says what an archive has. After a restore it would still say so.
package catalog

import (
	"maps"
	"math"
	"time"
)

const (
	// Notice is how long a change that keeps less waits, so that a mistake is noticed first.
	Notice = 24 * time.Hour

	// Forever is the retention that deletes nothing.
	Forever time.Duration = math.MaxInt64

	// MaxHolds bounds a channel's holds, with those that are waiting to lapse.
	MaxHolds = 1024

	// maxGivenUp bounds the separate ranges that a region has given up of a channel.
	maxGivenUp = 1024
	// maxArchives is how many of a region's archives are remembered.
	maxArchives = 8
)

// State is the catalog. Its zero value is empty. Only Apply changes it, and never through a slice or inner map that
// was there before, so a Clone shares those.
type State struct {
	// Serial counts the changes of rules.
	Serial uint64 `json:"serial,omitzero"`
	// Mark is the time from which every retention counts back. It is never ahead of the present, and falls only by a Rewind.
	Mark Time `json:"mark,omitzero"`
	// Latest is the latest that the present could be at the last Advance or change of rules. Notices count from no earlier.
	Latest Time `json:"latest,omitzero"`
	// Suspended stops the Mark and all deleting, until an operator has confirmed an imported or recovered state.
	Suspended bool `json:"suspended,omitzero"`

	Regions  map[string]Region  `json:"regions,omitempty"`
	Channels map[string]Channel `json:"channels,omitempty"`
}

// Wait is a running notice. It ends when the Mark reaches Due, or when an operator confirms its Serial. The zero Wait has ended.
type Wait struct {
	Serial uint64 `json:"serial"`
	Due    Time   `json:"due"`
}

// Retention is the one that the plan asks for, and an earlier one that stays in force during a notice.
type Retention struct {
	Planned time.Duration `json:"planned_ns,omitzero"` // for a channel, 0 is its region's
	Earlier time.Duration `json:"earlier_ns,omitzero"`
	// EarlierInherited says that a channel also goes by its region's retention during the notice.
	EarlierInherited bool `json:"earlier_inherited,omitzero"`
	Wait             Wait `json:"wait,omitzero"`
}

// Hold keeps [From, Until) whatever the retention.
type Hold struct {
	From  Time `json:"from"`
	Until Time `json:"until"`
	// Lapses is set once the hold has left the plan.
	Lapses Wait `json:"lapses,omitzero"`
}

// Archive is one place in which a region has recorded.
type Archive struct {
	ID uint64 `json:"id,string"`
	// Reached is a time up to which it once had every channel. It may have come further.
	Reached Time `json:"reached,omitzero"`
}

// Standing is what has happened to a region's recordings of one channel, or of all that have no record.
type Standing struct {
	// Excused is what the region does not owe though it may be wanted, because it was unwanted at some earlier Mark.
	Excused Set `json:"excused,omitempty"`
	// Abandoned is the time before which an operator has given up whatever is missing.
	Abandoned Time `json:"abandoned,omitzero"`
	// GivenUp is what else an operator has given up of a channel.
	GivenUp Set `json:"given_up,omitempty"`
	// Confirmed ends every notice with a Serial up to this.
	Confirmed uint64 `json:"confirmed,omitzero"`
}

// Region is one region's record. It stays when the region leaves the plan, so that putting it back cuts no notice short.
type Region struct {
	Retention Retention `json:"retention"`
	Standing
	// Archives is those that it has had, with the one in use last. Its duties are the same for all: a wipe excuses nothing.
	Archives []Archive `json:"archives,omitempty"`
	// Replaced is when the last of them took another's place, so the others hold nothing that was recorded later.
	Replaced Time `json:"replaced,omitzero"`
	// Start is when it was added. It owes nothing earlier until it has caught up, and then Start is 0.
	Start Time `json:"start,omitzero"`
	// Left is set once it has left the plan. What it owed stays owed during that notice.
	Left Wait `json:"left,omitzero"`
	// Reprieved stops deleting for a notice, after the region has claimed recordings that the catalog did not know of.
	Reprieved Wait `json:"spared,omitzero"`

	// Widened is the Serial at which it last came to want more of every channel, and Behind of any one.
	// CaughtUp is the Serial under which it has copied all that it wants.
	Widened  uint64 `json:"widened,omitzero"`
	Behind   uint64 `json:"behind,omitzero"`
	CaughtUp uint64 `json:"caught_up,omitzero"`
}

// Channel is the record of a channel that has had a retention or holds of its own, or of which something was given up.
type Channel struct {
	// Begins is the start of its first slot, if that is known. Nothing need be remembered of the time before.
	Begins    Time                `json:"begins,omitzero"`
	Retention Retention           `json:"retention,omitzero"`
	Holds     []Hold              `json:"holds,omitempty"`
	In        map[string]Standing `json:"in,omitempty"` // by region
	// Widened is the Serial at which some region last came to want more of it, or regained some.
	Widened uint64 `json:"widened,omitzero"`
}

// Clone returns a state that later commands to s do not change.
func (s *State) Clone() *State {
	c := *s
	c.Regions, c.Channels = maps.Clone(s.Regions), maps.Clone(s.Channels)
	return &c
}

// Share returns a state that gives the same Terms as s for some channels. It is all that a node needs of the catalog.
func (s *State) Share(channels []string) *State {
	c := *s
	c.Regions, c.Channels = maps.Clone(s.Regions), map[string]Channel{}
	for _, name := range channels {
		if ch, recorded := s.Channels[name]; recorded {
			c.Channels[name] = ch
		}
	}
	return &c
}

// channel returns a channel's record, or the one that it would be given.
func (s *State) channel(name string) Channel {
	if ch, recorded := s.Channels[name]; recorded {
		return ch
	}
	var ch Channel
	for region, r := range s.Regions {
		ch = ch.with(region, Standing{Excused: r.Excused})
	}
	return ch
}

// with returns the channel with another standing in one region.
func (ch Channel) with(region string, standing Standing) Channel {
	in := make(map[string]Standing, len(ch.In)+1)
	maps.Copy(in, ch.In)
	in[region] = standing
	if len(standing.Excused)+len(standing.GivenUp) == 0 && standing.Abandoned == 0 && standing.Confirmed == 0 {
		delete(in, region)
	}
	ch.In = nil
	if len(in) > 0 {
		ch.In = in
	}
	return ch
}
