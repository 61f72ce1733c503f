// Package fields codes the values that messages and log records share. A Coder whose Version is 1
// reads them as the first release wrote them; nothing writes that form.
package fields

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

// Range codes the slots [from, to), which must not be empty.
func Range(c *codec.Coder, from, to *timeline.Slot) {
	length := uint64(*to - *from)
	codec.Int(c, from)
	codec.Uint(c, &length)
	if c.Reading() {
		*to = *from + int64(length)
		c.Check(*from < *to, "range of slots is empty")
	}
}

// maxEdges bounds a set of slots that is read. Its input's length does too.
const maxEdges = 1 << 20

// Slots codes a set of slots.
func Slots(c *codec.Coder, s *span.Set[timeline.Slot]) {
	codec.Slice(c, s, maxEdges, codec.Int)
	c.Check(s.IsValid(), "a set of slots is out of order")
	if c.Reading() && (len(*s) == 0 || c.Err() != nil) {
		*s = nil
	}
}

// Digest codes a digest's algorithm and then its hash, or no digest in one byte.
func Digest(c *codec.Coder, d *outcome.Digest) {
	if codec.Array(c, d[:1]); d[0] != 0 {
		codec.Array(c, d[1:])
	}
}

// Value codes a segment's size, checksum, digest, init segment, provenance and keyframes, or a gap in one byte.
func Value(c *codec.Coder, v *outcome.Value) {
	if c.Version == 1 {
		versionOne(c, v, new(outcome.Marks))
		return
	}
	size := uint64(v.Size)
	if !v.Provenance.IsZero() {
		size |= provenanceFollows
	}
	if !v.Keyframes.IsZero() {
		size |= keyframesFollow
	}
	codec.Uint(c, &size)
	if c.Reading() {
		v.Size = uint32(size)
		c.Check(size < 2*keyframesFollow, "a size is too large")
	}
	if !v.IsGap() {
		codec.Array(c, v.Checksum[:])
		Digest(c, &v.Digest)
		Digest(c, &v.Init)
	}
	if size&provenanceFollows != 0 {
		codec.Array(c, v.Provenance[:])
	}
	if size&keyframesFollow != 0 {
		coded := v.Keyframes.Coded()
		if codec.Bytes(c, &coded); c.Reading() {
			c.Check(len(coded) <= 2*outcome.MaxKeyframes, "a copy has too many keyframes")
			v.Keyframes = outcome.KeyframesOf(coded)
		}
	}
}

// provenanceFollows is the bit above a coded size. A release without the version gate cannot read past it.
const provenanceFollows = 1 << 32

// keyframesFollow is the next, of version outcome.Recorded.
const keyframesFollow = 1 << 33

func decree(c *codec.Coder, v *outcome.Value, marks *outcome.Marks, cues *outcome.Cues, names *outcome.Names) {
	if c.Version == 1 {
		versionOne(c, v, marks)
		return
	}
	Value(c, v)
	flags := uint64(*marks | cuesFollow.If(!cues.IsZero()))
	if !names.IsZero() {
		flags |= namesFollow
	}
	if codec.Uint(c, &flags); outcome.Marks(flags).Has(cuesFollow) {
		codeCues(c, cues)
	}
	if flags&namesFollow != 0 {
		codeNames(c, names)
	}
	if c.Reading() {
		*marks = outcome.Marks(flags) &^ cuesFollow
	}
	c.Check(flags < 2*namesFollow, "a slot has unknown flags")
	c.Check(!v.IsGap() || !marks.Has(outcome.Paused), "a gap has the mark of a pause")
}

// cuesFollow is a bit among the coded marks, so that a slot with no ad break costs no byte. No Marks has it.
const cuesFollow outcome.Marks = 1 << 12

// namesFollow is the bit above the coded marks. A release without the version gate cannot read past it.
const namesFollow = 1 << 32

// codeNames codes the fields of version 3. It is a frame, so that later versions can add theirs.
func codeNames(c *codec.Coder, names *outcome.Names) {
	defer c.EndFrame(c.BeginFrame())
	gapInit, record := names.GapInit(), names.Record()
	Digest(c, &gapInit)
	Digest(c, &record)
	if c.Reading() {
		*names = outcome.NamesOf(gapInit, record)
	}
}

func codeCues(c *codec.Coder, cues *outcome.Cues) {
	coded := cues.Coded()
	if codec.Bytes(c, &coded); c.Reading() {
		c.Check(len(coded) <= outcome.MaxCues, "a slot's cues are too long")
		*cues = outcome.CuesOf(coded)
	}
}

// versionOne reads a size, with the mark of a pause in the bit above it, and a checksum.
func versionOne(c *codec.Coder, v *outcome.Value, marks *outcome.Marks) {
	const paused = 1 << 32
	var size uint64
	var checksum outcome.Checksum
	if codec.Uint(c, &size); size != 0 {
		codec.Array(c, checksum[:])
	}
	c.Check(size != paused && size < 2*paused, "a size is too large, or a gap has the mark of a pause")
	*v, *marks = outcome.VersionOne(checksum, uint32(size)), outcome.Paused.If(size&paused != 0)
}

// Choice codes a decided value and its holders.
func Choice(c *codec.Coder, v *outcome.Choice) {
	decree(c, &v.Value, &v.Marks, &v.Cues, &v.Names)
	codec.Uint(c, &v.Holders)
}

// Bookmark codes a point in a channel's history. It is a frame, so that it can gain fields.
func Bookmark(c *codec.Coder, b *outcome.Bookmark) {
	if c.Version != 1 {
		defer c.EndFrame(c.BeginFrame())
	}
	codec.Int(c, &b.Below)
	codec.Int(c, &b.PeriodStart)
	if c.Version != 1 {
		codec.Uint(c, &b.Unfed)
		codec.Uint(c, &b.Setup)
	}
	if c.Version != 1 && (b.Blackouts != "" || c.Reading()) {
		if c.Reading() {
			b.Blackouts = ""
		}
		if c.Later() {
			codec.Bytes(c, &b.Blackouts)
		}
	}
}

// Record codes a site's part in a slot.
func Record(c *codec.Coder, r *paxos.Record) {
	decree(c, &r.Offer.Value, &r.Offer.Marks, &r.Offer.Cues, &r.Offer.Names)
	codec.Uint(c, &r.Stage)
	codec.Uint(c, &r.Promised)
	codec.Bool(c, &r.Voted)
	if r.Voted {
		codec.Uint(c, &r.VotedIn)
		decree(c, &r.Vote.Value, &r.Vote.Marks, &r.Vote.Cues, &r.Vote.Names)
	}
	c.Check(r.Stage <= paxos.Abstains && r.VotedIn <= r.Promised && r.Promised.Leader() < outcome.Sites,
		"record has an unknown stage or ballot")
}
