package wire

import (
	"net/http"
	"slices"
)

// Priority ranks a read of a store's copies. Votes and live ingest rank above them all.
type Priority int

// From the highest down.
const (
	Live      Priority = iota // a live viewer or an undecided live slot waits for it
	Single                    // one site alone may hold the copy
	Recording                 // an archive does not hold it yet
	Rewind                    // a viewer who is behind waits for it
	Refill                    // it is safe already
	Priorities
)

const priorityHeader = "Lockstep-Priority"

var priorityNames = [Priorities]string{"live", "single", "recording", "rewind", "refill"}

func (p Priority) String() string { return priorityNames[p] }

// Mark puts the priority in a request.
func (p Priority) Mark(r *http.Request) {
	if p != Live {
		r.Header.Set(priorityHeader, p.String())
	}
}

// PriorityOf returns a request's priority. One with a name that is not known is a Rewind.
func PriorityOf(r *http.Request) Priority {
	name := r.Header.Get(priorityHeader)
	if name == "" {
		return Live
	}
	if i := slices.Index(priorityNames[:], name); i >= 0 {
		return Priority(i)
	}
	return Rewind
}
