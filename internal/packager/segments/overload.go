package segments

import "context"

// overloadedReads is how many rewinds, and how many of the archive's reads, go on at once while the
// packager is short of processors. Live reads have the rest.
const overloadedReads = 2

// overloadedTurns is one class's small share.
type overloadedTurns chan struct{}

func (t overloadedTurns) release() { <-t }

// try takes a turn if there is one. A rewind that finds none is refused, which costs less than waiting.
func (t overloadedTurns) try() bool {
	select {
	case t <- struct{}{}:
		return true
	default:
		return false
	}
}

// await takes a turn, unless ctx ends first. The archive cannot go elsewhere, so it waits.
func (t overloadedTurns) await(ctx context.Context) bool {
	select {
	case t <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
