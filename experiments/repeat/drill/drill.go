// Package drill simulates two sites' stores while the third site is away, to compare ways of living with slow hosts.
//
// It is a model of queues and delays, not the product: only the vote is real code. A channel's slot is one unit,
// links have no limit, nothing is lost, and packagers are never slow. Moves are made by an oracle, so they are bounds.
package drill

import "time"

const ms = time.Millisecond

// Design is what stores do about a slow host. The zero Design only waits, and adds no work as it falls behind.
type Design struct {
	// Impatient stores do as today's: they repeat their records, offer a second copy, and start ballots, whenever a wait runs out.
	Impatient bool
	// Sheds has a store that is behind leave archives and the scrub to the other holder.
	Sheds bool
	// A second into a spell, Turns makes a store the receiver of its routes, and with Skips a receiver leaves its own encoder's
	// copy unread until that is needed. In every design a store does both once it is overloaded, as today's does.
	Turns, Skips bool

	// Moves takes all of a slow store's channels away, from the first slot that ends MoveTime after its spell began.
	// They are spread over all the well stores of its site, and come back after a rest.
	Moves    bool
	MoveTime time.Duration
	// MovesCost makes a move work for both stores, and another group's channel dearer. Without it moves are free.
	MovesCost bool
	// EncoderStays leaves a moved channel's encoder on the slow host.
	EncoderStays bool

	// Repeats gives each primary a standby, to which a slot goes once it is Margin later than its route should take.
	Repeats bool
	Margin  time.Duration
	// Eager sends every slot to the standbys with its first offer.
	Eager bool
}

// Drill is the cluster and its faults.
type Drill struct {
	Stores   int // at each site, in groups of two
	Channels int // of each store; they share Load between them
	// Load is the share of a well host's time that its channels take.
	Load   float64
	Length time.Duration
	Sites  Sites

	// Slow is the share of the hosts that are in a spell at any moment. With 1, all are throughout.
	Slow float64
	// OneStarved, in place of that, gives one host one spell of 36 s.
	OneStarved bool
	// A spell takes from LeastLoss to MostLoss of a host's time, in stalls of ShortestStall to LongestStall.
	LeastLoss, MostLoss         float64
	ShortestStall, LongestStall time.Duration
}

// Sites is the two sites that are left.
type Sites struct {
	Inputs    [2]time.Duration // the quicker first
	RoundTrip time.Duration
}

// The reference load's sites, by the one that is lost.
var (
	WithoutAshford      = Sites{[2]time.Duration{90 * ms, 180 * ms}, 50 * ms}
	WithoutBrennanPoint = Sites{[2]time.Duration{40 * ms, 180 * ms}, 60 * ms}
	WithoutCoralline    = Sites{[2]time.Duration{40 * ms, 90 * ms}, 20 * ms}
)

// The rest of the reference load.
const (
	segment     = 2 * time.Second
	epochs      = 8
	inputJitter = 20 * ms
	dropOuts    = (2000.0 + 300) / 600_000 // of a site's copies, with one of 300 ms in 10 minutes
	toRegion    = 40 * ms                  // the farthest
	withinSite  = ms / 4
	realSize    = 25      // one channel in so many
	realCopy    = 32 * ms // for such a channel's whole slot to cross, at 1 Gbit/s
	promised    = 3 * segment

	shortestSpell, longestSpell = 2 * time.Second, time.Minute
	syncTime                    = 2 * ms
	encoding                    = 2 * ms // of its host's time, for an encoder to finish a copy
)

// What each piece of work costs, as a share of all that a store does for one channel's slot with no fault. They follow a profile
// of stores with small channels, in which 44% of the work came between a slot's end and its listing.
const (
	chunks      = 4
	chunkCost   = 0.075 // an upload's earlier parts
	finishCost  = 0.22  // its last part, parsed and written
	choreCost   = 0.25  // serving regions, the scrub and reports
	tailCost    = 0.10  // the rest of a copy that was streamed, written
	giveCost    = 0.05  // a whole copy read and sent
	takeCost    = 0.15  // a whole copy taken and written
	messageCost = 0.03  // one heard and stepped
	wakeCost    = 0.015 // a sync or timer, and what is sent after it
	answerCost  = 0.04  // all regions' questions
	standbyCost = 0.05  // a standby's statuses and chores, asked or not
	moveCost    = 0.25  // a guess: one move, at the store that it leaves and at the one that takes it
	guestCosts  = 2     // times as much, for another group's channel, as control/mend reckons
)

// The stores' waits. The first four are the product's.
const (
	routeWait    = 500 * ms
	stallWait    = time.Second
	repeatEvery  = 300 * ms
	saveUploads  = 6 * time.Second
	overloadedBy = 500 * ms // of waiting work, from which any store reads only the uploads that it needs
	splitWait    = 150 * ms // for the standbys to settle two offers that differ, before a ballot does
	behindBy     = 200 * ms // of waiting work, from which a store sheds
	noticeTime   = time.Second
	restTime     = 10 * time.Second
)
