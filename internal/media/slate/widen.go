package slate

import (
	"bytes"
	"errors"
	mathbits "math/bits"
	"slices"

	"lockstep/internal/media/cmaf"
)

// Widening turns frames of AAC into those of a layout with more channels, which are silent. Each element of a frame is coded by
// itself, so nothing is decoded: stereo becomes 5.1 with a silent centre before its pair, and a silent pair and LFE after it.
// The zero Widening changes nothing.
type Widening struct{ before, after []int }

// CommonLayout returns which of some init segments has the most channels, and each one's Widening to that. There are no Widenings
// unless all are AAC-LC of one sample rate, and some have fewer channels, in a standard layout that is part of the widest.
// Mono is no part of stereo, but decoders cross between those two unaided.
func CommonLayout(inits []cmaf.Init) (widest int, each []Widening) {
	const layoutBits = 0b0111_1000
	var elements [][]int
	for i, in := range inits {
		first := inits[0].Config
		if in.Codec != "mp4a.40.2" || len(in.Config) < 2 || in.Config[0] != first[0] || in.Config[1]&^layoutBits != first[1]&^layoutBits {
			return 0, nil
		}
		s, err := aacLike(in)
		if err != nil {
			return 0, nil
		}
		elements = append(elements, s.elements)
		if in.Channels > inits[widest].Channels {
			widest = i
		}
	}
	all, narrower := elements[widest], false
	for i, own := range elements {
		from := slices.Index(all, own[0])
		to := from + len(own)
		isStandard := inits[i].Config[1]&layoutBits != 0
		if from < 0 || to > len(all) || !slices.Equal(all[from:to], own) || !isStandard && inits[i].Config != inits[widest].Config {
			return 0, nil
		}
		// Front channels are listed first, so if an element of its type comes earlier, this one would change speakers.
		if slices.ContainsFunc(all[:from], func(element int) bool { return element>>4 == own[0]>>4 }) {
			return 0, nil
		}
		each, narrower = append(each, Widening{all[:from], all[to:]}), narrower || len(own) < len(all)
	}
	if !narrower {
		return 0, nil
	}
	return widest, each
}

// Of returns a frame in the wider layout.
func (w Widening) Of(frame []byte) ([]byte, error) {
	if len(w.before)+len(w.after) == 0 {
		return frame, nil
	}
	frame = bytes.TrimRight(frame, "\x00")
	if len(frame) == 0 {
		return nil, errors.New("a frame of AAC has no end")
	}
	var wide bits
	wide.putSilent(w.before)
	for wide.at%8 != 0 { // an element may align its data to the frame's bytes, so it must move by whole ones
		wide.put(emptyFill, 7)
	}
	// The frame's last three ones are the element that ends it. The rest of the silence takes their place.
	wide.bytes = append(wide.bytes, frame...)
	wide.cut(max(wide.at, 8*len(wide.bytes)-mathbits.TrailingZeros8(frame[len(frame)-1])-3))
	wide.putSilent(w.after)
	wide.put(endOfFrame, 3)
	return wide.bytes, nil
}

// cut keeps only the first bits.
func (b *bits) cut(length int) {
	b.bytes, b.at = b.bytes[:(length+7)/8], length
	if length%8 != 0 {
		b.bytes[length/8] &^= 0xff >> (length % 8)
	}
}
