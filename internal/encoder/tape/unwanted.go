package tape

import (
	"maps"
	"math"
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/protocol/wire"
)

// Channels returns the names of those that have pieces, in order.
func (t *Tape) Channels() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	names := map[string]bool{}
	for _, p := range t.pieces {
		names[p.label.Channel] = true
	}
	return slices.Sorted(maps.Keys(names))
}

// Erase drops the pieces that have expired, or that hold what is taken down in another channel. It takes the word on each by name.
func (t *Tape) Erase(unwanted map[string]wire.Unwanted) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.pieces {
		if u, isKnown := unwanted[p.label.Channel]; isKnown && p.label.isUnwanted(u) {
			p.drop()
		}
	}
}

// isUnwanted goes by slots where it can, since the encoder's clock may have been wrong.
func (l *Label) isUnwanted(u wire.Unwanted) bool {
	came := span.Range(l.Began.UnixMilli(), max(l.Began.UnixMilli(), l.Ended.UnixMilli())+1)
	isOld := came.Within(u.ExpiredTimes)
	hasExpired := span.Range(l.From, l.To).Within(u.Expired) && !isHeld(came, u.ExpiredTimes)
	switch {
	case l.Fingerprint != u.Fingerprint:
		return isOld
	case u.IsActive && !l.Left: // it may yet air, in a channel that is far behind the clock
		return isOld && hasExpired
	}
	return hasExpired || u.TakenDown.Overlaps(l.From, l.To)
}

// isHeld reports whether some of a time has not expired though a later one has, which only a hold brings about.
// A piece that came then is kept whatever its slots, since its channel may have been ahead of the clock.
func isHeld(times, expired span.Set[int64]) bool {
	kept := times.Minus(expired)
	return len(kept) > 0 && expired.Overlaps(kept[0], math.MaxInt64)
}
