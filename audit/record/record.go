// Package record is what an audit's clients sent and got, and the file that keeps it. It judges nothing.
package record

import (
	"net/http"
	"time"
)

// Millis counts milliseconds from a record's start, on the observer's monotonic clock.
type Millis int32

// Exchange is one request. Its span is rounded outwards, so that rounding never puts two requests in order.
type Exchange struct {
	Node, Channel, Track int32
	Sent, Took           Millis
	Status               int32  // 0 if there was no answer
	MaxAge               int32  // the seconds for which a cache may keep the answer
	Hash                 uint64 // of the body
	Problem              string // an error, a refusal's text, or why the body did not parse
}

// Got is when the answer had arrived.
func (e Exchange) Got() Millis { return e.Sent + e.Took }

// Done reports whether the answer was a success.
func (e Exchange) Done() bool { return e.Status/100 == 2 }

// Unknown reports whether there was no answer, or one that says to try again.
func (e Exchange) Unknown() bool { return e.Status == 0 || e.Status == http.StatusServiceUnavailable }

// Form is how a manifest was asked for.
type Form uint8

// The forms.
const (
	Plain    Form = iota
	Blocking      // _HLS_msn=To
	Event         // start= in slot From
	Finished      // start= in slot From, end= at the end of slot To
)

// Manifest is a request for a media playlist or an MPD. Its entries are recorded apart.
type Manifest struct {
	Exchange
	DASH, Follower bool // a follower stays with one manifest in one region
	Retried        bool // it was shed, and was sent again
	Form           Form
	From, To       int64
	Parts          int64  // how many parts of slot To a blocking reload awaits; 0 for the whole segment
	Open           int64  // how many parts it lists after its last segment
	First, Last    int64  // the slots that it lists
	Type           string // "", "EVENT", "VOD", or "ENDED" for an event that is over
	Keyed          bool   // it signals encryption
	Breaks         []Break
}

// Break is the start of an ad break, as a date range or an MPD's event gives it.
type Break struct {
	ID             string // the part that HLS and DASH share
	Start, Planned int64  // milliseconds; Start is Unix time
	Section        uint64 // a hash of the SCTE-35 bytes
}

// Awaited reports whether it lists what a blocking reload asked for.
func (m Manifest) Awaited() bool {
	return m.Last >= m.To || m.Parts > 0 && m.Last == m.To-1 && m.Open >= m.Parts
}

// Entry is what a manifest said of a slot. Each distinct entry is recorded once.
type Entry struct {
	Channel, Track int32
	Slot           int64
	DASH, Gap      bool
	Slate          bool   // on an output that is blacked out
	Part           bool   // Slot counts parts from the epoch
	Absent         bool   // an MPD that spans the slot offers players nothing for it
	Period         Period // in a live MPD
	Init           string // the file name of a segment's init segment
	Name           int64
	Length         int64  // microseconds in HLS, ticks in DASH
	Date           int64  // Unix milliseconds, in HLS
	Cues           string // a segment's CUE tags, in HLS
}

// Period is how a live MPD places a track's segments in time.
type Period struct {
	ID     int64
	Start  time.Duration
	Offset int64 // presentationTimeOffset
}

// Sighting is the first time that an entry was seen.
type Sighting struct {
	Entry
	At Millis
}

// Init stands for the init segment in Body.Slot.
const Init = -1

// Body is a read of a segment from a packager, or of a copy from a store.
type Body struct {
	Exchange
	Slot    int64
	Init    string // its file name, if this is an init segment
	Part    bool   // Slot counts parts from the epoch
	Round   int32  // the reads of one segment at one time share it
	Fresh   bool   // made as soon as a live manifest listed the segment
	Retried bool   // it was refused, and was sent again
	Marker  bool   // of the URL under gap/
	Size    int32
	Shape   Shape
	Media   uint64 // a hash of its samples, once decrypted
	Sealed  bool   // decrypting changed its samples
}

// Shape is what a segment's boxes say.
type Shape struct {
	Start, Samples, Shortest, Longest int64
	Broken, NoKeyframe, Filler        bool // Broken: its fragments do not follow each other
}

// Filed is what a region's archive holds of a slot, at the end of the run.
type Filed struct {
	Region, Channel, Track int32
	Slot                   int64
	Gap                    bool
	Hash, Media            uint64
	Shape                  Shape
	Problem                string
}

// Return is the moment that a store or packager answered after it had not.
type Return struct {
	Node int32
	At   Millis
}

// Load is the state of the observer's machine in one second.
type Load struct {
	At    Millis
	Busy  int32  // the percentage of its cores' time that was used or stolen
	Stall Millis // the most that one of the observer's timers was late
}

// Kinds of fault.
const (
	Kill       = "kill"
	Pause      = "pause"
	Starve     = "starve"     // of an encoder: it is held up, but keeps its frames
	Lose       = "lose"       // it is killed at From, and neither it nor its data comes back
	BadDisk    = "bad-disk"   // it runs, but its disk is full, or its syncs are slow or fail
	Unreadable = "unreadable" // it runs, but cannot read its disk
	PowerLoss  = "power-loss"
	EmptyDisk  = "empty-disk"
	OldDisk    = "old-disk"
	Corrupt    = "corrupt"
	Partition  = "partition"
	SlowLink   = "slow-link" // it excuses only a control member, whose leader may be at the other end
	Drop       = "drop"
	FailedDrop = "failed-drop" // it may have withheld frames, or none
	NoPrimary  = "no-primary"  // a feed's primary head end is stopped, and comes back with other timestamps
	Cue        = "cue"         // no fault: the source was told to signal a break that lasts From to To
	Push       = "push"        // no fault: the venue sent the pictures taken between From and To to the gateway in Nodes
	FailedCue  = "failed-cue"  // it may have signalled one that starts between From and To
)

// CueNotice is how long before its break a cue is first sent.
const CueNotice = 4 * time.Second

// Fault is something that was done to the cluster. Nodes and Sides name nodes, places or hosts.
type Fault struct {
	Kind     string
	Nodes    []string
	Sides    [][]string
	Channels []string      // of a drop
	Only     string        // a drop's kind of frame, if not both
	Quiet    time.Duration // for how long afterwards older segments are not read, since a read would heal them
	From, To time.Time
}

// Record is a whole observation, or one block of its file.
type Record struct {
	Cluster       []byte // the cluster file
	Start         time.Time
	Cores         int
	ReadArchives  bool
	End           Millis // when the followers stopped
	Manifests     []Manifest
	Sightings     []Sighting
	Bodies        []Body
	Filed         []Filed
	Returns       []Return
	Loads         []Load
	Faults        []Fault
	Calls         []Call
	Changes       []Change
	Matches       []Match
	Blackouts     []Blackout
	Views         []View
	Pictures      []Pictures
	SplitListings []SplitListing
	SplitBodies   []SplitBody
}

// At converts a time to the record's clock.
func (r *Record) At(t time.Time) Millis { return Millis(t.Sub(r.Start).Milliseconds()) }

// Time converts the record's clock to a time.
func (r *Record) Time(at Millis) time.Time { return r.Start.Add(time.Duration(at) * time.Millisecond) }
