package picture

import (
	"lockstep/internal/cmaf"
	"lockstep/internal/timeline"
)

const (
	samplesPerFrame = 1024
	maxAACFrame     = 1536 // bytes that a stereo decoder must buffer
	dataElement     = 0x80 // a data_stream_element's type and tag; a count of bytes follows
	maxElementData  = 254  // the largest count that needs no escape
)

// silence is a channel pair with no spectrum, then the element that ends a frame.
var silence = []byte{0x21, 0x10, 0x04, 0x60, 0x8c, 0x1c}

// sampleRates is indexed by samplingFrequencyIndex (ISO/IEC 14496-3, 1.6.3.4).
var sampleRates = []int64{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350}

// aac makes silent stereo AAC-LC. Data elements, which a decoder skips, hold the mark and padding.
type aac struct{ grid timeline.Grid }

// init names the highest AAC sample rate that is not above the track's own.
func (a aac) init() []byte {
	const lowComplexity, stereo = 2, 2
	index := 0
	for index < len(sampleRates)-1 && sampleRates[index]*a.grid.Rate.Den > a.grid.Rate.Num*samplesPerFrame {
		index++
	}
	config := lowComplexity<<11 | index<<7 | stereo<<3
	return cmaf.AAC{
		Timescale: a.grid.Timescale, SampleRate: int(sampleRates[index]), Channels: stereo,
		Config: []byte{byte(config >> 8), byte(config)},
	}.Init()
}

func (aac) keyframeExtra() int { return 0 }

func (aac) appendSample(dst []byte, s sample) []byte {
	paddingEnd := len(dst) + min(s.padTo, maxAACFrame) - len(silence)
	if !s.slate {
		dst = s.mark.append(append(dst, dataElement, markSize))
	}
	for len(dst)+2 <= paddingEnd {
		count := min(paddingEnd-len(dst)-2, maxElementData)
		dst = appendRepeated(append(dst, dataElement, byte(count)), 0xff, count)
	}
	return append(dst, silence...)
}
