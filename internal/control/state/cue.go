package state

import (
	"time"

	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
)

// Cue is an ad break that an operator has fired.
type Cue struct {
	Event uint32    `json:"event"`
	Fired time.Time `json:"fired"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"` // as announced
	// Return, unless it is zero, ends the break early, or calls it off if it is not after Start. Recalled is when that was asked for.
	Return   time.Time `json:"return,omitzero"`
	Recalled time.Time `json:"recalled,omitzero"`
}

// Signals returns the cue as a store would have heard it from an encoder. Every store gets the same bytes.
func (c Cue) Signals(ch *config.Channel) []cue.Signal {
	signal := func(action scte35.Action, at, sent time.Time) cue.Signal {
		action.Event = c.Event
		splice := at.Sub(ch.Epoch)
		section := scte35.Insert(action, timeline.PTSOf(splice-ch.Offset.Times(1)))
		return cue.Signal{Section: string(section), At: splice, Sent: sent.Sub(ch.Epoch)}
	}
	signals := []cue.Signal{signal(scte35.Action{Verb: scte35.Out, Duration: cue.Ticks(c.End.Sub(c.Start))}, c.Start, c.Fired)}
	switch {
	case c.Return.IsZero():
		return signals
	case c.Return.After(c.Start):
		return append(signals, signal(scte35.Action{Verb: scte35.In}, c.Return, c.Recalled))
	}
	return append(signals, signal(scte35.Action{Verb: scte35.Cancel}, c.Start, c.Recalled))
}
