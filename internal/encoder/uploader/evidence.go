package uploader

import (
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// A copy's evidence travels with it. Stores must compare every site's, so that of a copy which is held back goes in progress reports.

// heldEvidence returns that of the newest copies which wait for a store to have time for them.
func (ch *Channel) heldEvidence(to *store) (all []wire.HeldEvidence) {
	if !ch.cfg.Gate.Writes(outcome.Recorded) {
		return nil
	}
	for i, t := range ch.tracks {
		room := len(all) + wire.MaxHeldEvidence
		for _, p := range slices.Backward(t.parcels) {
			if len(all) < room && p.Evidence != nil && t.isHeldFor(to, p) {
				all = append(all, wire.HeldEvidence{Track: uint8(i), Slot: p.slot, Evidence: *p.Evidence})
			}
		}
	}
	return all
}

func (t *Track) isHeldFor(to *store, p *parcel) bool {
	r := t.routeAt(p.slot)
	if r == nil || r.store != to || p.State != Complete {
		return false
	}
	return p.deferred && !p.tried || within(r.advice.later, p.slot)
}

// mustShowEvidence reports whether a feed's copy has come back from the spool, so that only its upload can give its evidence.
func (t *Track) mustShowEvidence(p *parcel) bool {
	return t.channel.cfg.Feed != nil && p.Evidence == nil && p.isFromSpool()
}
