package judge

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const idleShown = 10

// noteIdle names a channel that gave nothing to judge, so that a report says why. It excuses nothing: a
// channel with any bad slot is left to its violations.
func (tr *trial) noteIdle(ch *Channel, before Seen, badBefore int) {
	r := tr.report
	slots, gaps := r.Seen.Slots-before.Slots, r.Seen.Gaps+r.Seen.OpeningGaps-before.Gaps-before.OpeningGaps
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

// judgeBlackout fails a watch in which no packager answered for a while, unless whoever ran it knew why.
// Each of them is excused alone, so nothing else would say that every viewer was off air.
func (tr *trial) judgeBlackout(known Faults) {
	r := tr.record
	if r.Faults.Complete {
		return
	}
	silent := func(origin string, at Time) bool {
		return slices.ContainsFunc(r.Faults.Outages, func(o Outage) bool {
			return o.Part == Packager && o.Place == origin && spans{spanOf(o.Window)}.touches(at, at)
		})
	}
	for _, o := range r.Faults.Outages {
		outage := spanOf(o.Window)
		declared := slices.ContainsFunc(known.Outages, func(k Outage) bool {
			return k.Part == Packager && spans{spanOf(k.Window)}.touches(outage.from, outage.to)
		})
		if !declared && !slices.ContainsFunc(r.Cluster.Origins, func(origin Origin) bool { return !silent(origin.Name, outage.from) }) {
			at := time.Duration(outage.from - r.Start).Round(time.Millisecond).Seconds()
			tr.report.add(Violation{Kind: Unobserved, At: at, Detail: "no packager answered"})
			return
		}
	}
}

// SawNothing reports whether the only thing wrong is that there was nothing to judge, for some or all of the watch.
func (r *Report) SawNothing() bool {
	return len(r.Examples) > 0 && r.ByKind[Unobserved] == len(r.Examples)
}

// Early reports whether a sound cluster listed nothing: every node answered, and so no slot can have been due.
func (r *Report) Early() bool {
	return r.SawNothing() && r.Seen.Slots == 0 && r.Seen.Refused == 0 && len(r.Faults.Outages) == 0 && len(r.Unlisted) > 0
}
