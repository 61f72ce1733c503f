// Package outcome is the vocabulary that stores, packagers and archives share: what was chosen for
// a slot, and which sites hold it.
package outcome

import (
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"lockstep/internal/timeline"
)

// Sites is the number of sites in every cluster.
const Sites = 3

// Site is a site's position in the cluster file.
type Site uint8

// SiteSet is a set of sites.
type SiteSet uint8

// Has reports whether site is in the set.
func (s SiteSet) Has(site Site) bool { return s&(1<<site) != 0 }

// With returns the set with site added.
func (s SiteSet) With(site Site) SiteSet { return s | 1<<site }

// Digest is the XXH3-128 hash of a segment's bytes.
type Digest [16]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// ParseDigest is the inverse of Digest.String.
func ParseDigest(s string) (Digest, error) {
	b, err := hex.DecodeString(s)
	if err != nil || len(b) != len(Digest{}) {
		return Digest{}, fmt.Errorf("%q is not a digest of 32 hex digits", s)
	}
	return Digest(b), nil
}

// Value is a choice for one track's slot: a segment's bytes, or, as the zero Value, a gap.
type Value struct {
	Digest Digest
	Size   uint32
}

// Of returns the Value that stands for a segment's bytes.
func Of(segment []byte) Value {
	return Value{Digest: xxh3.Hash128(segment).Bytes(), Size: uint32(len(segment))}
}

// IsGap reports whether v stands for no segment.
func (v Value) IsGap() bool { return v.Size == 0 }

// Hasher computes Of for a segment that arrives in pieces.
type Hasher struct {
	hash xxh3.Hasher
	size uint32
}

// Add takes the next piece.
func (h *Hasher) Add(p []byte) {
	_, _ = h.hash.Write(p) // hashing cannot fail
	h.size += uint32(len(p))
}

// Write is Add for an io.Writer.
func (h *Hasher) Write(p []byte) (int, error) {
	h.Add(p)
	return len(p), nil
}

// Value returns the Value of the pieces so far.
func (h *Hasher) Value() Value { return Value{Digest: h.hash.Sum128().Bytes(), Size: h.size} }

// PauseSlots is how far a track's outcomes must trail for publishing to count as paused.
const PauseSlots = 3

// Decree is what the sites agree on for one track's slot.
type Decree struct {
	Value
	// Paused is set on media unless the slot PauseSlots earlier was known to be decided. Such a slot
	// starts a Period in the live MPD, which so never waits for what a pause has left undecided.
	Paused bool
}

// Choice is a Decree that is decided. Holders is a hint for readers: it differs between stores, and must
// never reach a manifest or an archive object. Archives do not keep Paused either.
type Choice struct {
	Value
	Paused  bool
	Holders SiteSet
}

// Decree returns the part of c that is the same everywhere.
func (c Choice) Decree() Decree { return Decree{c.Value, c.Paused} }

// Row is the choice on every track of a channel, in the ladder's order, for the slots [From, To).
// It covers more than one slot only if every track has a gap.
type Row struct {
	From, To timeline.Slot
	Tracks   []Choice
}

// HasGap reports whether any track has a gap.
func (r Row) HasGap() bool {
	return slices.ContainsFunc(r.Tracks, Choice.IsGap)
}

// Paused reports whether any track's segment was made during a pause.
func (r Row) Paused() bool {
	return slices.ContainsFunc(r.Tracks, func(c Choice) bool { return c.Paused })
}

// Mark is a point in a channel's history, with all that later manifests need of what came before.
type Mark struct {
	Below timeline.Slot
	Run   timeline.Slot // where the live MPD's Period would start if slot Below had no gap and no pause
}
