package evidence

import (
	"encoding/binary"
	"math"
)

// Sound is measured in bands from 100 Hz to 4.4 kHz. Codecs differ in what they keep above that.
const (
	bands          = 16
	lowestBand     = 100.0 // Hz
	bandsPerOctave = 2.75
	bandQ          = 4
)

// filterBank has a second-order band-pass filter for each band.
type filterBank [bands]struct {
	gain, a1, a2 float64
	last, before float64
}

func newFilterBank(rate int64) *filterBank {
	var bank filterBank
	for i := range bank {
		centre := min(lowestBand*math.Exp2(float64(i)/bandsPerOctave)/float64(rate), 0.45)
		sin, cos := math.Sincos(2 * math.Pi * centre)
		width := sin / (2 * bandQ)
		bank[i].gain, bank[i].a1, bank[i].a2 = width/(1+width), -2*cos/(1+width), (1-width)/(1+width)
	}
	return &bank
}

// powers takes the next Block of interleaved samples, and returns each band's power. Later channels weigh
// less in the mix, so that a pair in opposite phase does not cancel.
func (bank *filterBank) powers(samples []byte) []float32 {
	var sums [bands]float64
	size := len(samples) / Block
	for ; len(samples) > 0; samples = samples[size:] {
		mixed := 1.0 // no band passes this offset, which keeps the filters from decaying into slow, subnormal numbers
		for channel := range size / 2 {
			mixed += float64(int16(binary.LittleEndian.Uint16(samples[2*channel:]))) * (1 - float64(channel)/16)
		}
		for i := range bank {
			f := &bank[i]
			next := mixed - f.a1*f.last - f.a2*f.before
			out := f.gain * (next - f.before)
			f.last, f.before = next, f.last
			sums[i] += out * out
		}
	}
	powers := make([]float32, bands)
	for i, sum := range sums {
		powers[i] = float32(sum / Block)
	}
	return powers
}
