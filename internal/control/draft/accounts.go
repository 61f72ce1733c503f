package draft

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/presentation"
)

// This file compares a channel's blackouts and breaks with its stores' accounts of what it has aired.

// Compared has the breaks that need no more comparing. It only saves work, so a new leader starts with none.
type Compared map[ComparedBreak]bool

// ComparedBreak is a break as it was asked for.
type ComparedBreak struct {
	channel     string
	event       uint32
	start, back int64
}

func comparedBreak(channel string, c state.Cue) ComparedBreak {
	return ComparedBreak{channel, c.Event, c.Start.UnixNano(), c.Return.UnixNano()}
}

// isComparable reports whether a break is due, and so recent that stores may have its slots.
func isComparable(record *state.Channel, c state.Cue, now time.Time) bool {
	now = now.Add(record.Ahead)
	return !c.Start.After(now) && c.End.After(now.Add(-cue.Reach))
}

// Unaccounted returns the active channels whose stores should be asked for accounts, each with the first slot that is in question.
// It also drops from compared what is of no more use.
func (d *Draft) Unaccounted(compared Compared) map[string]timeline.Slot {
	firstSlots, recent := map[string]timeline.Slot{}, Compared{}
	active, _ := d.state.Tagged(state.ActiveTag)
	for _, record := range active {
		var starts []time.Time
		for _, c := range record.Cues {
			key := comparedBreak(record.Name, c)
			if recent[key] = isComparable(record, c, d.now); recent[key] && !compared[key] {
				starts = append(starts, c.Start)
			}
		}
		if len(starts) == 0 && !HasUnconfirmedCut(record.Aired) || !d.recordsAired() {
			continue
		}
		_, ch, err := d.parsed(record.Name)
		if err != nil {
			continue // a later release has written it
		}
		first := config.Forever
		for _, start := range starts {
			first = min(first, ch.SlotAt(start))
		}
		for _, c := range ch.Aired.Cuts {
			if !c.IsConfirmed() {
				first = min(first, max(c.At, c.MadeAt))
			}
		}
		firstSlots[record.Name] = first
	}
	for key := range compared {
		if !recent[key] {
			delete(compared, key)
		}
	}
	return firstSlots
}

// NoteAccounts records where a channel has not aired as asked. It returns the breaks that need no more comparing once that is committed.
func (d *Draft) NoteAccounts(name string, accounts presentation.Accounts) (done []ComparedBreak) {
	record, ch, err := d.parsed(name)
	if err != nil || record.Stage != state.Active {
		return nil
	}
	d.confirmCuts(ch, accounts)
	cues := slices.Clone(record.Cues)
	for i, c := range record.Cues {
		if !isComparable(record, c, d.now) {
			continue
		}
		aired, final := airedBreak(ch, c, accounts)
		if final {
			done = append(done, comparedBreak(name, c))
		}
		if aired != (config.AiredBreak{}) && c.Aired.Until.IsZero() && canonical(aired) != canonical(c.Aired) {
			cues[i].Aired = aired
			e := d.edit(name)
			e.next.Cues, e.reports = cues, true
			d.note("break-differed", document.Channel, name, canonical(cues[i]))
		}
	}
	return done
}

// airedBreak returns what the manifests have of a break, or nothing while that is what was asked.
func airedBreak(ch *config.Channel, c state.Cue, accounts presentation.Accounts) (aired config.AiredBreak, final bool) {
	until := c.End
	if !c.Return.IsZero() {
		until = c.Return
	}
	isCalledOff, slack := !until.After(c.Start), timelySegments*ch.SegmentDuration()
	decidedTo := func(t time.Time) bool { return accounts.Cover(ch.SlotAt(c.Start), min(ch.SlotAt(t)+1, ch.End)) }
	b, listed := accounts.Break(c.Event)
	if !listed {
		final = decidedTo(c.End)
		return config.AiredBreak{Never: final && !isCalledOff}, final
	}
	aired.From = ch.Epoch.Add(b.Opens).UTC()
	if b.Closes != 0 {
		aired.Until = ch.Epoch.Add(b.Closes).UTC()
	}
	latest := until.Add(slack)
	runsOn := b.Closes == 0 && ch.SlotAt(latest) < ch.End && decidedTo(latest)
	final = b.Closes != 0 || ch.End <= ch.SlotAt(c.End) && decidedTo(c.End)
	if isLate := aired.From.After(c.Start.Add(slack)) || aired.Until.After(latest); isCalledOff || isLate || runsOn {
		return aired, final
	}
	return config.AiredBreak{}, final
}

// Departures words how a channel has lately differed from what was asked, apart from blackouts that have let programme through.
func Departures(ch *config.Channel, now time.Time) (all []string) {
	since, text := ch.TimeAt(now).Add(-lateAlarmLasts), func(t time.Time) string { return t.UTC().Format(time.RFC3339) }
	for _, c := range ch.Aired.Cuts {
		switch b := describeRemoved(ch, c, now); {
		case !b.EndedLate || b.Until.Before(since):
		case b.CalledOff:
			all = append(all, fmt.Sprintf("the blackout from %s was called off too late, and aired until %s", text(b.From), text(b.Until)))
		default:
			all = append(all, fmt.Sprintf("the blackout that was to end at %s ended only at %s", text(b.AskedUntil), text(b.Until)))
		}
	}
	for _, c := range ch.Cues {
		switch {
		case c.Aired == (config.AiredBreak{}) || c.End.Before(since):
		case c.Aired.Never:
			all = append(all, fmt.Sprintf("the ad break of %s never aired", text(c.Start)))
		case !c.Return.IsZero() && !c.Return.After(c.Start):
			all = append(all, fmt.Sprintf("the ad break of %s was called off too late, and aired", text(c.Start)))
		default:
			all = append(all, fmt.Sprintf("the ad break of %s began or ended late", text(c.Start)))
		}
	}
	return all
}
