package origin

import (
	"errors"
	"net/http"

	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
)

// ErrTakenDown says that an archive has erased a segment.
var ErrTakenDown = errors.New("an operator has taken that down")

var takenDown = web.Text(http.StatusGone, ErrTakenDown.Error())

func (c *channel) takedowns() config.Takedowns {
	if c.origin.options.Takedowns == nil {
		return nil
	}
	return c.origin.options.Takedowns().Of(c.name)
}

// isTakenDown reports whether q asks for a slot that has been taken down, or for a manifest that would list one.
// It is asked before any cache, so it outranks them all. s is the state that answers q.
func (c *channel) isTakenDown(s *state, q *request) bool {
	takedowns := c.takedowns()
	switch {
	case len(takedowns) == 0 || q.kind == initSegment:
		return false
	case q.kind == segment:
		return takedowns.Touch(s.Channel, q.firstSlot(s.Channel), q.slot+1)
	case q.shift != nil:
		return takedowns.Touch(s.Channel, q.shift.from, q.shift.to)
	case q.hasOwnWindow():
		return false // it leaves them out, and the rest plays on
	}
	// The last window of a channel that has ended stays in its live manifests.
	return s.ended() && takedowns.Touch(s.Channel, first(s.Rows), end(s.Rows))
}
