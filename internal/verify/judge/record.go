// Package judge decides whether a cluster kept its five promises. Judge is a pure function of a
// Record: what the source sent, what viewers got, and what was broken when.
//
// It shares no arithmetic and no parser with the product, so one mistake cannot hide in both.
package judge

import (
	"cmp"
	"math"
	"time"
)

// Time is nanoseconds since 1970.
type Time = int64

// Record is the head of what one observer saw of a cluster. Its Playlists are kept apart: see Writer.
type Record struct {
	Cluster    Cluster
	Start, End Time
	Sampling   Sampling
	Ahead      time.Duration // of the observer's clock, over the source host's
	Source     *Source       // nil if the source keeps no record
	Faults     Faults
	Duties     Duties
	Machines   []Machine
}

// Cluster is the configuration that the promises are judged against.
type Cluster struct {
	Channels   []Channel
	Sites      []string
	Tiebreaker string // the site that makes no copies, if any
	Origins    []Origin
	Window     int64         // slots in a live manifest
	Keeps      time.Duration // how long stores must keep a segment
}

// Channel is a timeline and a ladder. Lengths and rates are exact fractions such as "30000/1001".
type Channel struct {
	Name       string
	Epoch      Time
	Segment    string
	First, End int64 // its slots are [First, End)
	Slate      bool  // a gap's URL serves filler
	External   bool  // the source does not feed it
	Wait       Time  // its wait_for_encoder
	Protected  bool  // viewers must get it encrypted
	Tracks     []Track
	Parts      int64 // in a segment; 0 for none
	Cut        bool  // its slots are those parts, and Segment is the length of one; see InParts

	// These are the watched output's, in segments.
	Window int64 // 0 for the cluster's
	Delay  int64
	Split  bool // it cuts segments at splices
	// Blackouts are those in the plan at the end of the watch, and EarlyBlackouts those at its start.
	Blackouts, EarlyBlackouts []Blackout
}

// Track is one rendition.
type Track struct {
	Name        string
	Rate, Phase string
	Timescale   int64
	First, End  int64 // its slots, if it has fewer than its channel; 0 otherwise
	Bitrate     int64 // as declared
}

// Carrying returns the channel with only the slots that it has the track in.
func (ch Channel) Carrying(track int) *Channel {
	t := ch.Tracks[track]
	ch.First, ch.End = max(ch.First, t.First), min(ch.End, cmp.Or(t.End, Endless))
	return &ch
}

// Origin is one packager.
type Origin struct{ Name, Region string }

// Sampling states how much was looked at. Each value is a share from 0 to 1.
type Sampling struct {
	Playlists float64 `json:"playlists" yaml:"playlists"` // followed in every region by blocking reload
	Bodies    float64 `json:"bodies" yaml:"bodies"`       // of their segments: read from every region and site when listed
	Hops      float64 `json:"hops" yaml:"hops"`           // of a channel's slots: asked of another region at once, in HLS and DASH
	Reread    float64 `json:"reread" yaml:"reread"`       // of the listed segments: read again at the end
}

// Playlist is what one observer saw of one track in one format. Its times are all from one clock.
type Playlist struct {
	Track      int
	DASH       bool
	Parts      bool     // its slots are the channel's parts
	start, end Time     // of the watch
	Followed   []int    // origins that were asked for each next slot throughout the watch
	Answers    []Answer // to requests for the live form
	Rewinds    []Rewind
	Entries    []Entry // each distinct entry that any answer held
	Reads      []Read
	Flaws      []string // answers that could not be parsed

	// Requests that are only counted, because they got the bytes of the newest answer or of a read above.
	RepeatedAnswers, RepeatedReads int
	Refused                        int // failed requests for a manifest, those among the Answers too
}

// Answer is one request for a manifest.
type Answer struct {
	Sent, Got   Time
	First, Last int64  // the slots listed; Last < First if there are none
	Edition     int64  // what two answers share if they must be the same bytes: in HLS it rises with each slot or part and with the end; in DASH it is publishTime
	Hash        uint64 // of the body
	Origin      int16
	Status      int16 // 0 if no whole answer came
	Follower    bool  // asked by the viewer that times this origin
}

// Rewind is a request for the slots From to To, or, with To as Endless, the append-only form.
type Rewind struct {
	Answer
	From, To int64
	Final    bool // part of the reading at the end, which may not fail
}

// Endless is the end of a range that has none.
const Endless = math.MaxInt64

// Entry is what a manifest says about one slot.
type Entry struct {
	Slot    int64
	Name    int64         // the number in its URL
	Until   int64         // the second number there, if it is cut; see cuts.go
	Length  time.Duration // as stated
	Date    Time          // when it is said to start; 0 if the manifest does not say
	Group   int64         // its discontinuity sequence in HLS, the start of its Period in DASH
	Target  int16         // the playlist's target duration in seconds; 0 in DASH
	Gap     bool
	InBreak bool   // an MPD lists it under the init segment with which its break began
	Init    string // the init segment that it is to be decoded under, relative to the track's folder; none for a gap
	Key     string // where its key is, likewise, if an HLS playlist gives that to anyone
}

