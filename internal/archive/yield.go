package archive

import (
	"sync/atomic"
	"time"
)

// Every region reads each published byte from the stores, which is as much work for them as to decide it. So of the channels
// whose stores are overloaded, a packager records only one at a time. Afterwards that number grows by steps:
// if all caught up at once, they would overload the stores again.
//
// The others wait before their turns begin, where that counts as neither a failure nor a stall.
const (
	doublesEvery = 3 * time.Second
	doublings    = 8 // and then there is no limit
)

// yielding is one channel's part in that.
type yielding struct {
	turns *atomic.Int32 // under way, of all the packager's channels that are yielding
	until time.Duration // monotonic
}

// try reports whether the channel may take a turn at recording now. That ends with release.
func (y *yielding) try(overloaded bool, now time.Duration) (release func(), ok bool) {
	if overloaded {
		y.until = now + doublings*doublesEvery
	}
	if now >= y.until {
		return func() {}, true
	}
	calmFor := doublings*doublesEvery - (y.until - now)
	if y.turns.Add(1) > 1<<(calmFor/doublesEvery) {
		y.turns.Add(-1)
		return nil, false
	}
	return func() { y.turns.Add(-1) }, true
}
