package origin

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

const (
	staleSegments   = 2 // how long a request waits for freshness
	patienceTargets = 3 // target durations that it waits for a slot, as HLS has it for a blocking reload

	// A request may wait for a slot this far past the edge.
	reloadReach  = 2
	segmentReach = 1

	askAgainAfter = 500 * time.Millisecond
	cutOffWait    = 500 * time.Millisecond // replaces staleSegments once that has run out in vain
	// answeredWithin is how old the stores' last word may be while they answer. An edge that trails gets no leases, and asks once a second.
	answeredWithin = 1500 * time.Millisecond
	maxHeld        = 1 << 20

	// historyAfter is the age from which a slot is looked for in the archive even with no View.
	historyAfter = 5 * time.Minute
)

// channel is one channel's latest View, and the requests that wait for a later one.
type channel struct {
	origin            *Origin
	name              string
	segment, patience time.Duration
	planned           *config.Channel // at the last change of plan; under the roster's lock

	state        atomic.Pointer[state]
	due          atomic.Int64 // when to review the waiters without news, by timeline.Mono; 0 if there are none
	reviewQueued atomic.Bool
	expiry       expiry
	thumbnails   map[*lane]*jobs

	mu      sync.Mutex
	waiters []waiter
	removed bool
	doubted *time.Duration // the FreshUntil that a request last waited in vain to see move
}

// state is a View with what is derived from it. It never changes.
type state struct {
	packager.View
	backups   []string
	documents *documents           // shared by the states of one slot
	advanced  time.Duration        // when the edge last moved
	newest    *presentation.Record // of the agreed edge, if there is one

	parts, joined *state         // the channel's other state, if it has parts
	window        manifest.Parts // of the state whose slots are parts

	// These are set only by delayed.
	delay   time.Duration
	nextDue time.Duration // when the clock moves the edge on, or 0 if only a View does
}

func (s *state) listed() bool { return len(s.Rows) > 0 }
func (s *state) ended() bool  { return s.listed() && s.Edge+1 >= s.Channel.End }

// init returns the init segment that q asks for, or nil if only an archive can have it.
func (s *state) init(q *request) []byte {
	if track := &s.Channel.Tracks[q.track]; track.Kind == config.Text && q.init.IsZero() {
		return manifest.Subtitles(track).Init()
	}
	name := outcome.InitName{Track: int(q.track), Digest: q.init}
	if segment := s.Inits[name]; segment != nil {
		return segment
	}
	return s.FirstInits[name]
}

type waiter struct {
	request
	later     web.Replier
	trackName string // of the request's track, when it came
}

// lostItsTrack reports whether the plan has called off the track that a waiter asked for.
func (w *waiter) lostItsTrack(s *state) bool {
	return s.Channel.Track(w.trackName) != int(w.track)
}

// stateOf returns the state that follows last, which may be nil.
func (c *channel) stateOf(view packager.View, last *state) *state {
	next := &state{View: view, backups: *c.origin.backups.Load()}
	if last != nil && last.Edge == view.Edge && len(last.Rows) == len(view.Rows) {
		if next.advanced = last.advanced; last.Channel == view.Channel {
			next.documents, next.newest = last.documents, last.newest
		}
	} else {
		next.advanced = c.origin.options.Now().Mono
	}
	if next.listed() && next.newest == nil {
		name := view.Rows[len(view.Rows)-1].RecordName()
		next.newest = manifest.DecodedRecord(name.Digest, view.Inits[name])
	}
	if next.documents == nil {
		next.documents = new(documents)
	}
	return next
}

// derive is stateOf for any channel, with parts or without.
func (c *channel) derive(view packager.View, last *state) *state {
	if view.Channel.HasParts() {
		return c.joinedState(view, last)
	}
	return c.stateOf(view, last)
}

// unlisted returns the state as it would be had no slot been listed. An edge that cannot be confirmed
// says nothing of what the archives have past it.
func (c *channel) unlisted(s *state) *state {
	view := s.given()
	view.Edge, view.Rows = view.Channel.First-1, nil
	return c.derive(view, s)
}

func (c *channel) publish(view packager.View) {
	last := c.state.Load()
	c.state.Store(c.derive(view, last))
	if follows := view.Role != packager.Unfollowed; follows && (last == nil || last.Role == packager.Unfollowed) {
		c.origin.followed.Store(c, nil)
	} else if !follows && last != nil && last.Role != packager.Unfollowed {
		c.origin.followed.Delete(c)
	}
	if c.due.Load() == 0 {
		return
	}
	if c.reviewSoon(); view.Role == packager.Unfollowed { // no sweep would come to ask again
		c.origin.options.Core.Ask(c.name)
	}
}

