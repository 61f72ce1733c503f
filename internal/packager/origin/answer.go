package origin

import (
	"fmt"
	"net/http"
	"time"

	"lockstep/internal/manifest"
	"lockstep/internal/packager/web"
)

const (
	forever       = "public, max-age=31536000, immutable"
	recordingLife = "public, max-age=3600" // its slots are final, but the list of backup regions is not
	revalidate    = "no-cache"
	masterSeconds = 10

	// cacheSlack is how much longer than max-age a cache may keep an answer. nginx counts whole
	// seconds of its clock, which adds up to one, and the answer takes time to reach it.
	cacheSlack = time.Second + 250*time.Millisecond
)

// leased holds the Cache-Control values for whole seconds of lease.
var leased = func() (values [31]string) {
	values[0] = revalidate
	for seconds := 1; seconds < len(values); seconds++ {
		values[seconds] = fmt.Sprintf("public, max-age=%d, must-revalidate", seconds)
	}
	return values
}()

var (
	halted = web.Text(http.StatusServiceUnavailable, "the channel is halted: two different outcomes were seen for one slot")
	offAir = web.Text(http.StatusNotFound, "the channel is not on air")
	notYet = web.Text(http.StatusNotFound, "no region has published that yet")
	tooFar = web.Text(http.StatusBadRequest, "_HLS_msn is more than two segments past the live edge")
)

// answer responds to a request that is ready in state s: s is fresh for it, or it is final.
func (c *channel) answer(s *state, q *request, later web.Replier) web.Response {
	switch final := c.isFinal(s, q); {
	case s.Halted:
		return halted
	case q.kind == initSegment:
		return c.initSegment(s, q, later)
	case final && q.kind == segment:
		return c.mediaSegment(s, q, later)
	case final:
		return c.shifted(s, q, later)
	case !s.listed():
		if now := s.Channel.SlotAt(c.origin.options.Now().Wall); now <= s.Channel.First || now >= s.Channel.End {
			return offAir
		}
		return paused
	case q.kind == segment:
		response := notYet
		response.CacheControl = c.lease(s, q)
		return response
	case q.form() == manifest.Recording, q.shift != nil && q.shift.from > s.Edge+reloadReach:
		return notYet
	case q.blocking && q.slot > s.Edge && !s.ended():
		return tooFar
	case q.shift != nil:
		return c.shifted(s, q, later)
	}
	return c.live(s, q)
}

// lease returns the Cache-Control for an answer that depends on the edge. No cache that obeys it
// keeps the answer past the moment when another region could publish a newer one.
//
// The exception is the playlist that ends with the very slot that a blocking reload asked for. Its
// URL is one that no viewer asks for once it has seen that slot, so caches may keep it, as HLS expects.
func (c *channel) lease(s *state, q *request) string {
	if q.kind == master {
		return leased[masterSeconds] // it lists no slot
	}
	if q.blocking && q.slot == s.Edge {
		return leased[min(max(int(c.segment/time.Second), 1), len(leased)-1)]
	}
	if q.sharedFor > 0 || c.segment <= time.Second+cacheSlack {
		// A sharing cache passes the answer on late; and a lease lasts a segment at most.
		return revalidate
	}
	seconds := int((s.FreshUntil - c.origin.options.Now().Mono - cacheSlack) / time.Second)
	return leased[min(max(seconds, 0), len(leased)-1)]
}
