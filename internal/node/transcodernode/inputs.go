package transcodernode

import (
	"time"

	"lockstep/internal/control/inputs"
	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// Inputs returns what the control log's members are to be told. It is never changed.
func (f *Feeds) Inputs() inputs.Report { return f.report }

// noteInput brings a feed's count up to date. Time in which the encoder did not run is no silence.
func (f *Feeds) noteInput(of *feed, state wire.InputState, now time.Time, elapsed time.Duration) {
	if of.cfg.EarliestStart().After(now) {
		of.input = inputs.Input{}
		return
	}
	was, is := of.input, inputs.Input{}
	isKnown := true
	for _, address := range of.Addresses() {
		switch r := of.receivers[address]; {
		case r.isOver(now):
			return
		case address.Mode == config.Pushed:
			age, arrives := f.Pushes.Arrives(of.keyOf(address))
			is.Up, is.For = is.Up || arrives, max(is.For, age)
			isKnown = isKnown && !f.Pushes.MayMiss(f.plan.WaitForSite)
		default:
			is.Up = is.Up || of.Receives(address)
			isKnown = isKnown && r.holds
		}
	}
	if was.Up && of.AwaitsStart() { // the encoder keeps that push, even if it has ended before any leader has heard of it
		is.Up, is.For = true, max(is.For, was.For+elapsed)
	}
	if since, hasKept := of.KeptSince(); hasKept && of.AwaitsStart() {
		is.Up, is.For = true, max(is.For, now.Sub(since))
	}
	if !is.Up && !was.Up && isKnown {
		is.For = was.For + min(elapsed, 2*assignEvery)
	}
	if !is.Up || transcoder.Condition(state.Condition) != transcoder.Working {
		is.Trouble = state.Detail
	}
	of.input, f.report[of.cfg.Name] = is, is
}
