package record

import "time"

// The users who change the plan have the role operator. Reader may change nothing.
var (
	Users  = []string{"ana", "ben", "cai"}
	Reader = "rita"
)

// Kinds of call.
const (
	Get       = "get"
	Set       = "set"
	DryRun    = "dry run"
	Forbidden = "forbidden" // a change that the user's role does not allow
)

// Problems of a try that are no fault of the cluster's.
const (
	NoMember = "the store is not a control member"
	HungUp   = "the caller hung up"
)

// APIPatience is the 5 s within which a member answers, and some time for the way there and back.
const APIPatience = 7 * time.Second

// Call reads or sets the priority of channels through the control API. No two calls set the same value, so a value
// names the call that set it.
type Call struct {
	Kind, User  string
	Names       []string
	Value       int64
	Conditional bool // If-Match had the ETag of a read that gave Base
	Base        int64
	Tries       []Exchange // with one Idempotency-Key, until the answer is known or the run ends
	Repeats     []Exchange // the same again, some time after it was done
}

// Last is the try that settled the call, if any did.
func (c Call) Last() Exchange { return c.Tries[len(c.Tries)-1] }

// Change is an entry of one member's history, at the end of the run.
type Change struct {
	Node              int32
	Revision          int64
	At                Millis
	Who, Action, Name string
	Value             int64  // the priority that it sets, or 0
	Hash              uint64 // of the whole entry
}

// Match is a short channel that was booked and then extended through the API.
type Match struct {
	Name       string
	Epoch      time.Time // zero for 1970
	Start, End time.Time // the last that were confirmed
	Planned    time.Time // its end in the plan, at the end of the run
	Recordings []Manifest
}

// Blackout is a range of slots to hide on BlackedOut and Split. It is recorded when it is asked for, and again, with Confirmed,
// whenever the API says that it is in force.
type Blackout struct {
	Channel     int32
	First, Last int64
	Confirmed   bool
	At          Millis
}

// The outputs that have the blackouts. Split also cuts at ad breaks.
const BlackedOut, Split = "abroad", "inserter"
