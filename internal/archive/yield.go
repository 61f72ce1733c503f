package archive

import (
	"sync"

	"lockstep/internal/plan/config"
)

// yield keeps recording out of live's way. Every region reads each published byte from the stores, which is as much work
// for them as to decide it. So of the channels whose stores are overloaded, a packager records only one at a time.
//
// The others wait before their turns begin, where that counts as neither a failure nor a stall.
type yield struct{ turn sync.Mutex }

// try reports whether a channel may take a turn at recording now. That ends with release. mustYield may be nil.
func (y *yield) try(ch *config.Channel, mustYield func(*config.Channel) bool) (release func(), ok bool) {
	if mustYield == nil || !mustYield(ch) {
		return func() {}, true
	}
	return y.turn.Unlock, y.turn.TryLock()
}