// isShownAs reports whether a new configuration leaves the channel's View as it is, and so its rendered manifests too.
func (c *channel) isShownAs(ch *config.Channel) bool {
	view := c.state.Load().given()
	if view.Role == packager.Unfollowed {
		return view.Channel.Equal(packager.NoView(ch).Channel)
	}
	return view.Channel.Equal(ch.EndingAt(view.Channel.End))
}

// continuesAs reports whether what is known of the channel holds under a new configuration. Of one that
// is not followed, nothing is known.
func (c *channel) continuesAs(ch *config.Channel) bool {
	s := c.state.Load()
	return c.segment == ch.SegmentDuration() && (s.Role == packager.Unfollowed || s.given().Channel.Fingerprint() == ch.Fingerprint())
}

// standing is what a request is waiting for.
type standing uint8

const (
	ready standing = iota
	stale          // for a View that is fresh enough
	early          // for a slot that no region has listed
)

func (c *channel) standing(s *state, q *request) standing {
	switch s = s.of(q); {
	case s.Arriving() && !s.Halted:
		return stale
	case s.Halted || c.isFinal(s, q) || c.isTakenDown(s, q):
		return ready
	case q.cover() > s.FreshUntil:
		return stale
	case !s.listed() && c.onAir(s):
		return early
	case !s.listed():
		return ready
	case q.kind == mpd && q.shift == nil && !s.PeriodKnown:
		return stale
	case s.ended():
		return ready
	}
	var ahead, reach timeline.Slot
	switch {
	case q.kind == segment:
		ahead, reach = q.slot-s.Edge, segmentReach
	case q.shift != nil && q.shift.from > s.Edge:
		ahead, reach = q.shift.from-s.Edge, reloadReach
	case q.namesPart:
		ahead, reach = s.awaited(q)-s.Edge, partReach(s.Channel)
	case q.blocking:
		ahead, reach = s.awaited(q)-s.Edge, s.Channel.Slots(reloadReach)
	}
	if 0 < ahead && ahead <= reach {
		return early
	}
	return ready
}

// onAir reports whether, by this host's clock, a channel's first slot has ended and its last has not.
func (c *channel) onAir(s *state) bool {
	now := s.Channel.SlotAt(s.clock(c.origin.options.Now))
	return s.Channel.First < now && now < s.Channel.End
}

// isFinal reports whether q asks for something that is decided and will never change.
func (c *channel) isFinal(s *state, q *request) bool {
	switch s = s.of(q); {
	case q.kind == initSegment:
		return q.standIn != noStandIn || s.init(q) != nil
	case q.kind == keyFile:
		return s.listed()
	case q.kind == segment:
		return c.isPast(s, q.slot)
	case q.shift != nil && q.shift.to != config.Forever:
		return c.isPast(s, min(q.shift.to, s.Channel.End)-1)
	}
	return false
}

// isPast reports whether a slot is behind the edge. A packager that has not heard from the stores
// goes by its clock, so that it still serves the archive; a slot that is not there fails with 503.
func (c *channel) isPast(s *state, n timeline.Slot) bool {
	if s.listed() {
		return n <= s.Edge
	}
	var lateness time.Duration
	if s.delay > 0 {
		lateness = c.origin.roster.cluster.Load().MaxSourceSkew // no slot is at hand to say how late the source is
	}
	now := s.clock(c.origin.options.Now)
	if s.Expired || s.EndMissing {
		return n < s.Channel.End && (s.delay == 0 || n < s.Channel.SlotAt(now.Add(-lateness)))
	}
	return n < min(s.Channel.End, s.Channel.SlotAt(now.Add(-max(historyAfter, lateness))))
}

// park parks a request that was not ready in state s.
func (c *channel) park(s *state, q *request, later web.Replier) web.Response {
	o := c.origin
	if o.Stats.Held.Load() >= maxHeld {
		return o.shed(later)
	}
	why := c.standing(s, q)
	web.HeldBy(later, c)
	c.mu.Lock()
	if c.removed {
		c.mu.Unlock()
		return o.gone()
	}
	o.Stats.Held.Add(1)
	c.waiters = append(c.waiters, waiter{*q, later, s.Channel.Tracks[q.track].Name})
	first := len(c.waiters) == 1
	c.setDue(sooner(c.due.Load(), c.nextReview(s, q, why, o.options.Now().Mono)))
	c.mu.Unlock()

	// publish stores the state and then reads due, so one of the two sees the other.
	if c.state.Load() != s {
		c.reviewSoon()
	}
	asks := why == stale || first // the core renews leases only for channels that are asked for
	if asks && q.blocking && q.slot > s.of(q).Edge {
		o.options.Core.Await(c.name, why == stale)
	} else if asks {
		o.options.Core.Ask(c.name)
	}
	return web.Later
}

