package gaprule

import (
	"math"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

// Verdict is what a site says and does about a slot that it lacks.
type Verdict struct {
	// Stage is what it tells its peers: that it has no copy, or that it also waits for no other site.
	Stage paxos.Stage
	// Gap says that it may propose a gap, because enough sites agree.
	Gap bool
	// Why is the reason for the gap, or for waiting.
	Why Reason
	// Wait is how long the verdict stands if there is no news, or Indefinitely.
	Wait time.Duration

	Peers     [outcome.Sites]Reason // why each peer is waited for, or is not
	Reprieved outcome.SiteSet       // the peers that are waited for only for want of room
}

// Indefinitely is the Wait of a verdict that only news can change.
const Indefinitely = time.Duration(math.MaxInt64)

// Reason says why a site is waited for, or why it is not.
type Reason uint8

// Reasons to wait.
const (
	Undecided Reason = iota
	OwnEncoder
	BeforeDeadline
	MediaExpected
	CuesDue
	NoSecondSite
	BeforeLastDeadline
	JustMet
	Overloaded
	LiveIsLate
	NoEncoderOnTime
	NoRoom
	SlowDisks
	MediaWins
)

// Reasons to wait no longer. Their order is a released format.
const (
	HasNoCopy Reason = iota + MediaWins + 1
	NoSubtitles
	PresumedDown
	TimeWins
	NotDelivered
	DropOut
	BlocksRoom
	WaitedForSite
	reasons
)

var reasonTexts = [reasons]string{
	OwnEncoder:         "this site's encoder may yet bring it",
	BeforeDeadline:     "the deadline has not passed",
	MediaExpected:      "a site's copy is on its way",
	CuesDue:            "another track may bring an ad cue",
	NoSecondSite:       "no second site has given the slot up",
	BeforeLastDeadline: "the third site has until its last deadline",
	JustMet:            "two sites have only just met, and encoders may be sending what they kept",
	Overloaded:         "no two stores keep up, so a gap would gain no time",
	LiveIsLate:         "live is waiting for other slots to be saved, so a gap would gain no time",
	NoEncoderOnTime:    "no encoder is on time, and the third site's may yet bring it",
	NoRoom:             "no two stores have room, so a gap would gain no time",
	SlowDisks:          "no two disks keep up, so a gap would gain no time",
	MediaWins:          "live does not need the slot, and the third site may have it",
	HasNoCopy:          "no site had a copy",
	NoSubtitles:        "no site had the subtitles within their track's wait",
	PresumedDown:       "two sites had no copy, and the third was presumed down",
	TimeWins:           "two sites had no copy, and the third missed its last deadline",
	NotDelivered:       "the only copy could not be fetched in time",
	DropOut:            "two sites saw a drop-out, and the third was away",
	BlocksRoom:         "full disks could not be emptied until the slot was decided",
	WaitedForSite:      "two sites had no copy, and wait_for_site ran out for the third",
}

// String is a clause for operators.
func (r Reason) String() string { return reasonTexts[r] }

// Waits reports whether it is a reason to wait.
func (r Reason) Waits() bool { return r < HasNoCopy }

// writtenOff reports whether a site is given up without having said that it has no copy.
func (r Reason) writtenOff() bool { return r > HasNoCopy }

// Code covers the reason for a gap. Any reason to wait, and one that only a later release knows, is read as Undecided.
func (r *Reason) Code(c *codec.Coder) {
	number := max(*r, MediaWins) - MediaWins
	if codec.Uint(c, &number); c.Reading() && number > 0 && number < reasons-MediaWins {
		*r = MediaWins + number
	}
}
