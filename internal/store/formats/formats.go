// Package formats makes sure that every outcome can be played: that stores and packagers have the init segment which it
// names, and that a gap has the format of the media around it.
//
// Stores exchange init segments by digest (exchange.go). They agree on each track's formats through the channel's
// presentation record (record.go), which they fill from the plan, from encoders and from decided media (sources.go).
// For example, if a track has carried HEVC and then has a gap, [Track.Present] has the gap name the HEVC init segment,
// so that its slate is HEVC too.
//
// The record that a slot names also has the keys and blackouts that are in force in it (in_force.go).
//
// The bytes themselves are kept by package slots, and package presentation has the record's rules.
package formats

import (
	"lockstep/internal/store/blackouts"
	"lockstep/internal/store/gate"
	"lockstep/internal/store/keyring"
	"lockstep/internal/store/slots"
)

// Channel is one channel's formats.
type Channel struct {
	*slots.Channel
	gate       *gate.Gate
	keys       *keyring.Channel
	blackouts  *blackouts.Channel
	tracks     []*Track
	presenting presenting
}

// Track is one track's.
type Track struct {
	*slots.Track
	ch      *Channel
	inits   inits
	formats trackFormats
}

// New returns a channel whose record is still to be recalled.
func New(ch *slots.Channel, versions *gate.Gate, keys *keyring.Channel, planned *blackouts.Channel) *Channel {
	return &Channel{Channel: ch, gate: versions, keys: keys, blackouts: planned}
}

// Follow adds the channel's next track.
func (ch *Channel) Follow(of *slots.Track) *Track {
	t := &Track{Track: of, ch: ch}
	ch.tracks = append(ch.tracks, t)
	return t
}

func (ch *Channel) lead() *Track { return ch.tracks[ch.Lead().Index] }
