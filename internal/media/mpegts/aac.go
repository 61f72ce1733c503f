package mpegts

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"

	"lockstep/internal/media/bitstream"
)

const (
	adtsHeader, maxADTSFrame = 7, 1<<13 - 1
	// layoutElement is the id of a program_config_element, and layoutInBand the channel configuration which says that there is one.
	layoutElement, layoutInBand = 5, 0
)

// AAC is what a decoder must know of a stream to start at any of its frames.
//
// ADTS has numbers for only seven layouts. Any other, such as 5.1 with side channels, is in an element that FLV has only
// in its configuration, and that ffmpeg puts only in a stream's first frame.
type AAC struct {
	header []byte // of each frame, but for its length; nil unless it was read from a configuration
	layout []byte // that element, as it opens a frame
}

// ReadAAC reads an AudioSpecificConfig. It fails for one that ADTS cannot carry.
func ReadAAC(config []byte) (AAC, error) {
	const main, longTerm, sbr, parametric, escape, mostChannels = 1, 4, 5, 29, 31, 7
	r := bitstream.New(config)
	objectType := func() int {
		if kind := r.Int(5); kind != escape {
			return kind
		}
		return escape + 1 + r.Int(6)
	}
	rateIndex := func() int {
		if index := r.Int(4); index < len(aacRates)-1 {
			return index
		}
		return slices.Index(aacRates[:], r.Int(24))
	}
	kind, rate, channels := objectType(), rateIndex(), r.Int(4)
	if kind == sbr || kind == parametric { // ADTS names only the core of HE-AAC, and a decoder finds the rest in the frames
		_, kind = rateIndex(), objectType()
	}
	hasShortFrames := r.Flag()
	if r.Flag() {
		r.Skip(14) // the delay of a core coder
	}
	r.Skip(1)
	var a AAC
	switch {
	case kind < main || kind > longTerm:
		return AAC{}, fmt.Errorf("it has object type %d", kind)
	case rate < 0 || aacRates[rate] == 0:
		return AAC{}, errors.New("its sample rate is not a standard one")
	case channels > mostChannels:
		return AAC{}, fmt.Errorf("it has channel configuration %d", channels)
	case hasShortFrames:
		return AAC{}, errors.New("its frames have 960 samples")
	case channels == layoutInBand:
		a.layout = readLayout(&r)
	}
	if r.Failed() {
		return AAC{}, errors.New("its configuration is cut short")
	}
	a.header = []byte{0xff, 0xf1, byte((kind-1)<<6 | rate<<2 | channels>>2), byte(channels << 6), 0, 0x1f, 0xfc}
	return a, nil
}

// readLayout reads a program_config_element, and returns it with its id, and without its comment.
func readLayout(r *bitstream.Reader) []byte {
	const largest = 64
	element, at := make([]byte, largest), 0
	bits.WriteBitsUnsafe(element, &at, layoutElement, 3)
	carry := func(count int) int {
		value := r.Int(count)
		bits.WriteBitsUnsafe(element, &at, uint64(value), count)
		return value
	}
	carry(10) // its tag, profile and rate
	placed, lowFrequency, data, coupled := carry(4)+carry(4)+carry(4), carry(2), carry(3), carry(4)
	for _, mixdown := range []int{4, 4, 3} {
		if carry(1) == 1 {
			carry(mixdown)
		}
	}
	for range 5*(placed+coupled) + 4*(lowFrequency+data) {
		carry(1)
	}
	return element[:(at+7)/8+1]
}

// Frame returns a frame in ADTS, whether or not it was. That is nil for a bare one, if there has been no configuration or it is too large.
func (a *AAC) Frame(frame []byte) []byte {
	if !isADTS(frame) {
		if a.header == nil || adtsHeader+len(frame) > maxADTSFrame {
			return nil
		}
		frame = withLength(slices.Concat(a.header, frame), adtsHeader+len(frame))
	}
	return a.completeFrame(frame)
}

// complete returns a unit's bytes, with the layout in the first frame that begins there. Runs start at such frames.
func (a *AAC) complete(u Unit) []byte {
	if a.layout == nil || isADTS(u.Data) {
		return a.completeFrame(u.Data)
	}
	start := u.frameStart()
	return slices.Concat(u.Data[:start], a.completeFrame(u.Data[start:]))
}

// completeFrame notes the layout of the frame with which some bytes start, or gives it the last if it needs one.
func (a *AAC) completeFrame(data []byte) []byte {
	const unprotected, checksum = 1, 2
	if !isADTS(data) || data[2]&1<<2|data[3]>>6 != layoutInBand || data[6]&3 != 0 {
		return data
	}
	header := adtsHeader
	if data[1]&unprotected == 0 {
		header = min(header+checksum, len(data))
	}
	if r := bitstream.New(data[header:]); r.Int(3) == layoutElement {
		if layout := readLayout(&r); !r.Failed() {
			a.layout = layout
		}
		return data
	}
	size := adtsSize(data) - header + adtsHeader + len(a.layout)
	if a.layout == nil || size > maxADTSFrame {
		return data
	}
	data = slices.Concat(data[:adtsHeader], a.layout, data[header:])
	data[1] |= unprotected
	return withLength(data, size)
}

func isADTS(h []byte) bool { return len(h) > adtsHeader && h[0] == 0xff && h[1]&0xf6 == 0xf0 }

func adtsSize(h []byte) int { return int(h[3]&3)<<11 | int(h[4])<<3 | int(h[5]>>5) }

func withLength(frame []byte, size int) []byte {
	frame[3], frame[4], frame[5] = frame[3]&^3|byte(size>>11), byte(size>>3), frame[5]&0x1f|byte(size<<5)
	return frame
}