// leftOut reports whether the entry only stands for a slot that an MPD skips.
func (e Entry) leftOut() bool { return e.Gap && e.Length == 0 }

// Purpose is why a segment was read.
type Purpose uint8

// The purposes.
const (
	AtListing Purpose = iota
	ByViewer
	AtEnd
	InStorm
)

// InitSlot stands for one of a track's init segments in a Read.
const InitSlot = -1

// FirstInit is the name under which a track's first init segment is served, whatever manifests call it.
const FirstInit = "init.mp4"

// Read is one request for a segment, to an origin or for a site's own copy.
type Read struct {
	Slot      int64
	Init      string // which one, if Slot is InitSlot
	Sent, Got Time
	Hash      uint64
	Essence   uint64 // of a part, or on a protected channel: a hash of its samples alone
	Size      int32
	Status    int16  // 0 if no whole answer came
	Cause     string // why not
	Place     int16  // an index into Sites for a site's copy, else into Origins
	Copy      bool
	Archive   uint64 // if the copy is an archive's and not a site's, its id
	Full      bool   // the site lacks the copy, and says that it has been short of room
	Lost      bool   // the drill has destroyed a store of the site that had the channel during the slot
	Purpose   Purpose
	Shape     Shape
}

// Content returns what a site's copy must share with the body that viewers get.
func (r Read) Content() uint64 { return cmp.Or(r.Essence, r.Hash) }

// Shape is what parsing a body found.
type Shape struct {
	Timescale         int64 // of an init segment
	DecodeTime        int64
	Delay             int64 // ticks from then until its first picture is shown
	Samples           int32
	Shortest, Longest uint32 // sample durations in ticks
	Sound             bool   // it parses, starts on a keyframe, has no hole in time and holds all its samples' bytes
	Filler            bool
	Black             bool // it has a picture that the simulated source made black
	Encrypted         bool // an init segment names a key; every fragment names that of its init segment
}

// Source is the source's account of what it did not deliver, and of its clocks. Its times are by its own host's clock.
type Source struct {
	Losses []Loss
	Clock  []ClockChange // in order; none for a channel whose clock is the host's

	Overflows []Overflow
	Shares    map[string][]string // the channels that one shard of the source feeds at one site
}

// Overflow says that a stand-in encoder's socket dropped some of the channels' frames that were due in [From, To).
type Overflow struct {
	Site     int
	Channels []string
	From, To Time
}

// Loss says that a site did not get the frames whose grid time is in [From, To).
type Loss struct {
	Site     int
	Channel  string // "" for all
	Share    string // if not "", it is of only the channels of this entry of Source.Shares
	Track    string // "" for all
	From, To Time
	Doubtful bool          // the source cannot say whether they arrived
	Late     time.Duration // if not 0 they did arrive, up to so much later than usual
	Black    bool          // they did arrive, as black pictures
	Skipped  bool          // the source never made them: it jumped, or could not run
}

// ClockChange says that at Wall a channel's clock read Source, and ran PPM millionths fast.
type ClockChange struct {
	Channel      string
	Wall, Source Time
	PPM          float64
}

// Faults is what was broken when.
type Faults struct {
	Complete bool     `json:"complete" yaml:"complete"` // nothing else was broken
	Outages  []Outage `json:"outages" yaml:"outages"`
	Windows  []Window `json:"windows" yaml:"windows,omitempty"` // periods whose lag is also reported apart

	Refusals []Refusal `json:"refusals,omitempty" yaml:"-"`
	// Fed is when a new cluster's source and encoders had all begun to run, if a drill started them.
	Fed time.Time `json:"fed,omitzero" yaml:"-"`
}

// Refusal says that the API did not confirm a channel's start or end, which the observers had been told to expect.
type Refusal struct {
	Channel string `json:"channel"`
	Cause   string `json:"cause"`
}

// Window is the period [From, To).
type Window struct {
	Name string    `json:"name,omitempty" yaml:"name,omitempty"`
	From time.Time `json:"from" yaml:"from"`
	To   time.Time `json:"to" yaml:"to"`
}

// Part is what an Outage took away.
type Part string

// The parts.
const (
	Store    Part = "store"    // the site could not vote
	Encoder  Part = "encoder"  // the site made no copies
	Disk     Part = "disk"     // the site could not vote, and came back without what it had saved
	Damage   Part = "damage"   // some of the site's copies were spoilt
	Packager Part = "packager" // the packager, or every one of the region, could not serve
	Link     Part = "link"     // Place and Peer could not talk
	Quorum   Part = "quorum"   // fewer than two sites were healthy, for any reason
)

// Outage is one part that was out of order for a while.
type Outage struct {
	Window   `yaml:",inline"`
	Part     Part     `json:"part" yaml:"part"`
	Place    string   `json:"place,omitempty" yaml:"place,omitempty"`
	Peer     string   `json:"peer,omitempty" yaml:"peer,omitempty"`
	Channels []string `json:"channels,omitempty" yaml:"channels,omitempty"` // empty for all
	Node     string   `json:"node,omitempty" yaml:"node,omitempty"`         // a store or encoder, whose channels then replace those
	Resent   bool     `json:"resent,omitempty" yaml:"resent,omitempty"`     // the site's encoders lose nothing by it, and deliver afterwards
}
