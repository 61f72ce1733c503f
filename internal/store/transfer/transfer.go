// Package transfer gets other sites' bytes to this store, in the order that matters, without filling a link.
//
// There are three ways. A stream reads a peer's upload while it is still being made (streams.go). A fetch gets a complete
// copy that an open slot needs (fetch.go). A repair is a fetch for a slot that is decided, and would be at too few sites
// without this one (repair.go). A late copy comes as a repair does (late.go).
//
// Each class of fetch has its own share of each link (flow.go, headroom.go). So after an hour's outage, the slot that ends now
// is fetched at once, the rest of the live window waits its turn (turns.go), and the hour itself takes what is left over.
//
// The package moves no bytes. It asks the store's [Host] to, and is told how each fetch ended.
package transfer

import (
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/formats"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/retention"
	"lockstep/internal/store/routes"
	"lockstep/internal/store/slots"
)

// Host moves the bytes. It is part of the store's Env, and under its rules.
type Host interface {
	// Fetch starts getting a peer's bytes. The host ends it with the store's Fetched or FetchFailed.
	Fetch(Fetch)

	// Stream starts reading a peer's upload as it is made. A later Fetch of that slot from that peer
	// is served from it if the digest matches. The store is told nothing else of it.
	Stream(Stream)
}

// A SmallSegment crosses in a round trip or two, and is not worth a connection, or in bulk a request, of its own.
const SmallSegment = policy.SmallSegment

// Fetch asks the host to get a segment from a peer, check it against Value, and make it durable.
type Fetch struct {
	slots.Ref
	Value      outcome.Value
	From       string // the store to ask
	Background bool   // no live slot waits for it
	Optional   bool   // the segment is in two places without it
	Bulk       bool   // it is one of many, which must not hold up the live edge
	Closes     bool   // the disk is nearly full, and nothing more can be archived without it
	Blocked    bool   // the disk is under pressure, and the slot cannot be archived before an overdue span is decided
	Lent       bool   // the site that made it cannot offer it
	// Slack is how much longer than usual its bytes may take to begin, since a store at either end is behind.
	Slack time.Duration
	// Late, unless it is nil, is the offer of a late copy. The Ref's channel may then have only its name.
	Late      *wire.LateOffer
	LateTopic wire.Topic

	site     outcome.Site
	class    policy.FetchClass
	began    time.Duration // running time
	failures int           // of a repair, before this attempt
}

// Stream asks the host for a head start on a Fetch that is expected to follow.
type Stream struct {
	slots.Ref
	From    string
	Standby bool // the Fetch is unlikely, so the bytes go after others, and stay in memory until it comes
	Cancel  bool // no Fetch will follow after all, so the slot's stream from that peer ends
}

// Scheduler is a store's fetches under way, and the slots whose bytes are still to be fetched.
type Scheduler struct {
	book *slots.Book
	disk *retention.Disk
	host Host

	begun, streamed int64

	flows   [policy.FetchClasses][outcome.Sites]flow
	waiting [policy.FetchClasses][outcome.Sites]turns
	called  *turns // a range from this queue is having its turn
	// pace is how many fetches a background class may have under way; 0 for any number. It falls to a trickle
	// when the store is overworked, and doubles with each round. So they get only the time that is left over.
	pace int
	// deciding is what isDeciding said at the last tick.
	deciding bool
	inBurst  *slots.Channel // see config.InBurst

	pending     [outcome.Sites]int64 // bytes that the live window may fetch before the next background fetch
	hushedUntil time.Duration
	liveRate    int64         // in bytes a second
	rateDueAt   time.Duration // when to work that and inBurst out again, which walks every track

	// Decided slots, each in one list. The first two are taken from the end.
	repairs         []repair
	optionalRepairs []repair                       // safe without this store, so they wait until no other repair does
	asked           []repair                       // waiting for peers to say whether they hold them
	aside           [outcome.Sites][]stalledRepair // waiting for room to fetch from that site
	retries         []repair
	retriedAt       time.Duration
}

// NewScheduler returns one with nothing to do.
func NewScheduler(book *slots.Book, disk *retention.Disk, host Host) *Scheduler {
	return &Scheduler{book: book, disk: disk, host: host}
}

// Begun returns how many fetches it has asked for.
func (s *Scheduler) Begun() int64 { return s.begun }

// Orders returns how many fetches and streams it has asked for.
func (s *Scheduler) Orders() int64 { return s.begun + s.streamed }

// LiveRate returns how many bytes a second the store's channels put on a link.
func (s *Scheduler) LiveRate() int64 { return s.liveRate }

// Channel is one channel's transfers.
type Channel struct {
	*slots.Channel
	scheduler *Scheduler
	retention *retention.Channel
	routes    *routes.Channel
	tracks    []*Track

	unrepaired int
}

// Track is one track's.
type Track struct {
	*slots.Track
	ch      *Channel
	formats *formats.Track

	subscribed [2]subscriptions // by slot number, modulo their count
}

// New returns a channel that needs no bytes yet.
func New(s *Scheduler, kept *retention.Channel, sites *routes.Channel) *Channel {
	return &Channel{Channel: kept.Channel, scheduler: s, retention: kept, routes: sites}
}

// Follow adds the channel's next track.
func (ch *Channel) Follow(of *formats.Track) *Track {
	t := &Track{Track: of.Track, ch: ch, formats: of}
	ch.tracks = append(ch.tracks, t)
	return t
}

// Unrepaired returns how many of its repairs are queued or under way.
func (ch *Channel) Unrepaired() int { return ch.unrepaired }
