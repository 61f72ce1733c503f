package draft

import (
	"slices"
	"time"

	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/protocol/cue"
)

const (
	// MaxCues is the most breaks of one channel that may be due or running. Each is up to two of a store's signals.
	MaxCues = cue.MaxSignals / 4
	// MaxCueNotice is how far ahead a break may be fired.
	MaxCueNotice = 30 * time.Minute
)

// FireCue signals an ad break that starts with the picture nearest to a time.
func (d *Draft) FireCue(name string, start time.Time, duration time.Duration) (state.Cue, error) {
	record, ch, err := d.parsed(name)
	if err != nil {
		return state.Cue{}, err
	}
	now := ch.TimeAt(d.now)
	switch slot := ch.SlotAt(start); {
	case start.Before(now) || start.After(now.Add(MaxCueNotice)):
		return state.Cue{}, refuse(Mistake, "a break must start in 0s to %s; the channel's time is %s", MaxCueNotice, timeText(now.Round(time.Millisecond)))
	case duration <= 0 || duration > cue.Longest:
		return state.Cue{}, refuse(Mistake, "a break's duration must be above 0s, and at most %s", cue.Longest)
	case slot < ch.First || slot >= ch.End:
		return state.Cue{}, refuse(Mistake, "channel %s is not on air at %s", name, timeText(start))
	}
	start = nearestPicture(ch, start)
	// Events count up from the time, as the source's do, with the top bit set to keep clear of those.
	fired := state.Cue{Event: 1<<31 | uint32(d.now.Unix()), Fired: now.UTC(), Start: start, End: start.Add(duration)}
	fired.Fired = slices.MinFunc([]time.Time{fired.Fired, start.Add(-2 * time.Nanosecond)}, time.Time.Compare) // leaves room for a cancel; see recalledAt
	var cues []state.Cue
	pending := 0
	for _, c := range record.Cues {
		if c.Start.Equal(fired.Start) && c.End.Equal(fired.End) && c.Return.IsZero() {
			return c, nil
		}
		fired.Event = max(fired.Event, c.Event+1)
		if c.End.After(now) && (c.Return.IsZero() || c.Return.After(now)) {
			pending++
		}
		if c.End.After(now.Add(-cue.Reach)) {
			cues = append(cues, c)
		}
	}
	if pending >= MaxCues || len(cues) >= 4*MaxCues {
		return state.Cue{}, refuse(Mistake, "a channel can have %d breaks due or running, and %d within %s", MaxCues, 4*MaxCues, cue.Reach)
	}
	d.edit(name).next.Cues = append(cues, fired)
	d.note("cue", document.Channel, name, canonical(fired))
	return fired, nil
}

// RecallCue ends a break early, at a time, or calls it off if it has not started by then.
func (d *Draft) RecallCue(name string, event uint32, at time.Time) (state.Cue, error) {
	record, ch, err := d.parsed(name)
	if err != nil {
		return state.Cue{}, err
	}
	cues := slices.Clone(record.Cues)
	i := slices.IndexFunc(cues, func(c state.Cue) bool { return c.Event == event })
	switch {
	case i < 0:
		return state.Cue{}, refuse(NotFound, "channel %s has no break with event %d", name, event)
	case at.Before(ch.TimeAt(d.now)):
		return state.Cue{}, refuse(Mistake, "a break cannot end in the past")
	case endsAsAsked(ch, cues[i], at, ch.TimeAt(d.now)):
		return cues[i], nil
	case !cues[i].Return.IsZero():
		return state.Cue{}, refuse(Conflict, "the break's end has been signalled for %s, and cannot be moved", timeText(cues[i].Return))
	case at.After(cues[i].End):
		return state.Cue{}, refuse(Conflict, "the break ends at %s, and cannot be made longer; fire another", timeText(cues[i].End))
	}
	cues[i].Return = nearestPicture(ch, at)
	cues[i].Recalled = recalledAt(cues[i], ch.TimeAt(d.now).UTC())
	d.edit(name).next.Cues = cues
	d.note("recall", document.Channel, name, canonical(cues[i]))
	return cues[i], nil
}

// recalledAt dates a break's recall. Stores take signals in the order of those times, and a cancel only if it comes before
// the start, while a channel's time may stand still or go back.
func recalledAt(c state.Cue, now time.Time) time.Time {
	if !c.Return.After(c.Start) && !now.Before(c.Start) {
		now = c.Start.Add(-time.Nanosecond)
	}
	return slices.MaxFunc([]time.Time{now, c.Fired.Add(time.Nanosecond)}, time.Time.Compare)
}

// endsAsAsked reports whether a break is already as ending it at a time would leave it.
func endsAsAsked(ch *config.Channel, c state.Cue, at, now time.Time) bool {
	if c.Return.IsZero() {
		return !at.After(now) && now.After(c.End)
	}
	isOver, isCalledOff := !now.Before(c.Return), !c.Return.After(c.Start)
	return c.Return.Equal(nearestPicture(ch, at)) || isOver && !at.After(now) || isCalledOff && !at.After(c.Start)
}

func nearestPicture(ch *config.Channel, t time.Time) time.Time {
	grid := ch.Tracks[max(0, slices.IndexFunc(ch.Tracks, func(t config.Track) bool { return t.Kind == config.Video }))].Grid
	return ch.Epoch.Add(grid.FrameTime(grid.NearestFrame(t.Sub(ch.Epoch)))).UTC()
}

// canonical returns a struct as a Document, whose keys are in order.
func canonical(value any) document.Document { return document.Of(document.Of(value).Value()) }
