package slate

import (
	"bytes"
	"fmt"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
)

// sound is one silent frame and an init segment for it.
type sound struct {
	init, frame []byte
	elements    []int // of a frame of AAC

	// Of AAC that lists its own layout: the elements, and the fields before them.
	program []int
	coding  string
}

// Silence returns one silent frame that decodes under an audio track's own init segment.
func Silence(in cmaf.Init) ([]byte, error) {
	s, err := soundLike(in)
	return s.frame, err
}

// SilenceInit returns the init segment of the silence that follows a track's sound, or nil if there is no such silence.
// It leaves out what encoders add of their own, such as a bitrate.
func SilenceInit(in cmaf.Init) []byte {
	s, _ := soundLike(in)
	return s.init
}

func soundLike(in cmaf.Init) (sound, error) {
	switch in.Family() {
	case "AAC":
		return aacLike(in)
	case "AC-3", "E-AC-3":
		return dolbyLike(in)
	}
	return sound{}, fmt.Errorf("there is no silence in %s", in.Codec)
}

// sound falls back on stereo AAC, which players can still change to.
func (t Track) sound() sound {
	stereo := sound{init: StereoAAC(t.Grid).Init(), frame: []byte(StereoSilence)}
	if s, err := soundLike(t.Like); !t.Plain && t.Like.Codec != "" && err == nil && !bytes.Equal(s.init, stereo.init) {
		return s
	}
	return stereo
}

// StereoSilence is a frame of StereoAAC: a channel pair with no spectrum, then the element that ends a frame.
const StereoSilence = "\x21\x10\x04\x60\x8c\x1c"

// aacRates is indexed by samplingFrequencyIndex (ISO/IEC 14496-3, 1.6.3.4).
var aacRates = []int64{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350}

// StereoAAC describes stereo AAC-LC at the highest sample rate that is not above the grid's own.
func StereoAAC(g timeline.Grid) cmaf.AAC {
	const stereo = 2
	index := aacRateIndex(g)
	config := lowComplexity<<11 | index<<7 | stereo<<3
	return cmaf.AAC{Timescale: g.Timescale, SampleRate: int(aacRates[index]), Channels: stereo, Config: []byte{byte(config >> 8), byte(config)}}
}

func aacRateIndex(g timeline.Grid) (index int) {
	const samplesPerFrame = 1024
	for index < len(aacRates)-1 && aacRates[index]*g.Rate.Den > g.Rate.Num*samplesPerFrame {
		index++
	}
	return index
}

// bits is a string of bits, high bit first. Reading past its end gives zeros.
type bits struct {
	bytes []byte
	at    int
}

// put appends a value in so many bits.
func (b *bits) put(value, count int) {
	for ; count > 0; count, b.at = count-1, b.at+1 {
		if b.at%8 == 0 {
			b.bytes = append(b.bytes, 0)
		}
		b.bytes[b.at/8] |= byte(value>>(count-1)&1) << (7 - b.at%8)
	}
}

// putIf is put for a field that is not always there.
func (b *bits) putIf(present bool, value, count int) {
	if present {
		b.put(value, count)
	}
}

func (b *bits) take(count int) (value int) {
	for ; count > 0; count, b.at = count-1, b.at+1 {
		if value <<= 1; b.at/8 < len(b.bytes) {
			value |= int(b.bytes[b.at/8] >> (7 - b.at%8) & 1)
		}
	}
	return value
}
