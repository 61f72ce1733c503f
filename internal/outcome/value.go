package outcome

import (
	"encoding/hex"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"lukechampine.com/blake3"
)

// Algorithm says how a Digest was made. The numbers are a released format.
type Algorithm uint8

const (
	// XXH3 is XXH3-128, padded with zeros. Collisions can be crafted, so only outcomes of format
	// version 1 have it.
	XXH3 Algorithm = 1
	// BLAKE3 is the first 160 bits of BLAKE3, which costs a quarter of SHA-256 (journal/store-cost.md).
	BLAKE3 Algorithm = 2
)

// Digest is the identity of some bytes: an Algorithm and then its hash. The zero Digest names nothing.
type Digest [21]byte

// DigestOf returns the identity of b.
func DigestOf(b []byte) Digest {
	var d Digester
	d.Add(b)
	return d.End()
}

func newDigest(algorithm Algorithm, hash []byte) Digest {
	d := Digest{byte(algorithm)}
	copy(d[1:], hash)
	return d
}

// Algorithm returns how d was made.
func (d Digest) Algorithm() Algorithm { return Algorithm(d[0]) }

// IsZero reports whether d names nothing.
func (d Digest) IsZero() bool { return d == Digest{} }

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// ParseDigest is the inverse of Digest.String.
func ParseDigest(s string) (d Digest, err error) { return d, d.UnmarshalText([]byte(s)) }

// MarshalText is String.
func (d Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText is the inverse of String.
func (d *Digest) UnmarshalText(text []byte) error { return parseHex(d[:], text, "digest") }

// Checksum is the XXH3-128 hash of some bytes. It finds damage at a tenth of a Digest's cost, and
// is all that a reader verifies. It never decides whether two copies are the same.
type Checksum [16]byte

// ChecksumOf returns the checksum of b.
func ChecksumOf(b []byte) Checksum { return xxh3.Hash128(b).Bytes() }

func (c Checksum) String() string { return hex.EncodeToString(c[:]) }

// MarshalText is String.
func (c Checksum) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, c[:]), nil }

// UnmarshalText is the inverse of String.
func (c *Checksum) UnmarshalText(text []byte) error { return parseHex(c[:], text, "checksum") }

func parseHex(into, text []byte, what string) error {
	b, err := hex.AppendDecode(nil, text)
	if err != nil || len(b) != len(into) {
		return fmt.Errorf("%q is not a %s of %d hex digits", text, what, 2*len(into))
	}
	copy(into, b)
	return nil
}

// Value is a choice for one track's slot: a segment's bytes and the init segment that they decode
// with, or, as the zero Value, a gap. Two copies are the same if their Values are equal.
type Value struct {
	Digest   Digest   `json:"digest,omitzero"`
	Checksum Checksum `json:"checksum,omitzero"`
	Size     uint32   `json:"size,omitzero"`
	// Init is zero in an outcome of format version 1, where a track had one init segment for life.
	Init Digest `json:"init,omitzero"`
	// Provenance is zero unless the copy is of a feed, and of version 3 or later.
	Provenance Provenance `json:"provenance,omitzero"`
	// Keyframes is zero before version Recorded.
	Keyframes Keyframes `json:"keyframes,omitzero"`
}

// Of returns the Value of a segment's bytes, with no init segment named.
func Of(segment []byte) Value {
	return Value{Digest: DigestOf(segment), Checksum: ChecksumOf(segment), Size: uint32(len(segment))}
}

// VersionOne returns the Value of a segment as format version 1 recorded it.
func VersionOne(checksum Checksum, size uint32) Value {
	if size == 0 {
		return Value{}
	}
	return Value{Digest: newDigest(XXH3, checksum[:]), Checksum: checksum, Size: size}
}

// IsGap reports whether v stands for no segment.
func (v Value) IsGap() bool { return v.Size == 0 }

// Matches reports whether bytes that were asked for by v's Digest have come undamaged.
func (v Value) Matches(segment []byte) bool {
	return len(segment) == int(v.Size) && ChecksumOf(segment) == v.Checksum
}

// Checker is Value.Matches for a segment that arrives in pieces.
type Checker struct {
	hash xxh3.Hasher
	size uint32
}

// Add takes the next piece.
func (c *Checker) Add(p []byte) {
	_, _ = c.hash.Write(p) // hashing cannot fail
	c.size += uint32(len(p))
}

// Matches reports whether the pieces so far are v's bytes.
func (c *Checker) Matches(v Value) bool {
	return c.size == v.Size && c.hash.Sum128().Bytes() == v.Checksum
}

// Value returns that of the pieces so far, but for its digest.
func (c *Checker) Value() Value { return Value{Checksum: c.hash.Sum128().Bytes(), Size: c.size} }

// serialBytes is the most that the library hashes without starting goroutines, whose waking would cost
// more than the hash.
const serialBytes = 48 << 10

var blakes = sync.Pool{New: func() any { return blake3.New(len(Digest{})-1, nil) }}

// Digester is DigestOf for a segment that arrives in pieces.
type Digester struct{ hash *blake3.Hasher }

// Add takes the next piece.
func (d *Digester) Add(p []byte) {
	if d.hash == nil {
		d.hash = blakes.Get().(*blake3.Hasher)
	}
	for part := range slices.Chunk(p, serialBytes) {
		_, _ = d.hash.Write(part) // hashing cannot fail
	}
}

// End returns the digest of the pieces, and starts afresh.
func (d *Digester) End() Digest {
	d.Add(nil)
	var sum Digest
	sum = newDigest(BLAKE3, d.hash.Sum(sum[:0]))
	d.hash.Reset()
	blakes.Put(d.hash)
	d.hash = nil
	return sum
}

// Hasher computes Of for a segment that arrives in pieces.
type Hasher struct {
	Checker
	digester Digester
}

// Add takes the next piece.
func (h *Hasher) Add(p []byte) {
	h.digester.Add(p)
	h.Checker.Add(p)
}

// Write is Add for an io.Writer.
func (h *Hasher) Write(p []byte) (int, error) {
	h.Add(p)
	return len(p), nil
}

// Value returns the Value of the pieces. It ends the Hasher's use.
func (h *Hasher) Value() Value {
	v := h.Checker.Value()
	v.Digest = h.digester.End()
	return v
}
