// Package uploader gets an encoder's segments to its site's stores. It keeps each one until its slot is
// safe at two sites, sends live ones first, and tells the stores the source's time and what is still pending.
// It knows nothing of how segments are made: see Body.
//
// An Uploader is a state machine. It starts no goroutine, reads no clock and does no I/O: its host calls it
// under one lock, and it acts through Options. An encoder that restarts owes what it finds in its spool.
package uploader

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/encoder/spool"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/wire"
)

// DefaultKeep covers two minutes without a store, and leaves a third to send what has piled up.
const DefaultKeep = 3 * time.Minute

// Options is how an Uploader acts. No function may block, or call the Uploader before it returns.
type Options struct {
	// Send starts or continues an upload. The host ends every upload with one call of Answered,
	// even one that got no answer in time.
	Send func(Part)
	// State hands a store the progress reports on all its channels. It may be nil. Any that has not gone
	// out by the next call may be dropped.
	State func(store string, all []wire.ProgressReport)
	// Failed reports an upload that was not taken, and Abandoned a segment that never will be.
	Failed    func(u *Upload, status int, message string)
	Abandoned func(ch *config.Channel, track int, slot timeline.Slot)
	// Spool may be nil. Its host does its work.
	Spool *spool.Spool
}

// Terms is what may change while an Uploader runs.
type Terms struct {
	Keep   time.Duration // how long a segment stays in memory; DefaultKeep if 0
	Window timeline.Slot // the segments of a live manifest, which are sent again before older ones
	// Chains sends a segment's parts in one request. No Body may then start with an init segment, since
	// a store would take the request for a stream, and answer only for its last part.
	Chains    bool
	NoResends bool // give up a segment at its first failure, as most real encoders do
}

// Uploader delivers the segments of one encoder.
type Uploader struct {
	Options
	Terms Terms

	channels []*Channel // in the order of their opening, so that a simulation replays
	stores   []*store
	stateAt  time.Duration
	plan     *config.Cluster // nil before Follow
	site     outcome.Site
	name     string
	greets   []string // see storesToGreet

	overdueBytes int // see kept.go
}

// Channel is one channel's part of an Uploader.
type Channel struct {
	// For a channel with a feed, Observe gives each progress report what is seen of the inputs, and Hear takes each reply.
	Observe func(now time.Duration) *anchor.Report
	Hear    func(store string, reply wire.Reply)
	// OnAir, unless nil, reports whether a signal is from the input that is active when it is due.
	OnAir func(cue.Signal) bool

	// settled says that every track is, so that only the ticks before progress reports need visit them.
	settled bool

	uploader  *Uploader
	cfg       *config.Channel
	topic     wire.Topic
	tracks    []*Track
	voters    voters
	published [config.MaxTracks]config.Format // as stores have stated
	former    *former                         // nil while the channel is made here

	sourceNow   time.Duration
	timed       bool
	current     timeline.Slot
	signals     []cue.Signal
	splices     []time.Duration // in the order of their hearing
	spooledCues spooledCues
	input       wire.InputState
	asks        []wire.Pending
	// backlogAt is the source's time when a slot that is no longer live last waited for a store.
	backlogAt time.Duration
}

// Open adds a channel. Call Route next.
func (c *Uploader) Open(cfg *config.Channel) *Channel {
	ch := &Channel{uploader: c, cfg: cfg, voters: newVoters(), topic: wire.Topic{ID: cfg.ID(), Fingerprint: cfg.Fingerprint()}}
	if i := slices.IndexFunc(c.channels, func(other *Channel) bool { return other.former != nil && other.topic == ch.topic }); i >= 0 {
		c.channels[i].former = nil // it has come back before its backlog has gone
		return c.channels[i]
	}
	c.channels = append(c.channels, ch)
	return ch
}

// Route follows a change of the cluster file that leaves the channel's fingerprint as it was.
func (ch *Channel) Route(cfg *config.Channel, tenures config.Tenures) {
	known := min(len(ch.tracks), len(cfg.Tracks))
	for i := known; i < len(cfg.Tracks); i++ {
		ch.tracks = append(ch.tracks, &Track{channel: ch, index: i})
	}
	for _, t := range ch.tracks[len(cfg.Tracks):] {
		t.close()
	}
	ch.cfg, ch.tracks = cfg, ch.tracks[:len(cfg.Tracks)]
	for _, t := range ch.tracks[known:] {
		t.openSpool()
	}
	if known == 0 {
		ch.recallCues()
		ch.noteSplices(ch.signals...)
	}
	for _, fired := range cfg.Cues {
		ch.noteSplices(cue.Fired(cfg, fired)...)
	}
	ch.voters.planned = tenures
	ch.reroute()
}

// Track returns the track at that position in the ladder.
func (ch *Channel) Track(i int) *Track { return ch.tracks[i] }

// SetInput says, for operators, what the encoder is getting of the channel's feed.
func (ch *Channel) SetInput(state wire.InputState) { ch.input = state }

// SetTime gives the source's time. Unless timed, it is only the host's guess. Call it before each Tick.
func (ch *Channel) SetTime(sourceNow time.Duration, timed bool) {
	ch.sourceNow, ch.timed, ch.current = sourceNow, timed, ch.cfg.Segment.Into(sourceNow)
}

// drop ends the channel's uploads under way, and starts no more.
func (ch *Channel) drop() {
	for _, t := range ch.tracks {
		t.close()
	}
	ch.signals = nil
	ch.saveCues()
	ch.uploader.channels = slices.DeleteFunc(ch.uploader.channels, func(other *Channel) bool { return other == ch })
}

// Tick gives up what is too old, and sends what is due.
func (c *Uploader) Tick(now time.Duration) {
	c.reviewOverload(now)
	visitsAll := c.IsReportDue(now)
	for _, ch := range c.channels {
		if ch.settled && !visitsAll {
			continue
		}
		ch.settled = true // until a pump finds otherwise
		for _, t := range ch.tracks {
			if now < t.restsUntil {
				ch.settled = false
				continue
			}
			t.rest(now)
			t.tendSpool()
			t.tendKept()
			t.abandon(t.hasLapsed)
			t.pump(now)
		}
		ch.saveCues()
	}
}

// keep returns for how many slots after its own a segment stays in memory.
func (ch *Channel) keep() timeline.Slot {
	const fewest = 3
	if ch.uploader.Terms.NoResends {
		return ch.cfg.Slots(1) // it may be sent while it is live
	}
	return max(ch.cfg.Slots(fewest), timeline.Slot(cmp.Or(ch.uploader.Terms.Keep, DefaultKeep)/ch.cfg.Duration())+1)
}

func (ch *Channel) isPastKeep(n timeline.Slot) bool {
	return max(ch.current-n, n-ch.current) > ch.keep()
}

// WindowFrom returns the first slot that a live manifest may wait for: that of the window of an edge which trails by all that it may.
func (ch *Channel) WindowFrom() timeline.Slot {
	return ch.current - ch.cfg.Slots(ch.uploader.Terms.Window+outcome.PauseSlots)
}

// classOf sorts a slot by how much viewers need it.
func (ch *Channel) classOf(n timeline.Slot) class {
	switch age := ch.current - n; {
	case age <= ch.cfg.Slots(1):
		return live
	case n >= ch.WindowFrom():
		return recent
	case age <= ch.keep()/2:
		return old
	}
	return expiring
}
