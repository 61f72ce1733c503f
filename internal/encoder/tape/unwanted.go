package tape

import (
	"maps"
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
	isOld := span.Range(l.Began.UnixMilli(), max(l.Began.UnixMilli(), l.Ended.UnixMilli())+1).Within(u.ExpiredTimes)
	hasExpired := span.Range(l.From, l.To).Within(u.Expired)
	switch {
	case l.Fingerprint != u.Fingerprint:
		return isOld
	case u.IsActive && !l.Left: // it may yet air, in a channel that is far behind the clock
		return isOld && hasExpired
	}
	return hasExpired || u.TakenDown.Overlaps(l.From, l.To)
}
