package evidence

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"lockstep/internal/outcome"
)

const (
	// A thumbnail's levels are the means of its squares of so many points a side.
	cellSide = 4
	cells    = Width / cellSide * Height / cellSide

	// In an outline of sound, a step of the layout is a quarter of a decibel, and one of the change is a fiftieth of the mean amplitude.
	stepsPerDecibel, stepsPerMean = 4, 50
	// weakestBand is the share of the strongest band's power below which a band may hold only the noise of coding.
	weakestBand = 1e-3
)

// cellsOf returns a thumbnail's levels.
func cellsOf(points []byte) []float32 {
	levels := make([]float32, cells)
	for i, level := range points {
		x, y := i%Width/cellSide, i/Width/cellSide
		levels[y*(Width/cellSide)+x] += float32(level) / (cellSide * cellSide)
	}
	return levels
}

// outlineOf takes a slot's readings, in order.
func outlineOf(readings []timedReading) outcome.Outline {
	var pictures, sounds [][]float32
	for _, r := range readings {
		if r.cells != nil {
			pictures = append(pictures, r.cells)
		}
		if r.bands != nil {
			sounds = append(sounds, r.bands)
		}
	}
	switch {
	case pictures != nil:
		return pictureOutline(pictures)
	case sounds != nil:
		return soundOutline(sounds)
	}
	return outcome.Outline{}
}

func pictureOutline(pictures [][]float32) outcome.Outline {
	early, change := meanOfEach(pictures[:(len(pictures)+1)/2]), meanOfEach(pictures[len(pictures)/2:])
	for i := range change {
		change[i] -= early[i]
	}
	return outcome.Outline{Layout: project(meanOfEach(pictures)), Change: project(change)}
}

// project shortens a picture's levels by a random projection: each place of the pattern sums them all, with signs of its own.
// That keeps the distance between two pictures, with detail that a grid of only 32 cells would average away.
func project(levels []float64) (p outcome.Pattern) {
	var sums [len(p)]float64
	middle := mean(levels)
	for cell, level := range levels {
		signs := xxh3.Hash([]byte{byte(cell)})
		for i := range sums {
			sums[i] += (level - middle) * (float64(signs>>i&1)*2 - 1)
		}
	}
	for i, sum := range sums {
		p[i] = step(sum / math.Sqrt(cells))
	}
	return p
}

func soundOutline(blocks [][]float32) (o outcome.Outline) {
	spectrum := meanOfEach(blocks)
	floor := slices.Max(spectrum) * weakestBand
	if floor == 0 {
		return o
	}
	for band, power := range spectrum {
		spectrum[band] = 10 * math.Log10(max(power, floor))
	}
	for band, decibels := range spectrum {
		o.Layout[band] = step((decibels - mean(spectrum)) * stepsPerDecibel)
	}
	// Each stretch overlaps its neighbours, so that a codec's delay cannot move a beat wholly from one to the next.
	amplitudes := make([]float64, len(o.Change))
	for i := range amplitudes {
		from, to := max(i-1, 0)*len(blocks)/len(amplitudes), (i+2)*len(blocks)/len(amplitudes)+1
		amplitudes[i] = math.Sqrt(mean(meanOfEach(blocks[from:min(to, len(blocks))])))
	}
	usual := mean(amplitudes)
	for i, amplitude := range amplitudes {
		o.Change[i] = step((amplitude/usual - 1) * stepsPerMean)
	}
	return o
}

// meanOfEach returns the mean of each column.
func meanOfEach(rows [][]float32) []float64 {
	means := make([]float64, len(rows[0]))
	for _, row := range rows {
		for i, value := range row {
			means[i] += float64(value) / float64(len(rows))
		}
	}
	return means
}

func mean(values []float64) float64 {
	sum := 0.0
	for _, value := range values {
		sum += value
	}
	return sum / float64(len(values))
}

// step rounds a value to a signed byte.
func step(value float64) byte {
	return byte(int8(math.Round(min(max(value, -math.MaxInt8), math.MaxInt8))))
}
