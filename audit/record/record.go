// Package record is what an audit's clients sent and got, and the file that keeps it. It judges nothing.
package record

import "time"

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
	First, Last    int64  // the slots that it lists
	Type           string // "", "EVENT" or "VOD"
}

// Entry is what a manifest said of a slot. Each distinct entry is recorded once.
type Entry struct {
	Channel, Track int32
	Slot           int64
	DASH, Gap      bool
	Absent         bool   // an MPD that spans the slot offers players nothing for it
	Period         Period // in a live MPD
	Name           int64
	Length         int64 // microseconds in HLS, ticks in DASH
	Date           int64 // Unix milliseconds, in HLS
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
	Round   int32 // the reads of one segment at one time share it
	Fresh   bool  // made as soon as a live manifest listed the segment
	Retried bool  // it was refused, and was sent again
	Marker  bool  // of the URL under gap/
	Size    int32
	Shape   Shape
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
	Hash                   uint64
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
	At       Millis
	Runnable int32  // the most threads that wanted a core
	Stall    Millis // the most that one of the observer's timers was late
}

// Kinds of fault.
const (
	Kill       = "kill"
	Pause      = "pause"
	PowerLoss  = "power-loss"
	EmptyDisk  = "empty-disk"
	OldDisk    = "old-disk"
	Corrupt    = "corrupt"
	Partition  = "partition"
	Drop       = "drop"
	FailedDrop = "failed-drop" // it may have withheld frames, or none
)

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
	Cluster      []byte // the cluster file
	Start        time.Time
	Cores        int
	ReadArchives bool
	End          Millis // when the followers stopped
	Manifests    []Manifest
	Sightings    []Sighting
	Bodies       []Body
	Filed        []Filed
	Returns      []Return
	Loads        []Load
	Faults       []Fault
}

// At converts a time to the record's clock.
func (r *Record) At(t time.Time) Millis { return Millis(t.Sub(r.Start).Milliseconds()) }

// Time converts the record's clock to a time.
func (r *Record) Time(at Millis) time.Time { return r.Start.Add(time.Duration(at) * time.Millisecond) }
