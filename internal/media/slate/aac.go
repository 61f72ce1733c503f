package slate

import (
	"fmt"

	"lockstep/internal/media/cmaf"
)

// An element of an AAC frame is its type, in the bits above its 4-bit tag (ISO/IEC 14496-3, 4.5.2.1).
const (
	single = 0 << 4
	pair   = 1 << 4
	low    = 3 << 4

	emptyFill  = 6 << 4 // which has a length in place of a tag
	endOfFrame = 7      // which has no tag
)

// Audio object types.
const lowComplexity, sbr, parametricStereo = 2, 5, 29

// layouts lists the elements of each channelConfiguration. For 0, the configuration lists them itself.
var layouts = [16][]int{
	1: {single}, 2: {pair}, 3: {single, pair}, 4: {single, pair, single | 1}, 5: {single, pair, pair | 1},
	6: {single, pair, pair | 1, low}, 7: {single, pair, pair | 1, pair | 2, low},
	11: {single, pair, pair | 1, single | 1, low}, 12: {single, pair, pair | 1, pair | 2, low}, 14: {single, pair, pair | 1, low, pair | 2},
}

// aacLike keeps the track's own configuration. A frame of HE-AAC needs only its core.
func aacLike(in cmaf.Init) (sound, error) {
	config := bits{bytes: []byte(in.Config)}
	skipRate := func() {
		if config.take(4) == 15 {
			config.take(24)
		}
	}
	objectType := config.take(5)
	skipRate()
	layout := config.take(4)
	if objectType == sbr || objectType == parametricStereo {
		skipRate()
		objectType = config.take(5)
	}
	config.take(3) // the frame's length, and two flags that AAC-LC leaves clear
	elements, kept := layouts[layout], config.bytes
	var s sound
	if layout == 0 {
		s.coding = in.Config[:min(len(in.Config), config.at/8)]
		elements = programElements(&config)
		s.program = elements
	} else if in.Codec == "mp4a.40.2" {
		kept = kept[:min(len(kept), config.at/8)] // encoders differ in what they add to say that there is no SBR
	}
	if objectType != lowComplexity || len(elements) == 0 {
		return sound{}, fmt.Errorf("there is no silence in %s with channel configuration %d", in.Codec, layout)
	}
	s.elements = elements
	s.init, s.frame = cmaf.AAC{Timescale: in.Timescale, SampleRate: in.SampleRate, Channels: in.Channels, Config: kept}.Init(), aacSilence(elements)
	return s, nil
}

// programElements reads a program_config_element (4.4.1.1).
func programElements(config *bits) (elements []int) {
	config.take(10)
	placed, lows := config.take(4)+config.take(4)+config.take(4), config.take(2)
	config.take(7)
	for _, mixdown := range []int{4, 4, 3} {
		config.take(mixdown * config.take(1))
	}
	for range placed {
		elements = append(elements, config.take(5))
	}
	for range lows {
		elements = append(elements, low|config.take(4))
	}
	return elements
}

// aacSilence returns a frame in which no channel has any band.
func aacSilence(elements []int) []byte {
	var frame bits
	frame.putSilent(elements)
	frame.put(endOfFrame, 3)
	return frame.bytes
}

func (b *bits) putSilent(elements []int) {
	const gain = 100
	channel := func() { b.put(gain<<14, 22) }
	for _, element := range elements {
		b.put(element, 7)
		if element&^15 == pair {
			b.put(0, 1) // each channel has its own window
			channel()
		}
		channel()
	}
}
