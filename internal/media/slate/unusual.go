package slate

import (
	"slices"

	"lockstep/internal/media/timeline"
)

// AAC with frames of 960 samples, and AAC that lists its own layout, have the numbers that other formats leave free.

// aacShape is a form of AAC, but for its rate.
type aacShape struct {
	signalling, layout   int
	short                bool // its frames have 960 samples
	singles, pairs, lows int  // its elements, if layout is 0
}

// unusual gives each free number its shape. The order is a released format.
var unusual = func() map[Format]aacShape {
	var shapes []aacShape
	for signalling := range trailingPS + 1 {
		for layout, elements := range layouts {
			if isPS := signalling == leadingPS || signalling == trailingPS; elements != nil && (!isPS || layout == 1) {
				shapes = append(shapes, aacShape{signalling: signalling, layout: layout, short: true})
			}
		}
	}
	const mostSingles, mostPairs = 3, 3
	for lows := range 2 {
		for pairs := range mostPairs + 1 {
			for singles := range mostSingles + 1 {
				if singles+pairs > 0 {
					shapes = append(shapes, aacShape{singles: singles, pairs: pairs, lows: lows})
				}
			}
		}
	}
	numbered := map[Format]aacShape{}
	for f := hevcFormat + 1; len(numbered) < len(shapes); f++ {
		if f.isFree() {
			numbered[f] = shapes[len(numbered)]
		}
	}
	return numbered
}()

// isFree reports whether a number above the pictures' means nothing as aacFormats or dolbyFormats code it.
func (f Format) isFree() bool {
	switch {
	case f >= dolbyFormats:
		return int(f>>4&3) >= len(dolbyRates)
	case f >= aacFormats:
		return (f-aacFormats)/16 > trailingPS || layouts[f%16] == nil
	}
	return true
}

// hasShortFrames reports whether a grid is that of frames of 960 samples. No rate of AAC gives the grid of another at 1024.
func hasShortFrames(g timeline.Grid) bool {
	return aacRates[aacRateIndex(g)]*g.Rate.Den == g.Rate.Num*960
}

// putProgram writes a program_config_element. Silence has no direction, but a decoder may drop channels that it cannot place.
// So the first single and pair are in front, the second of each behind, and the third at the sides.
func (s aacShape) putProgram(config *bits, rate int) {
	const front, side, back = 0, 1, 2
	var places [3][]int
	for tag, at := range []int{front, back, side} {
		if at == front && tag < s.singles {
			places[at] = append(places[at], single|tag)
		}
		if tag < s.pairs {
			places[at] = append(places[at], pair|tag)
		}
		if at != front && tag < s.singles {
			places[at] = append(places[at], single|tag)
		}
	}
	config.put((lowComplexity-1)<<4|rate, 10)
	for _, elements := range places {
		config.put(len(elements), 4)
	}
	config.put(s.lows, 2)
	config.put(0, 10) // no other elements, and no mixdown
	for _, element := range slices.Concat(places[:]...) {
		config.put(element, 5)
	}
	config.put(0, 4*s.lows)
	config.put(0, -config.at&7+8) // to a whole byte, and no comment
}

// sameProgram reports whether two sounds list their own layouts, and each one's frames decode under the other's init segment.
// Their loudspeakers may stand elsewhere.
func sameProgram(a, b sound) bool {
	return a.program != nil && a.coding == b.coding && slices.Equal(slices.Sorted(slices.Values(a.program)), slices.Sorted(slices.Values(b.program)))
}
