package segments

import "context"

// strainedReads is how many rewinds, and how many of the archive's reads, go on at once while the
// packager is short of processors. Live reads have the rest.
const strainedReads = 2

// strainedTurns is one class's small share.
type strainedTurns chan struct{}

func (t strainedTurns) release() { <-t }

// try takes a turn if there is one. A rewind that finds none is refused, which costs less than waiting.
func (t strainedTurns) try() bool {
	select {
	case t <- struct{}{}:
		return true
	default:
		return false
	}
}

// await takes a turn, unless ctx ends first. The archive cannot go elsewhere, so it waits.
func (t strainedTurns) await(ctx context.Context) bool {
	select {
	case t <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
