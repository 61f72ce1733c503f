package draft

import (
	"slices"
	"time"

	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/protocol/presentation"
)

// Stores that hear late of a sooner end go on with a blackout as it was. So each such change leaves a cut in the channel's record.
// It goes once the voters have confirmed it, and stays as the record of what aired if they have overrun it.

// maxOverruns is how many overrun cuts a channel keeps. The history has them all.
const maxOverruns = 16

// recordsAired reports whether every member keeps config.Aired and config.AiredBreak.
func (d *Draft) recordsAired() bool {
	return d.topology != nil && d.topology.Gate().Writes(outcome.Recorded)
}

// lastEnd returns where the last of the blackouts ends that start as b does, or b's start if there is none.
func lastEnd(all []config.Blackout, b config.Blackout) timeline.Slot {
	end := b.From
	for _, other := range all {
		if other.SameStart(b) {
			end = max(end, other.To)
		}
	}
	return end
}

// keepCuts brings an edited channel's cuts up to date with its blackouts.
func (d *Draft) keepCuts(e *edit) {
	if e.was == nil || e.was.Fingerprint() != e.is.Fingerprint() {
		e.next.Aired = config.Aired{}
		return
	}
	cuts, next := slices.Clone(e.next.Aired.Cuts), e.is.SlotFrom(e.is.TimeAt(d.now))
	for _, b := range e.was.Blackouts {
		at := lastEnd(e.is.Blackouts, b)
		if at == b.From { // taking one out of the list says nothing of its past
			at = max(at, next)
		}
		if at >= min(b.To, e.is.End) || !d.recordsAired() {
			continue
		}
		i := slices.IndexFunc(cuts, func(c config.BlackoutCut) bool { return c.SameStart(b) && !c.IsConfirmed() })
		if i < 0 {
			cuts = append(cuts, config.BlackoutCut{Blackout: b, At: at, MadeAt: next})
		} else {
			cuts[i].To, cuts[i].At = max(cuts[i].To, b.To), min(cuts[i].At, at)
		}
	}
	var kept []config.BlackoutCut
	overruns := 0
	for _, c := range slices.Backward(cuts) {
		planned := lastEnd(e.is.Blackouts, c.Blackout)
		c.At = max(c.At, planned) // a later change may have put the blackout back
		switch {
		case c.IsConfirmed() && (overruns == maxOverruns || c.AiredTo <= planned):
		case c.IsConfirmed():
			kept, overruns = append(kept, c), overruns+1
		case c.At < c.To && len(kept) < config.MaxBlackouts && e.next.Stage == state.Active:
			kept = append(kept, c)
		}
	}
	slices.Reverse(kept)
	e.next.Aired.Cuts = kept
}

// confirmCuts records what the stores' accounts settle of a channel's cuts.
func (d *Draft) confirmCuts(ch *config.Channel, accounts presentation.Accounts) {
	heardFrom, heard := accounts.HeardFrom(ch.BlackoutsEdition)
	if !heard {
		return
	}
	var kept, overrun []config.BlackoutCut
	confirmed := false
	for _, c := range ch.Aired.Cuts {
		if c.IsConfirmed() || !accounts.CoverBlackouts(max(c.At, c.MadeAt, ch.First), min(heardFrom, c.To, ch.End)) {
			kept = append(kept, c)
			continue
		}
		confirmed = true
		end := accounts.EndOf(c.Blackout)
		if c.MadeAt > max(c.At, ch.First) {
			end = max(end, min(c.MadeAt, c.To, ch.End))
		}
		if end > lastEnd(ch.Blackouts, c.Blackout) && ch.SegmentFrom(end) > ch.SegmentFrom(c.At) {
			c.AiredTo = ch.Slots(ch.SegmentFrom(end))
			kept, overrun = append(kept, c), append(overrun, c)
		}
	}
	if !confirmed {
		return
	}
	e := d.edit(ch.Name)
	e.next.Aired.Cuts, e.reports, d.measures = kept, true, true
	for _, c := range overrun {
		d.note("blackout-overran", document.Channel, ch.Name, canonical(describeRemoved(ch, c, d.now)))
	}
}

// cutOf returns the last cut of a blackout.
func cutOf(ch *config.Channel, b config.Blackout) (_ config.BlackoutCut, exists bool) {
	for _, c := range slices.Backward(ch.Aired.Cuts) {
		if c.SameStart(b) {
			return c, true
		}
	}
	return config.BlackoutCut{}, false
}

// withCut corrects what the plan alone says of a blackout.
func (b Blackout) withCut(ch *config.Channel, c config.BlackoutCut, now time.Time) Blackout {
	asked := ch.Slots(ch.SegmentFrom(c.At))
	switch {
	case c.IsConfirmed():
		b.State, b.AskedUntil, b.Until = BlackoutEnded, ch.Start(asked).UTC(), ch.Start(c.AiredTo).UTC()
		b.CalledOff = c.At <= max(c.From, ch.First)
		b.EndedLate = b.CalledOff || c.AiredTo-asked > ch.Slots(timelySegments)
	case ch.Present(now) >= max(c.At, ch.First):
		b.State = BlackoutEnding
	}
	return b
}

// describeRemoved describes a blackout by its cut alone.
func describeRemoved(ch *config.Channel, c config.BlackoutCut, now time.Time) Blackout {
	b := Blackout{From: ch.Start(c.From).UTC(), Until: ch.Start(c.At).UTC(), Outputs: c.Outputs, State: BlackoutCancelled}
	return b.withCut(ch, c, now)
}

// ListBlackouts describes those of a channel's key `blackouts`, in order, and then any that were taken out of it and have aired on, or may have.
func ListBlackouts(ch *config.Channel, now time.Time) []Blackout {
	all := []Blackout{}
	for _, b := range ch.Blackouts {
		all = append(all, DescribeBlackout(ch, b, now))
	}
	for _, c := range ch.Aired.Cuts {
		if removed := describeRemoved(ch, c, now); !slices.ContainsFunc(ch.Blackouts, c.SameStart) && removed.State != BlackoutCancelled {
			all = append(all, removed)
		}
	}
	return all
}

// HasUnconfirmedCut reports whether the voters have yet to confirm that one of a channel's blackouts ends sooner.
func HasUnconfirmedCut(aired config.Aired) bool {
	return slices.ContainsFunc(aired.Cuts, func(c config.BlackoutCut) bool { return !c.IsConfirmed() })
}
