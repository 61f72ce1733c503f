package outcome

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"unique"
)

// MaxKeyframes is how many of a copy's keyframes are recorded, beside its first picture.
const MaxKeyframes = 64

// Keyframes says where a segment of pictures can be cut: at these positions, counted in frames from its start. No picture before one
// depends on any after it, or the reverse. The zero Keyframes has none, as most segments do. It is a function of the segment's bytes.
type Keyframes struct{ coded unique.Handle[string] }

// KeyframesAt returns the Keyframes at some positions, which must rise.
func KeyframesAt(positions ...int64) Keyframes {
	var coded []byte
	for _, position := range positions {
		if position <= math.MaxUint16 {
			coded = binary.BigEndian.AppendUint16(coded, uint16(position))
		}
	}
	return KeyframesOf(string(coded))
}

// KeyframesOf is the inverse of Coded.
func KeyframesOf(coded string) Keyframes {
	if coded == "" {
		return Keyframes{}
	}
	return Keyframes{unique.Make(coded)}
}

// IsZero reports whether there are none.
func (k Keyframes) IsZero() bool { return k == Keyframes{} }

// Coded returns two bytes for each position, the high one first. It is a released format.
func (k Keyframes) Coded() string {
	if k.IsZero() {
		return ""
	}
	return k.coded.Value()
}

// Each yields the positions in order.
func (k Keyframes) Each(yield func(int64) bool) {
	for rest := k.Coded(); len(rest) >= 2 && yield(int64(rest[0])<<8|int64(rest[1])); rest = rest[2:] {
	}
}

// MarshalText gives hex digits.
func (k Keyframes) MarshalText() ([]byte, error) {
	return hex.AppendEncode(nil, []byte(k.Coded())), nil
}

// UnmarshalText is the inverse of MarshalText.
func (k *Keyframes) UnmarshalText(text []byte) error {
	coded, err := hex.AppendDecode(nil, text)
	*k = KeyframesOf(string(coded))
	return err
}
