package cue

import (
	"time"

	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Fired returns an operator's cue as a store would have heard it from an encoder. Every store gets the same bytes.
func Fired(ch *config.Channel, c config.Cue) []Signal {
	signal := func(action scte35.Action, at, sent time.Time) Signal {
		action.Event = c.Event
		splice := at.Sub(ch.Epoch)
		section := scte35.Insert(action, timeline.PTSOf(splice-ch.Offset.Times(1)))
		return Signal{Section: string(section), At: splice, Sent: sent.Sub(ch.Epoch)}
	}
	signals := []Signal{signal(scte35.Action{Verb: scte35.Out, Duration: Ticks(c.End.Sub(c.Start))}, c.Start, c.Fired)}
	switch {
	case c.Return.IsZero():
		return signals
	case c.Return.After(c.Start):
		return append(signals, signal(scte35.Action{Verb: scte35.In}, c.Return, c.Recalled))
	}
	return append(signals, signal(scte35.Action{Verb: scte35.Cancel}, c.Start, c.Recalled))
}
