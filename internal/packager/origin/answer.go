package origin

import (
	"net/http"
	"time"

	"lockstep/internal/packager/web"
)

// The values of Cache-Control. Some CDNs ignore no-cache without a max-age, and some serve a stale
// answer in place of a 503 unless told stale-if-error=0.
const (
	forever       = "public, max-age=31536000, immutable"
	recordingLife = "public, max-age=60" // its slots are final, but retention ends it, and the backup regions may change
	briefly       = "public, max-age=10, must-revalidate, stale-if-error=0"
	oneSecond     = "public, max-age=1, must-revalidate, stale-if-error=0"
	revalidate    = "no-cache, max-age=0, must-revalidate, stale-if-error=0"
)

// cacheTransit allows for an answer's way to a cache.
const cacheTransit = 250 * time.Millisecond

var (
	halted    = web.Text(http.StatusServiceUnavailable, "the channel is halted: two different outcomes were seen for one slot")
	offAir    = web.Text(http.StatusNotFound, "the channel is not on air")
	lateStart = web.Text(http.StatusNotFound, "the channel is not on air yet, since its source is late")
	noInit    = web.Text(http.StatusNotFound, "the track has had no media yet, and so has no init segment")
	notYet    = web.Text(http.StatusNotFound, "no region has published that yet")
	tooFar    = web.Text(http.StatusBadRequest, "_HLS_msn is more than two segments past the live edge, or _HLS_part more than three seconds")
)

// answer responds to a request that is ready in state s: s is fresh for it, or it is final.
func (c *channel) answer(s *state, q *request, later web.Replier) web.Response {
	undelayed := s.inSlotsOf(q)
	s = s.of(q)
	holdsLicences := q.holdsLicences(s.Channel)
	if holdsLicences {
		q.wrapping = c.wrappingKey(s)
	}
	switch final := c.isFinal(s, q); {
	case s.Halted:
		return halted
	case c.isTakenDown(s, q):
		return takenDown
	case holdsLicences && q.wrapping == nil:
		return noWrappingKey
	case q.kind == initSegment && !final && c.neverFed(s, q):
		return noInit
	case q.kind == initSegment && s.Channel.Encrypts(int(q.track)) && !q.isAsRecorded():
		return c.encryptedInit(s, q, later)
	case q.kind == initSegment:
		return c.initSegment(s, q, later)
	case final && q.kind == segment:
		return c.mediaSegment(undelayed, q, later)
	case final:
		return c.shifted(s, q, later)
	case s.Expired && !s.listed() && q.kind != segment && (q.shift == nil || q.shift.from < s.Channel.End):
		return expired // it would list the last window
	case s.EndMissing:
		return endMissing
	case !s.listed() && c.onAir(s):
		return paused
	case !s.listed() && q.shift != nil && c.startsLate(s):
		return lateStart
	case !s.listed():
		return offAir
	case q.kind == segment, q.shift != nil && q.shift.from > s.Edge:
		return notYet
	case q.blocking && s.awaited(q) > s.Edge && !s.ended():
		return tooFar
	case q.shift != nil:
		return c.shifted(s, q, later)
	case q.hasOwnWindow():
		return c.ownWindow(s, q, later)
	case s.closed(c.origin.options.Now):
		return c.lastWindow(s, *q, later)
	}
	return c.live(s, q)
}

// startsLate reports whether a channel's first slot has ended by this host's clock, and not by its source's.
func (c *channel) startsLate(s *state) bool {
	ch, now := s.Channel, c.origin.options.Now().Wall
	return ch.SlotAt(ch.TimeAt(now)) <= ch.First && ch.First < ch.SlotAt(now)
}

// lastWindow answers with a live manifest of a channel whose viewers have had time to reach its end. Its slots grow old,
// and expire as any others.
func (c *channel) lastWindow(s *state, q request, later web.Replier) web.Response {
	return c.unlessExpired(s, first(s.Rows), end(s.Rows), later, func() web.Response { return c.live(s, &q) })
}

// neverFed reports whether no region had listed any media of a track when q arrived.
func (c *channel) neverFed(s *state, q *request) bool {
	switch {
	case q.cover() > s.FreshUntil:
		return false
	case s.listed():
		return s.Unfed.Has(int(q.track))
	}
	return s.Channel.SlotAt(c.origin.options.Now().Wall) <= s.Channel.First
}

// life returns the Cache-Control for a manifest of an unfinished range.
//
// No cache may keep one past the moment when another region could publish a newer. That is at most a
// lease away, and a cache that counts whole seconds can overrun max-age=1 by another, so the rule is
// no-cache; a cache that wants better sends Lockstep-Period. A blocking reload gets max-age=1 if the
// lease has room for it. An overrun then matters only to a viewer who asks for a slot that it has passed.
// No lease has room on a channel whose parts last a second or less, so its reloads are never kept.
func (c *channel) life(s *state, q *request) string {
	switch {
	case s.ended(), q.kind == master && q.shift != nil:
		return briefly
	case q.kind == master:
		return oneSecond // it lists no slot, and its start offset allows for being one behind
	case q.blocking && q.sharedFor == 0 && s.FreshUntil-c.origin.options.Now().Mono > time.Second+cacheTransit:
		return oneSecond
	}
	return revalidate
}
