package outcome

import "math"

// Outline is a coarse description of a slot's pictures or sound, which two encodings of one programme share and two
// programmes do not. It leaves out overall brightness and gain. Silence and flat pictures have the zero value.
type Outline struct {
	// Layout is where the mean picture is light and dark, or in which bands the sound is strong and weak.
	Layout Pattern
	// Change is how the pictures of the slot's second half differ from those of its first, or how loudness runs through the slot.
	Change Pattern
}

// Pattern is a series of deviations from a mean, each a signed byte.
type Pattern [32]byte

// Distance returns the root mean square of two patterns' difference, and that of the stronger of them.
// The other is first moved earlier by shift places, and only what then overlaps counts.
func (p Pattern) Distance(other Pattern, shift int) (apart, strength float64) {
	ours, theirs := p[max(0, -shift):], other[max(0, shift):]
	count := min(len(ours), len(theirs))
	var differences, ourSquares, theirSquares float64
	for i := range count {
		a, b := float64(int8(ours[i])), float64(int8(theirs[i]))
		differences += (a - b) * (a - b)
		ourSquares += a * a
		theirSquares += b * b
	}
	return math.Sqrt(differences / float64(count)), math.Sqrt(max(ourSquares, theirSquares) / float64(count))
}
