package presentation

import (
	"bytes"
	"cmp"
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Class is the tracks that share a key. The numbers, and the limits in ClassOf, are a released format.
type Class uint8

// The classes.
const (
	Audio Class = iota
	SD
	HD
	UHD
	Classes = 4 // how many there are
)

// String returns the class as SPEKE's intendedTrackType has it.
func (c Class) String() string { return [Classes]string{"AUDIO", "SD", "HD", "UHD"}[c] }

// The most pixels in a picture of each class.
const (
	MaxSDPixels = 1024 * 576
	MaxHDPixels = 1920 * 1080
)

// ClassOf returns the class of a track of sound or pictures. Subtitles are not encrypted.
func ClassOf(t *config.Track) Class {
	switch pixels := t.Width * t.Height; {
	case t.Kind != config.Video:
		return Audio
	case pixels <= MaxSDPixels:
		return SD
	case pixels <= MaxHDPixels:
		return HD
	}
	return UHD
}

// Layout says which boxes an encrypted segment has, and in what order. A published URL keeps its bytes, so packagers keep every layout.
type Layout uint8

// CBCS is the only layout so far.
const CBCS Layout = 1

// KeySet is one answer of a key server. It is never changed once it is in a record.
type KeySet struct {
	// From is the first slot of the period that it was fetched for. It also serves other periods that have no set.
	From       timeline.Slot
	Layout     Layout
	WrappingID uint64 // names the wrapping key
	Keys       []Key  // by class, and never empty
	// Until is 0 unless the source gives its keys times of their own. It is then the slot at which they change, or config.Forever.
	Until timeline.Slot
	// Tracks is 0 unless the source has rules that tell a class's tracks apart. It is then how many of the channel's they were checked for.
	Tracks int64
}

// Key is one class's content key. Nothing in it is secret; package wrapping gives the key itself.
type Key struct {
	Class   Class
	ID, IV  [16]byte
	Wrapped []byte
	Systems []Signalling
}

// Signalling is what manifests say of a key for one DRM, as the server gave it and package cpix has checked it.
// For Clear Key it is empty, since packagers write their own.
type Signalling struct {
	System            config.DRM
	PSSH              []byte // a whole box; none for FairPlay
	ContentProtection string // the XML inside DASH's element; none for FairPlay
	MediaTags         string // EXT-X-KEY lines, with no newline after the last
	MasterTags        string // EXT-X-SESSION-KEY lines, likewise
}

// isIssued is false for the entry that a record has for a class with no key; see Withholding.
func (k Key) isIssued() bool { return k.ID != [16]byte{} || len(k.Wrapped) > 0 }

// Withholding returns the set as the record of slots with some classes has it. A class that has no key gets an empty entry, and its
// tracks are gaps for viewers. In a record from before outcome.Corrected they stay listed, but no release can unwrap that entry.
func (s *KeySet) Withholding(classes []Class) *KeySet {
	for _, class := range classes {
		if !s.Has(class) {
			with := *s
			with.Keys = inOrder(append(slices.Clone(s.Keys), Key{Class: class}))
			s = &with
		}
	}
	return s
}

// Issued undoes Withholding.
func (s *KeySet) Issued() *KeySet {
	issued := *s
	issued.Keys = slices.DeleteFunc(slices.Clone(s.Keys), func(k Key) bool { return !k.isIssued() })
	return &issued
}

// Keeping returns the set with earlier keys added, in place of its own for those classes.
func (s *KeySet) Keeping(kept []Key) *KeySet {
	all := *s
	all.Keys = slices.CompactFunc(inOrder(slices.Concat(kept, s.Keys)), func(a, b Key) bool { return a.Class == b.Class })
	return &all
}

// Clash reports whether one id has different keys in a and b. Players keep a key by its id.
func Clash(a, b []Key) bool {
	return slices.ContainsFunc(a, func(one Key) bool {
		return slices.ContainsFunc(b, func(other Key) bool { return one.ID == other.ID && !bytes.Equal(one.Wrapped, other.Wrapped) })
	})
}

func inOrder(keys []Key) []Key {
	slices.SortStableFunc(keys, func(a, b Key) int { return cmp.Compare(a.Class, b.Class) })
	return keys
}

// Of returns a class's key, or for want of one that of the nearest class below, or else the first. That serves for the slate and
// the init segment of a track that is withheld, and for what earlier releases published, whose records withhold nothing.
func (s *KeySet) Of(class Class) *Key {
	best := &s.Keys[0]
	for i := range s.Keys {
		k := &s.Keys[i]
		nearer := k.Class <= class || class != Audio && best.Class == Audio // devices guard the sound's key least
		if k.isIssued() == best.isIssued() && nearer || k.isIssued() && !best.isIssued() {
			best = k
		}
	}
	return best
}

// Has reports whether a class has a key of its own.
func (s *KeySet) Has(class Class) bool {
	return slices.ContainsFunc(s.Keys, func(k Key) bool { return k.Class == class && k.isIssued() })
}

// Withholds reports whether a track is a gap for viewers in the slots that name the record, since no key was issued for it.
func (r *Record) Withholds(ch *config.Channel, track int) bool {
	return ch.Tracks[track].Kind != config.Text && r.MayWithhold() && !r.Keys.Covers(ch, track)
}

// MayWithhold is false if that is so of no track.
func (r *Record) MayWithhold() bool {
	return r.Corrected() && r.Keys != nil && (r.Keys.Tracks != 0 || slices.ContainsFunc(r.Keys.Keys, func(k Key) bool { return !k.isIssued() }))
}

// Covers reports whether the set has a key that was issued for a track of sound or pictures.
func (s *KeySet) Covers(ch *config.Channel, track int) bool {
	return s.Has(ClassOf(&ch.Tracks[track])) && (s.Tracks == 0 || int64(track) < s.Tracks)
}

// Encode returns a record that has only these keys, which is how stores save and exchange them ahead of their period.
func (s *KeySet) Encode() []byte { return (&Record{Keys: s}).Encode() }

// Digest names those bytes.
func (s *KeySet) Digest() outcome.Digest { return outcome.DigestOf(s.Encode()) }

// Equal reports whether two sets are the same. Either may be nil.
func (s *KeySet) Equal(other *KeySet) bool {
	return s == other || s != nil && other != nil && s.From == other.From && s.Digest() == other.Digest()
}

// Key returns a track's key in the slots that name the record. It is nil for subtitles, and if the record has no keys.
func (r *Record) Key(t *config.Track) *Key {
	if r.Keys == nil || t.Kind == config.Text {
		return nil
	}
	class := ClassOf(t)
	if i := slices.IndexFunc(r.Keys.Keys, func(k Key) bool { return k.Class == class }); i >= 0 && !r.Corrected() {
		return &r.Keys.Keys[i] // even an empty entry; see Withholding
	}
	return r.Keys.Of(class)
}

func (s *KeySet) code(c *codec.Coder) {
	defer c.EndFrame(c.BeginFrame())
	codec.Int(c, &s.From)
	codec.Uint(c, &s.Layout)
	codec.Fixed(c, &s.WrappingID)
	codec.Slice(c, &s.Keys, Classes, codeKey)
	c.Check(len(s.Keys) > 0, "a key set is empty")
	if c.Reading() && c.Later() || s.Until != 0 || s.Tracks != 0 { // so the others keep their digests
		codec.Int(c, &s.Until)
		codec.Int(c, &s.Tracks)
	}
}

func codeKey(c *codec.Coder, k *Key) {
	defer c.EndFrame(c.BeginFrame())
	codec.Uint(c, &k.Class)
	c.Check(k.Class < Classes, "a key's class is unknown")
	codec.Array(c, k.ID[:])
	codec.Array(c, k.IV[:])
	codec.Bytes(c, &k.Wrapped)
	codec.Slice(c, &k.Systems, len(config.DRMs), codeSignalling)
}

func codeSignalling(c *codec.Coder, s *Signalling) {
	defer c.EndFrame(c.BeginFrame())
	codec.Bytes(c, &s.System)
	codec.Bytes(c, &s.PSSH)
	codec.Bytes(c, &s.ContentProtection)
	codec.Bytes(c, &s.MediaTags)
	codec.Bytes(c, &s.MasterTags)
}
