package judge

import (
	"fmt"
	"strings"
)

const idleShown = 10

// noteIdle names a channel that gave nothing to judge, so that a report says why. It excuses nothing: a
// channel with any bad slot is left to its violations.
func (tr *trial) noteIdle(ch *Channel, before Seen, badBefore int) {
	r := tr.report
	slots, gaps := r.Seen.Slots-before.Slots, r.Seen.Gaps-before.Gaps
	switch {
	case r.BadSlots > badBefore:
	case slots == 0:
		r.Unlisted = append(r.Unlisted, ch.Name)
	case slots == gaps:
		r.Unfed = append(r.Unfed, ch.Name)
	}
}

// someOf lists a few channels.
func someOf(names []string) string {
	if len(names) <= idleShown {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:idleShown], ", "), len(names)-idleShown)
}

// SawNothing reports whether the only thing wrong is that no slot was listed.
func (r *Report) SawNothing() bool { return len(r.Examples) == 1 && r.Examples[0].Kind == Unobserved }
