package draft

import (
	"slices"

	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
)

// Stores that miss a later `until` end a blackout as first planned. So the voters' word that one has begun holds only up to
// the end that they knew. They give it again for a later end, and a request that prolongs a blackout is not done before that.

// askBlackouts notes that the request names a channel's blackouts. A repeated request changes nothing, and is still owed a true answer.
func (d *Draft) askBlackouts(name string) { d.askedBlackouts = append(d.askedBlackouts, name) }

// Prolonged returns, for a finished draft, the channels whose voters must confirm a later `until` before the request is done.
func (d *Draft) Prolonged() (names []string) {
	for _, e := range d.edits {
		if e.is == nil || e.was == nil {
			continue
		}
		isNew := func(b config.Blackout) bool { return !slices.ContainsFunc(e.was.Blackouts, b.Equal) }
		if slices.ContainsFunc(d.unconfirmed(e.is), isNew) {
			names = append(names, e.next.Name)
		}
	}
	var asked []string
	if len(d.change.Events) == 0 {
		asked = slices.Clone(d.askedBlackouts)
	}
	if d.file != nil {
		for name, keys := range d.file.Channels {
			record := d.state.Channel(name)
			if record != nil && len(record.BlackoutStarts) > 0 && keys.Keys()["blackouts"] != nil {
				asked = append(asked, name)
			}
		}
	}
	return append(names, slices.DeleteFunc(asked, func(name string) bool { return slices.Contains(names, name) || !d.AwaitsProlongation(name) })...)
}

// AwaitsProlongation reports whether a channel has a blackout whose later end the voters have yet to confirm.
func (d *Draft) AwaitsProlongation(name string) bool {
	record, ch, err := d.parsed(name)
	return err == nil && record.Stage == state.Active && len(d.unconfirmed(ch)) > 0
}

// unconfirmed returns the blackouts that have begun, and have slots to come that the voters' word does not cover.
func (d *Draft) unconfirmed(ch *config.Channel) (all []config.Blackout) {
	for _, b := range ch.Blackouts {
		start, recorded := ch.BlackoutStart(b)
		if recorded && max(start.To, ch.Present(d.now)) < min(b.To, ch.End) {
			all = append(all, b)
		}
	}
	return all
}

// joinStarts returns the voters' word on a blackout, given what they said before it was prolonged and what they say now.
func joinStarts(before, now config.BlackoutStart) config.BlackoutStart {
	if now.First <= before.To {
		now.First, now.LapsedAt = before.First, before.LapsedAt
	} else {
		now.LapsedAt = before.To
	}
	return now
}
