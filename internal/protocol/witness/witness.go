// Package witness finds out whether a store's disk is older than what the store once said.
//
// Every envelope from a store carries its Stamp, and every envelope to it carries the last Stamp
// that the sender heard. A stamp that is missing from the store's History proves that it lost state.
package witness

import (
	"slices"

	"lockstep/internal/base/codec"
)

// maxBoots is how many starts a History remembers.
const maxBoots = 256

// lineage masks the bits of a Boot that every start on one disk has from the first.
const lineage = 0xffffff << 40

// Stamp is a point in a store's incarnation. The zero Stamp means that nothing has been heard.
type Stamp struct {
	Incarnation uint32 // rises each time the store forgets
	Boot        uint64 // random for each start, but for its lineage
	Position    uint64 // writes synced, over all starts
}

// Code writes or reads the stamp.
func (s *Stamp) Code(c *codec.Coder) {
	codec.Uint(c, &s.Incarnation)
	codec.Fixed(c, &s.Boot)
	codec.Uint(c, &s.Position)
}

// SameDisk reports whether two stamps come from one formatting of a store.
func (s Stamp) SameDisk(other Stamp) bool { return s.Boot&lineage == other.Boot&lineage }

// Follow moves a witness's record of a store on to the stamp just heard, and reports whether that
// envelope may be believed. A new start is believed only once the store says that it has checked
// this very record against its disk, so the evidence is never overwritten before it is used.
func (s *Stamp) Follow(heard, checked Stamp) bool {
	switch {
	case heard.Incarnation == s.Incarnation && heard.Boot == s.Boot:
		s.Position = max(s.Position, heard.Position)
	case heard.Incarnation > s.Incarnation, checked == *s && (heard.Incarnation == s.Incarnation || !s.SameDisk(heard)):
		*s = heard
	default:
		return false
	}
	return true
}

// History is a store's own account: where it is now, and where each earlier start ended.
type History struct {
	Now     Stamp
	earlier []Stamp
}

// Code writes or reads the history.
func (h *History) Code(c *codec.Coder) {
	h.Now.Code(c)
	codec.Slice(c, &h.earlier, maxBoots, func(c *codec.Coder, s *Stamp) { s.Code(c) })
}

// Start begins a new incarnation on the same disk.
func (h *History) Start(boot uint64) {
	h.earlier = append(h.earlier[max(0, len(h.earlier)-maxBoots+1):], h.Now)
	if h.Now.Boot != 0 {
		boot = h.Now.Boot&lineage | boot&^lineage
	}
	h.Now.Boot = boot
}

// Forget begins an incarnation above both its own and the one that a witness knows.
func (h *History) Forget(known Stamp) {
	h.Now.Incarnation = max(h.Now.Incarnation, known.Incarnation) + 1
	h.earlier = nil
}

// Contains reports whether the disk holds everything up to a witness's stamp, or has disowned it.
func (h *History) Contains(s Stamp) bool {
	if s.Incarnation != h.Now.Incarnation {
		return s.Incarnation < h.Now.Incarnation
	}
	reaches := func(end Stamp) bool { return end.Boot == s.Boot && end.Position >= s.Position }
	return reaches(h.Now) || slices.ContainsFunc(h.earlier, reaches) ||
		len(h.earlier) == maxBoots && s.Position < h.earlier[0].Position
}
