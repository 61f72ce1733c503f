package origin

import "math"

// Sweep times out held requests, and repeats the question for those that need it.
//
// Nearly all are answered long before they are due, so it looks at the channels only once the earliest time has come
// that any has set since the last look. One that is not followed is passed over, and sets its time again when it is.
func (o *Origin) Sweep() {
	now := int64(o.options.Now().Mono)
	if o.Stats.Held.Load() == 0 || now < o.firstDue.Load() {
		return
	}
	o.firstDue.Store(math.MaxInt64) // first, so that a time which is set meanwhile is either seen or noted
	for c := range o.eachFollowed {
		due := c.due.Load()
		if due != 0 && now >= due {
			c.review()
		} else {
			o.sweepBy(due)
		}
	}
}

// setDue says when to review the channel's waiters if no View comes. It needs the channel's lock.
func (c *channel) setDue(due int64) {
	c.due.Store(due)
	c.origin.sweepBy(due)
}

// sweepBy has the first Sweep from a time on look at the channels. Zero is no time.
func (o *Origin) sweepBy(due int64) {
	for first := o.firstDue.Load(); due != 0 && due < first; first = o.firstDue.Load() {
		o.firstDue.CompareAndSwap(first, due)
	}
}