// deadline returns when a waiter fails. A region that has proved to be cut off says so quickly, so
// that only its first viewers wait two segments before they move on.
func (c *channel) deadline(s *state, q *request, why standing) time.Duration {
	switch {
	case why != stale:
		return q.arrived + c.patience
	case c.doubted == nil || *c.doubted != s.FreshUntil:
		return max(q.arrived+staleSegments*c.segment, q.cover()+c.segment)
	case q.impatient:
		return q.arrived
	}
	return q.arrived + cutOffWait
}

// nextReview returns when a waiter needs attention if no View comes. A question covers only what
// arrived before it, so for an answer that a cache will share it is asked again at the cover's end.
func (c *channel) nextReview(s *state, q *request, why standing, now time.Duration) time.Duration {
	deadline := c.deadline(s, q, why)
	if due := s.of(q).nextDue; due != 0 {
		deadline = min(deadline, due)
	}
	switch {
	case why != stale:
		return deadline
	case q.cover() > now:
		return min(deadline, q.cover())
	}
	return min(deadline, now+askAgainAfter)
}

func sooner(due int64, at time.Duration) int64 {
	if due == 0 {
		return max(int64(at), 1)
	}
	return min(due, max(int64(at), 1))
}

// DropCancelled implements web.Holder. It waits a little, so that many cancellations cost one review.
func (c *channel) DropCancelled() {
	const within = 50 * time.Millisecond
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.waiters) > 0 {
		c.setDue(sooner(c.due.Load(), c.origin.options.Now().Mono+within))
	}
}

// review answers the waiters that are ready or out of time.
func (c *channel) review() {
	o := c.origin
	c.mu.Lock()
	s, now := c.state.Load(), o.options.Now().Mono
	timedOut := now >= time.Duration(c.due.Load())
	var (
		done []waiter
		kept = c.waiters[:0]
		due  int64
		ask  bool
	)
	for i := range c.waiters {
		w := &c.waiters[i]
		why := ready
		if !w.lostItsTrack(s) && !web.IsCancelled(w.later) {
			why = c.standing(s, &w.request)
		}
		if why == ready || now >= c.deadline(s, &w.request, why) {
			if why == stale || why == early && s.FreshUntil < now-answeredWithin {
				c.doubted = new(s.FreshUntil)
			}
			if done == nil {
				done = make([]waiter, 0, len(c.waiters)-i)
			}
			done = append(done, *w)
		} else {
			ask = ask || why == stale && w.cover() <= now
			due = sooner(due, c.nextReview(s, &w.request, why, now))
			kept = append(kept, *w)
		}
	}
	clear(c.waiters[len(kept):])
	if c.waiters = kept; len(kept) == 0 {
		c.waiters = nil
	} else if !timedOut {
		due = min(due, c.due.Load()) // a question that was due to be asked still is
	}
	c.setDue(due)
	c.mu.Unlock()

	if ask && timedOut {
		o.options.Core.Ask(c.name)
	}
	o.Stats.Held.Add(-int64(len(done)))
	for i := range done {
		w := &done[i]
		if web.IsCancelled(w.later) {
			w.later.Reply(web.Cancelled)
			continue
		}
		reply(w.later, contained(func() web.Response { return c.conclude(s, w) }))
	}
}

var (
	endMissing  = web.Text(http.StatusServiceUnavailable, "no archive has the end of this recording; ask for a range with an earlier end")
	unconfirmed = web.Text(http.StatusServiceUnavailable, "this region cannot confirm that it is up to date; try another")
	paused      = web.Text(http.StatusServiceUnavailable, "the slot has not been published yet")
)

// conclude answers a waiter that will wait no longer.
func (c *channel) conclude(s *state, w *waiter) web.Response {
	if w.lostItsTrack(s) {
		return noTrack
	}
	switch why := c.standing(s, &w.request); {
	case w.kind == keyFile:
		return c.keyFile(s, w.keys, w.later)
	case why == ready || w.kind == initSegment || c.isFinal(s, &w.request): // the archive may have it
		return c.answer(s, &w.request, w.later)
	case why == early:
		return paused
	}
	if blank := c.unlisted(s); c.isFinal(blank, &w.request) {
		return c.answer(blank, &w.request, w.later)
	}
	c.origin.Stats.Stale.Add(1)
	return unconfirmed
}

// remove turns away the requests for a channel that has left the configuration.
func (c *channel) remove() {
	c.mu.Lock()
	waiters := c.waiters
	c.waiters, c.removed = nil, true
	c.mu.Unlock()
	c.origin.Stats.Held.Add(-int64(len(waiters)))
	for _, w := range waiters {
		w.later.Reply(c.origin.gone())
	}
}
