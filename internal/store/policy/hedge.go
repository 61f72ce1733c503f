package policy

import "lockstep/internal/outcome"

// When an end of a route dies as a slot ends, the whole slot must cross to the third site, which takes longer than to notice
// the death. So the third site does both at once: when one end is Quiet, it hedges by getting the other end's bytes.
// It fetches the sender's copy if that end has it, and otherwise streams that end's own.
//
// Invariant: a hedge changes neither the route nor whose pictures are published. A mistake costs one slot's bytes.

// Hedge returns the end of a route that would survive the other, if just one is quiet and this is the third site.
func (s *Sites) Hedge(r Route, me outcome.Site) (survivor outcome.Site, ok bool) {
	senderIsQuiet := s.Peers[r.Sender].Quiet
	if senderIsQuiet == s.Peers[r.Receiver].Quiet || me == r.Sender || me == r.Receiver {
		return 0, false
	}
	survivor = r.Sender
	if senderIsQuiet {
		survivor = r.Receiver
	}
	return survivor, s.Standby(r, me).Has(survivor)
}
