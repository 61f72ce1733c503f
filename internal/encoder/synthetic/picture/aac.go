package picture

import (
	"lockstep/internal/media/nal"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
)

const (
	maxAACFrame    = 1536 // bytes that a stereo decoder must buffer
	dataElement    = 0x80 // a data_stream_element's type and tag; a count of bytes follows
	maxElementData = 254  // the largest count that needs no escape
)

// noSBR ends an AudioSpecificConfig by saying that there is no SBR. Some encoders write it and some do not.
var noSBR = []byte{0x56, 0xe5, 0x00}

// aac makes silent stereo AAC-LC. Data elements, which a decoder skips, hold the mark and padding.
type aac struct{ grid timeline.Grid }

func (a aac) init(tuning uint8) []byte {
	sound := slate.StereoAAC(a.grid)
	if tuning%2 == 1 {
		sound.Config = append(sound.Config, noSBR...)
	}
	return sound.Init()
}

func (aac) keyframeExtra() int { return 0 }

func (aac) appendSample(dst []byte, s sample) []byte {
	paddingEnd := len(dst) + min(s.padTo, maxAACFrame) - len(slate.StereoSilence)
	dst = s.mark.append(append(dst, dataElement, markSize))
	for len(dst)+2 <= paddingEnd {
		count := min(paddingEnd-len(dst)-2, maxElementData)
		dst = nal.AppendRepeated(append(dst, dataElement, byte(count)), 0xff, count)
	}
	return append(dst, slate.StereoSilence...)
}
