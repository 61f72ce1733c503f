package outcome

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"
)

// Evidence is what an encoder says of the input from which it made one track's slot. Stores compare the sites' evidence
// to rank their copies. Only its Provenance is part of what is decided. The zero value says nothing.
type Evidence struct {
	// Fingerprint and Size are of the slot's payload in the feed's elementary stream. For pictures that starts at the
	// keyframe before the slot, since damage there spoils the slot too.
	Fingerprint uint64 `json:"fingerprint,omitempty,string"`
	Size        uint32 `json:"size,omitempty"`
	Pictures    uint32 `json:"pictures,omitempty"` // that the feed has for the slot

	// For how many milliseconds the slot is each of these. A black picture does not count as frozen too.
	Black  uint32 `json:"black_ms,omitempty"`
	Frozen uint32 `json:"frozen_ms,omitempty"`
	Silent uint32 `json:"silent_ms,omitempty"`

	// Samples are hashes of the slot's first frame and of its middle one. Damage seldom changes both, and another encoding does.
	Samples [8]byte `json:"-"`
	// Luma is the mean brightness of each eighth of the pictures. Two encodings of one programme differ little in it.
	Luma     [8]byte `json:"-"`
	Outline  Outline `json:"-"`
	Input    uint8   `json:"input,omitempty"`    // 0 for the primary, and 1 for the backup
	Measured bool    `json:"measured,omitempty"` // all the fields above are stated

	Anchor AnchorID `json:"anchor,omitzero"` // that placed the input in the slot

	Score  uint8 `json:"score,omitempty"` // an outside encoder's, from 0 to MaxScore
	Scored bool  `json:"scored,omitempty"`

	// The site's store adds how it has fared until this slot, so that every store ranks by the same history.
	Losses         uint8 `json:"losses,omitempty"`          // comparisons in a row that the track has lost
	OtherStream    bool  `json:"other_stream,omitempty"`    // its payload has been outvoted, though it was no smaller
	OtherProgramme bool  `json:"other_programme,omitempty"` // its pictures or this sound have been unlike those of two sites that agree
}

// AnchorID names one of an input's anchors. The zero value names none.
type AnchorID struct {
	Series uint64 `json:"series"`
	From   int64  `json:"from"`   // its first slot
	Offset int64  `json:"offset"` // what it adds to the input's timestamps
}

// Precedes reports whether both name an anchor, and other takes this one's place in any slot that both have placed.
func (a AnchorID) Precedes(other AnchorID) bool {
	return a.Series != 0 && cmp.Or(cmp.Compare(a.Series, other.Series), cmp.Compare(a.From, other.From)) < 0
}

// MaxScore is the best Score.
const MaxScore = 100

// Stated reports whether the evidence says anything.
func (e Evidence) Stated() bool { return e.Measured || e.Scored }

// Blank returns for how many milliseconds the slot is black, frozen or silent.
func (e Evidence) Blank() int64 { return int64(e.Black) + int64(e.Frozen) + int64(e.Silent) }

// SamePayload reports whether two copies were made from the same bytes.
func (e Evidence) SamePayload(other Evidence) bool {
	return e.Measured && other.Measured && e.Fingerprint == other.Fingerprint && e.Size == other.Size
}

// SharesFrame reports whether two copies' feeds have the same bytes for one of the sampled frames.
func (e Evidence) SharesFrame(other Evidence) bool {
	return bytes.Equal(e.Samples[:4], other.Samples[:4]) || bytes.Equal(e.Samples[4:], other.Samples[4:])
}

// String words the evidence for an operator.
func (e Evidence) String() string {
	var words []string
	for i, ms := range [...]uint32{e.Black, e.Frozen, e.Silent} {
		if ms > 0 {
			words = append(words, fmt.Sprintf("%s for %d ms", [...]string{"black", "frozen", "silent"}[i], ms))
		}
	}
	if e.Measured {
		input := [...]string{"primary", "backup"}[min(e.Input, 1)]
		words = append(words, fmt.Sprintf("%d bytes of the %s input, fingerprint %08x", e.Size, input, e.Fingerprint>>32))
	}
	if e.Scored {
		words = append(words, fmt.Sprint("score ", e.Score))
	}
	return strings.Join(words, ", ")
}
