// Package presentation is the presentation record: what a region needs to know of a channel, beside its media, to show a slot.
//
// The outcome of each slot's lead track names a record by its digest. A record is self-contained, so regions cannot
// differ, and need no cluster file to agree. No choice of a copy depends on one, since other tracks may be decided first.
//
// A record's formats say only what has happened: that an operator's declaration came into force, that two sites' encoders agreed,
// or that media was decided. So they never go out of date, and a store may Merge any record that it hears into its own.
// Its keys and blackouts are only those of the slots that name it, so it does not grow with the channel's age.
package presentation

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// formatsKept is how many of a track's newest formats a record has. The older ones serve the gaps of a backlog.
const formatsKept = 4

// Record is a channel's presentation record. The zero Record is empty.
type Record struct {
	formats   []Format   // by track, and then by first slot
	firstKeys []firstKey // by track
	readings  [outcome.Sites]reading

	// These are what is in force in the slots that name the record. A segment goes by its first part's record.
	Keys            *KeySet // nil for a clear channel
	Blackouts       []config.Blackout
	Bitrates        []int64 // by track; nil while each has its first
	Sounds          []uint8 // as config.Channel.Sounds gives them; nil before outcome.Recorded
	config.Pictures         // none before outcome.Recorded
	// Version is 0 before outcome.Corrected, and the record then has no Bitrates.
	Version outcome.Version
}

// Corrected is false for slots that 1de96a6f may have published. They keep the bytes and the manifests that it gave them.
func (r *Record) Corrected() bool { return r.Version >= outcome.Corrected }

// Accounted is false for slots that 9b6c3242 may have published. They keep the manifests and the cuts that it gave them.
func (r *Record) Accounted() bool { return r.Version >= outcome.Accounted }

// PairsTags reports whether a segment's CUE tags follow from the segment before too. c35a30af went by each segment alone.
func (r *Record) PairsTags() bool { return r.Version >= outcome.Recorded }

// Sound returns the number that tells a track's sound from others of its language and role, or 0 if there are none.
func (r *Record) Sound(track int) uint8 {
	if track < len(r.Sounds) {
		return r.Sounds[track]
	}
	return 0
}

// At returns a track's format in slot n, if the record reaches so far back.
func (r *Record) At(track int, n timeline.Slot) (Format, bool) {
	for i := len(r.formats) - 1; i >= 0; i-- {
		if f := &r.formats[i]; int(f.Track) == track && f.From <= n {
			return *f, true
		}
	}
	return Format{}, false
}

// FedBy reports whether the record shows that a track has had media in slot n or before.
func (r *Record) FedBy(track int, n timeline.Slot) bool {
	for i := range r.formats {
		if f := &r.formats[i]; int(f.Track) == track && f.From <= n && f.Source == Published {
			return true
		}
	}
	return false
}

// Init returns the init segment of one of the record's formats, or nil.
func (r *Record) Init(d outcome.Digest) []byte {
	for i := range r.formats {
		if r.formats[i].Digest == d {
			return r.formats[i].Init
		}
	}
	return nil
}

// Add adds a format unless it only repeats the one that is in force, and reports whether that changed anything.
func (r *Record) Add(f Format) bool {
	was, known := r.At(int(f.Track), f.From)
	if known && was.Source == f.Source && was.Alike(f) {
		return false
	}
	return r.Merge(&Record{formats: []Format{f}})
}

