package origin

import (
	"errors"
	"net/http"
	"time"

	"lockstep/internal/base/flight"
	"lockstep/internal/packager/web"
)

// shedDelay is how long a refusal for overload is held back. A viewer that ignores Retry-After would
// otherwise ask again at once, and the refusals themselves would use up the server.
const shedDelay = 500 * time.Millisecond

var (
	errNotCarried  = errors.New("no listed slot has the track")
	errFilteredOut = errors.New("the filter leaves nothing of the listed slots")
)

var (
	overloaded = web.Text(http.StatusServiceUnavailable, "too many requests are waiting; try again")
	expired    = web.Text(http.StatusGone, "the archive no longer keeps that")
	unreadable = web.Text(http.StatusServiceUnavailable, "neither the stores nor an archive could deliver that; try again")
)

// shed refuses a request for lack of room. It always returns web.Later.
func (o *Origin) shed(later web.Replier) web.Response {
	o.Stats.Shed.Add(1)
	refuse := func() {
		o.Stats.Held.Add(-1)
		later.Reply(overloaded)
	}
	if o.Stats.Held.Add(1) > maxHeld/2 { // the other half is for requests that will be answered
		refuse()
	} else {
		time.AfterFunc(shedDelay, refuse)
	}
	return web.Later
}

// While the server is behind, rewinds of segments are let in so far apart, and none waits longer than busyWait.
const busySpacing, busyWait = 10 * time.Millisecond, 5 * time.Second

// inTurn answers such a rewind. It always returns web.Later.
func (c *channel) inTurn(s *state, q request, later web.Replier) web.Response {
	turns := c.origin.busyTurns
	if turns.Tokens() < -float64(busyWait/busySpacing) {
		return c.origin.shed(later)
	}
	q.busy = false
	time.AfterFunc(turns.Reserve().Delay(), func() {
		reply(later, contained(func() web.Response { return c.mediaSegment(s, &q, later) }))
	})
	return web.Later
}

// fail explains why something decided could not be read. It names no store or site.
func (o *Origin) fail(later web.Replier, err error) {
	switch {
	case errors.Is(err, flight.ErrShed):
		o.shed(later)
	case errors.Is(err, errNotCarried):
		later.Reply(notCarried)
	case errors.Is(err, errFilteredOut):
		later.Reply(filteredOut)
	case errors.Is(err, ErrTakenDown):
		later.Reply(takenDown)
	case errors.Is(err, ErrExpired):
		later.Reply(expired)
	case errors.Is(err, ErrPending):
		later.Reply(web.Text(http.StatusServiceUnavailable, ErrPending.Error()))
	case errors.Is(err, errUnwrapped):
		later.Reply(noWrappingKey)
	case errors.Is(err, errNoKey):
		later.Reply(web.Text(http.StatusServiceUnavailable, errNoKey.Error()))
	default:
		later.Reply(unreadable)
	}
}
