package policy

import (
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

// Offers cannot be taken back, so their ad breaks may have come to contradict a cue or a vote that this site has since heard of.
// Only a vote binds a ballot. So no site is the first to vote for such offers, and a higher ballot gives the slot its breaks.

// joinable is Slot.Joinable, less offers whose breaks are out of date.
func (c *Contest) joinable(sc *Scene) (paxos.Ballot, outcome.Decree, bool) {
	b, v, ok := c.Joinable()
	return b, v, ok && !c.hasOutdatedBreaks(sc)
}

// hasOutdatedBreaks reports whether two offers match, no site has voted, and this one would now propose other breaks.
func (c *Contest) hasOutdatedBreaks(sc *Scene) bool {
	_, v, ok := c.Joinable()
	return ok && v.Cues != sc.Cues.With(v.Value) && !slices.ContainsFunc(c.Records[:], func(r paxos.Record) bool { return r.Voted })
}
