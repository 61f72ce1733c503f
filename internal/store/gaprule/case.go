// Package gaprule decides when a site stops waiting for a slot's media.
//
// Its functions are pure. A Case holds what the three sites have stated and how long each has been silent, and a
// Verdict says "wait until" or "give up", and why. Routes play no part: a site that is slow, ejected or suspected
// is waited for as any other. The rule has three parts:
//
//  1. If all three sites lack a slot, it is a gap at the deadline.
//  2. If a healthy pair lacks a live slot, and some encoder is on time, the third site has one last deadline.
//  3. Otherwise media wins, for as long as a site is waited for.
//
// It has two exceptions. Subtitles hold up their pictures only for their track's wait. And a slot is given up if it has waited only for room, or
// if full disks can be emptied in no other way.
//
// No verdict bears on safety, which is package paxos's alone. journal/one-gap-rule.md has the reasons.
package gaprule

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
)

// Case is one undecided slot, or a range of slots that stand alike, as one site sees it.
// Every duration but Late is in running time, which passes only while that site's store gets to run.
type Case struct {
	Slot
	Limits
	Me    outcome.Site
	Sites [outcome.Sites]Site
}

// Slot is what is known of the slot itself.
type Slot struct {
	Number     timeline.Slot // of a range, the first
	Late       time.Duration // the source's time since its end
	Overdue    bool          // the deadline has passed
	OverdueFor time.Duration
	Aged       bool // no live manifest waits for it: it has left the window, or had before this site and a peer met
	Unpaired   bool // it began before this site was well in touch with any peer
	Overloaded bool // every pair of sites has one that is short of processors
	LiveIsLate bool // another slot, which this site has, is three segments late already

	MediaExpected bool // this site holds a copy that is offered, or can expect to fetch one
	CuesDue       bool // another track may yet bring an ad cue for it

	Subtitles       bool // it is of a text track, so pictures wait for it
	PicturesDecided bool // those have been decided for the track's wait
	SawPictures     bool // this store ran through the slot, and its encoder brought them

	Room Room
}

// Site is all that is known of one site.
type Site struct {
	Status
	Contact
	Word
}

// Status is what a site has stated of the channel. The zero Status is unknown.
type Status struct {
	Encoder  wire.EncoderState
	Disk     wire.Fullness
	SlowDisk bool     // its writes take too long for slots to be decided in time
	Track    Progress // of the slot's track
}

// Progress is how far a site's encoder has got with one track.
type Progress struct {
	Until timeline.Slot // it may yet bring the slots below this one
}

// Contact is how well this site hears another.
type Contact struct {
	Live     bool          // it talks, and hears this site
	Starting bool          // it is live, but may not vote yet
	MetFor   time.Duration // since it came within reach, or since soon after the other peer did if that is longer
	Unheard  time.Duration // how long it has not been live at all
	Missed   time.Duration // how long it has been starting or not live
	Silent   time.Duration // the same, but only while this site had the other peer
}

// Word is what a site has said of the slot.
type Word struct {
	Stage   paxos.Stage
	Offered bool // it has offered a copy
	Lent    bool // it has a copy that it cannot offer
	Lost    bool // the bytes that it offered are gone

	Delivers bool // fetching from it has not failed for long
	Crossing bool // its copy is on its way over a link that is delivering

	// Reprieved says that it would have been given up earlier, had two sites had room. The slot is then no outage's.
	Reprieved bool
}

// Empty reports whether the site has said that it has nothing to give.
func (w *Word) Empty() bool {
	return w.Stage == paxos.Abstains || w.Stage >= paxos.NoCopy && (!w.Offered || w.Lost)
}

// Limits are the waits. Package policy has their values and reasons.
type Limits struct {
	Patience     time.Duration // for a silent site, once the slot is overdue
	LastDeadline time.Duration // how late a live slot may be when a healthy pair gives it up
	Comeback     time.Duration // after two sites meet, for copies that encoders have kept
	Rejoin       time.Duration // after two sites meet, for the other links
	PresumedDown time.Duration
	WaitForSite  time.Duration
	LongestBlock time.Duration // takes its place while full disks refuse live until the slot is decided
}

// others returns the two sites that are not this one.
func (c *Case) others() [2]outcome.Site {
	a, b := c.Me.Others()
	return [...]outcome.Site{a, b}
}

// partner returns the site with which this one would do without the given one.
func (c *Case) partner(without outcome.Site) *Site { return &c.Sites[c.Me.Third(without)] }
