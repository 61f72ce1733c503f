package agenda

import (
	"slices"
	"time"

	"lockstep/internal/store/policy"
)

// Helping is how many records of each age a peer is sent again at a time.
var Helping = [Ages]int{Live: 1536, Old: 512}

// Unsent is the channels with records that a peer may not have. Its zero value is empty.
//
// A record goes out once when it changes, or when a peer comes within reach. It goes again only from here, in helpings, and a helping
// leaves only when the peer has read the last. So a peer that is behind is sent less, not more.
type Unsent struct {
	channels [Ages][]uint64 // in turn; each at most once
	queued   [Ages]map[uint64]bool
	servedAt time.Duration // when the last helping was made
}

// Add puts a channel at the end of the line, unless it is in it.
func (u *Unsent) Add(channel uint64, a Age) {
	if u.queued[a][channel] {
		return
	}
	if u.queued[a] == nil {
		u.queued[a] = map[uint64]bool{}
	}
	u.queued[a][channel], u.channels[a] = true, append(u.channels[a], channel)
}

// Remove takes a channel out of the line.
func (u *Unsent) Remove(channel uint64) {
	for a := range Ages {
		delete(u.queued[a], channel)
		u.channels[a] = slices.DeleteFunc(u.channels[a], func(other uint64) bool { return other == channel })
	}
}

// Serve makes the next helping, live slots first, if it is time. The peer has read what was sent until read.
// resend returns how many records it sent.
func (u *Unsent) Serve(now, read time.Duration, overloaded bool, resend func(channel uint64, a Age) int) {
	every := policy.Chores
	if overloaded {
		every = policy.RepeatWhenOverloaded
	}
	if len(u.channels[Live])+len(u.channels[Old]) == 0 || read < u.servedAt || now-u.servedAt < every {
		return
	}
	u.servedAt = now
	for a := range Ages {
		for left := Helping[a]; left > 0 && len(u.channels[a]) > 0; u.channels[a] = u.channels[a][1:] {
			channel := u.channels[a][0]
			delete(u.queued[a], channel)
			left -= resend(channel, a)
		}
	}
}
