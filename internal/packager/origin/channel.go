package origin

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/manifest"
	"lockstep/internal/packager"
	"lockstep/internal/packager/web"
	"lockstep/internal/timeline"
)

const (
	staleSegments = 2 // how long a request waits for freshness
	holdTargets   = 3 // target durations that it waits for a slot, as HLS has it for a blocking reload

	// A request may wait for a slot this far past the edge.
	reloadReach  = 2
	segmentReach = 1

	askAgainAfter = 500 * time.Millisecond
	cutOffWait    = 500 * time.Millisecond // replaces staleSegments once that has run out in vain
	maxHeld       = 1 << 20

	// historyAfter is the age from which a slot is looked for in the archive even with no View.
	historyAfter = 5 * time.Minute
)

// channel is one channel's latest View, and the requests that wait for a later one.
type channel struct {
	origin            *Origin
	name              string
	segment, patience time.Duration

	state        atomic.Pointer[state]
	due          atomic.Int64 // when to review the waiters without news, by timeline.Mono; 0 if there are none
	reviewQueued atomic.Bool

	mu      sync.Mutex
	waiters []waiter
	removed bool
	doubted *time.Duration // the FreshUntil that a request last waited in vain to see move
}

// state is a View with what is derived from it. It never changes.
type state struct {
	packager.View
	backups   []string
	documents []document    // shared by the states of one slot
	advanced  time.Duration // when the edge last moved
}

func (s *state) listed() bool { return len(s.Rows) > 0 }
func (s *state) ended() bool  { return s.listed() && s.Edge+1 >= s.Channel.End }

func (s *state) hasInits() bool {
	for _, init := range s.Inits {
		if init == nil {
			return false
		}
	}
	return len(s.Inits) == len(s.Channel.Tracks)
}

type waiter struct {
	request
	later web.Replier
}

func (c *channel) publish(view packager.View) {
	next := &state{View: view, backups: c.origin.backups}
	last := c.state.Load()
	if last != nil && last.Edge == view.Edge && len(last.Rows) == len(view.Rows) {
		if next.advanced = last.advanced; last.Channel == view.Channel {
			next.documents = last.documents
		}
	} else {
		next.advanced = c.origin.options.Now().Mono
	}
	if next.documents == nil {
		next.documents = newDocuments(view.Channel)
	}
	c.state.Store(next)
	if c.due.Load() != 0 {
		c.reviewSoon()
	}
}

// standing is what a request is waiting for.
type standing uint8

const (
	ready standing = iota
	stale          // for a View that is fresh enough
	early          // for a slot that no region has listed
)

func (c *channel) standing(s *state, q *request) standing {
	switch {
	case s.Halted || c.isFinal(s, q):
		return ready
	case q.cover() > s.FreshUntil:
		return stale
	case !s.listed():
		return ready
	case q.kind == mpd && q.shift == nil && !s.RunKnown:
		return stale
	case s.ended():
		return ready
	}
	var ahead, reach timeline.Slot
	switch {
	case q.kind == segment:
		ahead, reach = q.slot-s.Edge, segmentReach
	case q.form() == manifest.Event && q.kind != master && q.shift.from > s.Edge:
		ahead, reach = q.shift.from-s.Edge, reloadReach
	case q.blocking:
		ahead, reach = q.slot-s.Edge, reloadReach
	}
	if 0 < ahead && ahead <= reach {
		return early
	}
	return ready
}

// isFinal reports whether q asks for something that is decided and will never change.
func (c *channel) isFinal(s *state, q *request) bool {
	switch {
	case q.kind == initSegment:
		return q.standIn != noStandIn || s.hasInits()
	case q.kind == segment:
		return c.isPast(s, q.slot)
	case q.form() == manifest.Recording:
		return c.isPast(s, q.shift.to-1)
	}
	return false
}

// isPast reports whether a slot is behind the edge. A packager that has not heard from the stores
// goes by its clock, so that it still serves the archive; a slot that is not there fails with 503.
func (c *channel) isPast(s *state, n timeline.Slot) bool {
	if s.listed() {
		return n <= s.Edge
	}
	return n < min(s.Channel.End, s.Channel.SlotAt(c.origin.options.Now().Wall.Add(-historyAfter)))
}

// hold parks a request that was not ready in state s.
func (c *channel) hold(s *state, q *request, later web.Replier) web.Response {
	o := c.origin
	if o.Stats.Held.Load() >= maxHeld {
		return o.shed(later)
	}
	why := c.standing(s, q)
	c.mu.Lock()
	if c.removed {
		c.mu.Unlock()
		return noChannel
	}
	o.Stats.Held.Add(1)
	c.waiters = append(c.waiters, waiter{*q, later})
	first := len(c.waiters) == 1
	c.due.Store(sooner(c.due.Load(), c.nextReview(s, q, why, o.options.Now().Mono)))
	c.mu.Unlock()

	// publish stores the state and then reads due, so one of the two sees the other.
	if c.state.Load() != s {
		c.reviewSoon()
	}
	if why == stale || first { // the core renews leases only for channels that are asked for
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
	case c.doubted != nil && *c.doubted == s.FreshUntil:
		return q.arrived + cutOffWait
	}
	return max(q.arrived+staleSegments*c.segment, q.cover()+c.segment)
}

// nextReview returns when a waiter needs attention if no View comes. A question covers only what
// arrived before it, so for an answer that a cache will share it is asked again at the cover's end.
func (c *channel) nextReview(s *state, q *request, why standing, now time.Duration) time.Duration {
	deadline := c.deadline(s, q, why)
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

func (c *channel) reviewSoon() {
	if c.reviewQueued.CompareAndSwap(false, true) {
		go func() {
			c.reviewQueued.Store(false)
			c.review()
		}()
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
		if why := c.standing(s, &w.request); why == ready || now >= c.deadline(s, &w.request, why) {
			if why == stale {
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
	c.due.Store(due)
	c.mu.Unlock()

	if ask && timedOut {
		o.options.Core.Ask(c.name)
	}
	o.Stats.Held.Add(-int64(len(done)))
	for i := range done {
		w := &done[i]
		if response := c.conclude(s, w); !response.IsLater() {
			w.later.Reply(response)
		}
	}
}

var (
	unconfirmed = web.Text(http.StatusServiceUnavailable, "this region cannot confirm that it is up to date; try another")
	paused      = web.Text(http.StatusServiceUnavailable, "the slot has not been published yet")
)

// conclude answers a waiter that will wait no longer.
func (c *channel) conclude(s *state, w *waiter) web.Response {
	switch why := c.standing(s, &w.request); {
	case why == ready || w.kind == initSegment: // the archive may have it
		return c.answer(s, &w.request, w.later)
	case why == early:
		return paused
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
		w.later.Reply(noChannel)
	}
}
