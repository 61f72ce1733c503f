package outcome

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"slices"
)

// A slot's tracks are decided apart, so they may come from different inputs, or from one input under different anchors.
// They would then be out of step. So every copy of a feed says where it is from, and a row is published only as Row.Published
// returns it. That is a function of the outcomes alone, so every store publishes the same. See journal/provenance.md.

// Provenance is the input that a copy was made from, and the offset at which its anchor put that on the timeline. The first
// byte has a set top bit, the input in bit 1 and the offset's 33rd bit in bit 0. The rest of the offset follows.
//
// Copies that are not of a feed have the zero Provenance, which goes with any other.
type Provenance [5]byte

// Provenance returns that of the copy. It leaves out the anchor's name, since an encoder's run goes on under a new anchor with the same offset.
func (e Evidence) Provenance() (p Provenance) {
	if e.Measured {
		p[0] = 0x80 | e.Input<<1 | byte(e.Anchor.Offset>>32&1)
		binary.BigEndian.PutUint32(p[1:], uint32(e.Anchor.Offset))
	}
	return p
}

// IsZero reports whether p says nothing.
func (p Provenance) IsZero() bool { return p == Provenance{} }

// Input returns "primary" or "backup", or "" for the zero Provenance.
func (p Provenance) Input() string {
	if p.IsZero() {
		return ""
	}
	return [...]string{"primary", "backup"}[p[0]>>1&1]
}

// GoesWith reports whether copies of the two may be played together.
func (p Provenance) GoesWith(other Provenance) bool {
	return p == other || p.IsZero() || other.IsZero()
}

// MarshalText gives hex digits.
func (p Provenance) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, p[:]), nil }

// UnmarshalText is the inverse of MarshalText.
func (p *Provenance) UnmarshalText(text []byte) error { return parseHex(p[:], text, "provenance") }

// Provenance returns the one that most of the row's media has. A tie goes to the primary, and then to the lower offset.
func (r Row) Provenance() (best Provenance) {
	most := 0
	for i := range r.Tracks {
		p := r.Tracks[i].Provenance
		if p.IsZero() || p == best {
			continue
		}
		count := r.countMedia(p)
		if cmp.Or(count-most, bytes.Compare(best[:], p[:])) > 0 {
			best, most = p, count
		}
	}
	return best
}

func (r Row) countMedia(p Provenance) (count int) {
	for i := range r.Tracks {
		if r.Tracks[i].Provenance == p && !r.Tracks[i].IsGap() {
			count++
		}
	}
	return count
}

// Published returns the row with a gap in place of any media that does not go with its Provenance. ofParts says that its
// slot is a part of a segment. The result is the same if some of those gaps are in the row already.
func (r Row) Published(ofParts bool) Row {
	kept := r.Provenance()
	for i := range r.Tracks {
		c := &r.Tracks[i]
		if c.IsGap() || c.Provenance.GoesWith(kept) {
			continue
		}
		r.Tracks = slices.Clone(r.Tracks)
		r.Tracks[i] = Choice{Value: c.withheld(), Marks: c.Marks&^Paused | Dated.If(ofParts), Cues: c.Cues, Names: NamesOf(c.Init, c.Names.Record())}
	}
	return r
}

func (v Value) withheld() Value { return Value{Provenance: v.Provenance} }

// IsWithheld reports whether v is a gap that Row.Published has put in place of media.
func (v Value) IsWithheld() bool { return v.IsGap() && !v.Provenance.IsZero() }

// SameOutcome reports whether two values are equal, or one is the gap for which the other is withheld. A store that recovers
// from a packager learns that gap, while its peers may have the media.
func (v Value) SameOutcome(other Value) bool {
	return v == other || v.IsWithheld() && v == other.withheld() || other.IsWithheld() && other == v.withheld()
}