// Merge adds another record's formats, first keys and readings, and reports whether that changed anything. Of two with the same first slot,
// the better Source stays. Order and repetition do not matter, so stores that exchange their records come to agree.
func (r *Record) Merge(other *Record) bool {
	all := slices.Concat(r.formats, other.formats)
	slices.SortFunc(all, func(a, b Format) int {
		return cmp.Or(cmp.Compare(a.Track, b.Track), cmp.Compare(a.From, b.From), cmp.Compare(b.Source, a.Source), bytes.Compare(a.Digest[:], b.Digest[:]))
	})
	all = slices.CompactFunc(all, func(a, b Format) bool { return a.Track == b.Track && a.From == b.From })
	var kept []Format
	for i, f := range all {
		if i+formatsKept >= len(all) || all[i+formatsKept].Track != f.Track {
			kept = append(kept, f)
		}
	}
	same := slices.EqualFunc(kept, r.formats, func(a, b Format) bool {
		return a.Track == b.Track && a.From == b.From && a.Source == b.Source && a.Digest == b.Digest
	})
	r.formats = kept
	newKeys, newReadings := r.mergeFirstKeys(other.firstKeys), r.mergeReadings(other.readings)
	return newKeys || newReadings || !same
}

// A record lies among init segments, so it is coded as an ISO BMFF "free" box: a size, the magic, and a frame of fields.
// Each format is a frame too. New fields go at the end of either, and wait for the version gate.
const magic, headBytes = "freeLKPR", 12

// Is reports whether bytes that an outcome names are a record, and not an init segment.
func Is(coded []byte) bool { return len(coded) >= headBytes && string(coded[4:headBytes]) == magic }

// Encode returns the bytes whose digest names the record.
func (r *Record) Encode() []byte {
	c := codec.Coder{Buf: append(make([]byte, 4), magic...)}
	r.code(&c)
	binary.BigEndian.PutUint32(c.Buf, uint32(len(c.Buf)))
	return c.Buf
}

// Decode is the inverse of Encode.
func Decode(coded []byte) (*Record, error) {
	if !Is(coded) {
		return nil, errors.New("it is not a presentation record")
	}
	var read, r Record
	c := codec.Reader(coded[headBytes:])
	read.code(c)
	if c.Err() != nil {
		return nil, c.Err()
	}
	r.Merge(&read) // which puts the formats in order
	r.Keys, r.Blackouts, r.Bitrates, r.Sounds, r.Pictures, r.Version = read.Keys, read.Blackouts, read.Bitrates, read.Sounds, read.Pictures, read.Version
	return &r, nil
}

func (r *Record) code(c *codec.Coder) {
	defer c.EndFrame(c.BeginFrame())
	codec.Slice(c, &r.formats, config.MaxTracks*formatsKept, codeFormat)
	if !c.Later() {
		return
	}
	codec.Optional(c, &r.Keys, (*KeySet).code)
	codec.Slice(c, &r.Blackouts, config.MaxBlackouts, CodeBlackout)
	if !r.Corrected() && (!c.Reading() || !c.More()) {
		return
	}
	codec.Uint(c, &r.Version)
	c.Check(r.Corrected(), "a record states a version that had no such field")
	codec.Slice(c, &r.Bitrates, config.MaxTracks, codec.Int[int64])
	if c.Reading() && len(r.Bitrates) == 0 {
		r.Bitrates = nil
	}
	codec.Slice(c, &r.firstKeys, config.MaxTracks, codeFirstKey)
	// The rest is written only if it says something, so that Setup's hashes stay.
	hasPictures := r.Pictures != config.Pictures{}
	hasSounds := len(r.Sounds) > 0 || hasPictures
	if c.Reading() && c.More() || r.readings != [outcome.Sites]reading{} || hasSounds {
		r.codeReadings(c)
	}
	if c.Reading() && c.More() || hasSounds {
		codec.Slice(c, &r.Sounds, config.MaxTracks, codec.Uint[uint8])
	}
	if c.Reading() && len(r.Sounds) == 0 {
		r.Sounds = nil
	}
	if c.Reading() && c.More() || hasPictures {
		codec.Bool(c, &r.Thumbnails)
		codec.Bytes(c, &r.SlatePicture)
	}
}

func codeFormat(c *codec.Coder, f *Format) {
	defer c.EndFrame(c.BeginFrame())
	codec.Uint(c, &f.Track)
	codec.Int(c, &f.From)
	codec.Uint(c, &f.Source)
	codec.Bytes(c, &f.Init)
	if c.Reading() {
		c.Check(f.parse() == nil, "a format's init segment is broken")
	}
}
