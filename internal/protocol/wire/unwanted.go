package wire

import (
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
)

// MaxUnwanted is how many channels an encoder may ask about at once.
const MaxUnwanted = 256

// Unwanted is the control log's word on which of a channel's kept input is to be erased. An encoder must ask, since
// its files outlast the channel's place in its share.
type Unwanted struct {
	// Fingerprint is that of the booking whose slots the next two sets have, or 0 if the plan no longer describes any.
	Fingerprint uint64                  `json:"fingerprint,string"`
	Expired     span.Set[timeline.Slot] `json:"expired,omitempty"`
	// TakenDown is the slots in which another channel of the same feed is.
	TakenDown span.Set[timeline.Slot] `json:"taken_down,omitempty"`
	// IsActive says that input which waits may yet air.
	IsActive bool `json:"active,omitempty"`
	// ExpiredTimes is for the input of other bookings, in POSIX milliseconds.
	ExpiredTimes span.Set[int64] `json:"expired_times,omitempty"`
}
