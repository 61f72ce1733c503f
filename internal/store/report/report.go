// Package report is what a store tells its operators: the JSON behind `lockstep status`, the console and the metrics.
//
// [Status] describes the store and its channels, and [SlotReport] one slot. The package also keeps the few facts that are
// of use only to people, such as how long after its end a slot was decided (timing.go). No decision depends on any of it.
package report

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/holdings"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/store/evidence"
	"lockstep/internal/store/keyring"
	"lockstep/internal/store/supply"
)

// Status is a store's account of itself.
type Status struct {
	Name          string          `json:"name"`
	Site          string          `json:"site"`
	Tiebreaker    bool            `json:"tiebreaker,omitempty"` // its site is
	Voting        bool            `json:"voting"`               // on every channel of its share
	Reason        string          `json:"reason,omitempty"`     // why not
	LostState     bool            `json:"forgot"`               // it lost its disk, and waits for peers to admit it
	AwaitsWitness bool            `json:"holds_back,omitempty"` // it has recovered, but for slots that a node out of reach may know
	Incarnation   uint32          `json:"incarnation"`
	Peers         []PeerStatus    `json:"peers"`
	Channels      []ChannelStatus `json:"channels"`
	Counters      Counters        `json:"counters"`

	// Behind is the age of the oldest live work that has lately waited for the store alone.
	Behind time.Duration `json:"behind_ns,omitempty"`

	// LateCopies counts, by channel, those that the archives do not have yet.
	LateCopies map[string]int `json:"late_copies,omitempty"`
	// LateUnfetched has, by channel, the age of the oldest that no archive has at all.
	LateUnfetched map[string]time.Duration `json:"late_unfetched_ns,omitempty"`
	// Holdings has, by channel, what the store may not free yet. Only GET /status has it.
	Holdings map[string]holdings.Statement `json:"holdings,omitempty"`
	// Uploading names the channels to which an outside encoder has a request under way.
	Uploading []string `json:"uploading,omitempty"`

	Writes   outcome.Version `json:"writes"`             // the version of outcomes that its gate lets through
	Outdated []string        `json:"outdated,omitempty"` // nodes that its gate waits for, or has shut out

	// FirstVoters is by channel. It is nil once the control log has begun.
	FirstVoters map[string]voterset.Standing `json:"first_voters,omitzero"`

	// AwaitsHandover is set with LostState if the store has lost nothing, but is taking over from voters that are out of reach. It names those.
	AwaitsHandover []string `json:"awaits_handover,omitempty"`
}

// Abstains reports whether any channel is Held.
func (s Status) Abstains() bool {
	return slices.ContainsFunc(s.Channels, func(ch ChannelStatus) bool { return ch.Held })
}

// PeerStatus is how a store of another site, or a packager, looks from here.
type PeerStatus struct {
	Name     string `json:"name"`
	Role     string `json:"role"`
	Place    string `json:"place"`
	Live     bool   `json:"live"`
	Starting bool   `json:"starting,omitempty"`
}

// ChannelStatus is one channel of the store's share.
type ChannelStatus struct {
	Name         string        `json:"name"`
	Voting       bool          `json:"voting"`
	Held         bool          `json:"held,omitempty"`         // it is a voter, but after a recovery it abstains from the next slots to be decided
	VotersFrom   timeline.Slot `json:"voters_from"`            // the first slot of the newest voter set
	Now          timeline.Slot `json:"now"`                    // by this site's view of the source
	Top          timeline.Slot `json:"top"`                    // one past the newest slot decided on every track
	LowWatermark timeline.Slot `json:"floor"`                  // slots below it are left to the archives
	Archived     timeline.Slot `json:"archived"`               // some archive has every slot below it
	ArchiveLead  int64         `json:"archive_lead,omitempty"` // how many of the last of those are in too few archives to be freed
	Open         int64         `json:"open"`                   // undecided slots, summed over tracks
	Unrepaired   int           `json:"unrepaired"`
	SourceOffset time.Duration `json:"source_offset_ns"`    // source time less this host's
	Unfed        bool          `json:"unfed,omitempty"`     // on some track, this site has had no complete copy of late
	Behind       bool          `json:"behind,omitempty"`    // it is Unfed, though its encoder sends gaps that are older than max_source_skew
	Delivered    timeline.Slot `json:"delivered"`           // one past the newest slot that its encoder has completed on every track since the start
	Ended        bool          `json:"ended,omitempty"`     // its end is decided, and so is its last slot
	Outgoing     bool          `json:"stands_in,omitempty"` // inside the retention, it has voted on slots that the cluster file gives to another store
	Left         bool          `json:"left,omitempty"`      // another store of its site votes from Top on
	Halted       string        `json:"halted,omitempty"`
	Mismatched   []string      `json:"mismatched,omitempty"` // nodes that configure it differently

	// UnconfirmedJump is how far the time of the only site with input has jumped ahead, while this one waits for the skipped slots.
	UnconfirmedJump time.Duration `json:"unconfirmed_jump_ns,omitempty"`

	Record supply.Record    `json:"record,omitzero"`
	Keys   keyring.Status   `json:"keys,omitzero"`
	Feeds  *anchor.Status   `json:"feeds,omitempty"`
	Spells []evidence.Spell `json:"spells,omitempty"` // those that are going on
}

// Counters are totals since the store started. Those of slots count each track.
type Counters struct {
	Media         int64 `json:"media"`     // slots decided for a segment
	Gaps          int64 `json:"gaps"`      // slots decided for a gap
	NoText        int64 `json:"no_text"`   // slots of a text track decided to have no subtitles
	Contested     int64 `json:"contested"` // slots that left the straight path at this store
	Ballots       int64 `json:"ballots"`   // slots in which this store took part in a ballot above 0
	Ejects        int64 `json:"shuns"`     // times that a channel passed over a site for being late
	Complete      int64 `json:"complete"`
	Short         int64 `json:"short"`
	Flawed        int64 `json:"flawed"`    // complete copies that ranked last
	Outranked     int64 `json:"outranked"` // and those whose evidence was worse than another site's
	Fetches       int64 `json:"fetches"`
	FetchedBytes  int64 `json:"fetched_bytes"` // the host counts these
	FailedFetches int64 `json:"failed_fetches"`
	Corrupt       int64 `json:"corrupt"`
	Writes        int64 `json:"writes"`
	Checkpoints   int64 `json:"checkpoints"`
}
