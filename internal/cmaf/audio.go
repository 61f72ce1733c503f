package cmaf

import (
	"cmp"
	"fmt"
	"math/bits"
)

// readAudioEntry reads an AudioSampleEntry (ISO/IEC 14496-12, 12.2.3). Its own channel count is 2
// whatever the track holds, and its rate has 16 bits, so the codec's box corrects both.
func (in *Init) readAudioEntry(entry Box) (err error) {
	r := reader{box: entry.Type, rest: entry.Body}
	r.take(16)
	in.Kind, in.Channels = Audio, int(r.u16())
	r.take(6)
	in.SampleRate = int(r.u32() >> 16)
	if r.err != nil {
		return r.err
	}
	switch entry.Type.String() {
	case "mp4a":
		err = in.readMPEG4Audio(open(r.rest, "esds"))
	case "ac-3":
		err = in.readAC3(open(r.rest, "dac3"))
	case "ec-3":
		err = in.readEAC3(open(r.rest, "dec3"))
	default:
		err = fmt.Errorf("%w: audio codec %s; expected AAC, AC-3 or E-AC-3, unencrypted", ErrUnsupported, entry.Type)
	}
	return err
}

// The descriptors in an esds box (ISO/IEC 14496-1, 7.2.6).
const (
	streamDescriptor   = 3
	decoderDescriptor  = 4
	specificDescriptor = 5
	layerDescriptor    = 6

	mpeg4Audio       = 0x40
	parametricStereo = 29 // an object type, which codes one channel and plays two
)

// What the fields of the codecs' boxes stand for; 0 where they do not say.
var (
	aacRates    = [16]int{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350}
	aacChannels = [16]int{0, 1, 2, 3, 4, 5, 6, 8, 11: 7, 8, 24, 8}
	ac3Channels = [8]int{2, 1, 2, 3, 3, 4, 4, 5} // without the low-frequency one
)

func (in *Init) readMPEG4Audio(esds reader) error {
	esds.fullBox()
	esds.enterDescriptor(streamDescriptor)
	esds.u16()
	flags := esds.u8()
	if flags&0x80 != 0 { // depends on another stream
		esds.u16()
	}
	if flags&0x40 != 0 { // URL
		esds.take(int(esds.u8()))
	}
	if flags&0x20 != 0 { // clock reference stream
		esds.u16()
	}
	esds.enterDescriptor(decoderDescriptor)
	if family := esds.u8(); family != mpeg4Audio {
		in.Codec = fmt.Sprintf("mp4a.%02X", family)
		return esds.err
	}
	esds.take(12)
	esds.enterDescriptor(specificDescriptor)
	config := bitReader{r: &esds} // AudioSpecificConfig (ISO/IEC 14496-3, 1.6.2.1)
	objectType := config.read(5)
	if objectType == 31 { // escape
		objectType = 32 + config.read(6)
	}
	index := config.read(4)
	rate := aacRates[index]
	if index == 15 { // escape
		rate = config.read(24)
	}
	channels := aacChannels[config.read(4)]
	if objectType == parametricStereo {
		channels = 2
	}
	in.Codec = fmt.Sprintf("mp4a.40.%d", objectType)
	in.SampleRate = max(in.SampleRate, rate) // HE-AAC states half its rate here
	in.Channels = cmp.Or(channels, in.Channels)
	return esds.err
}

// readAC3 follows ETSI TS 102 366, F.4.
func (in *Init) readAC3(dac3 reader) error {
	config := bitReader{r: &dac3}
	config.read(10)
	in.Codec, in.Channels = "ac-3", ac3Channels[config.read(3)]+config.read(1)
	return dac3.err
}

// readEAC3 follows ETSI TS 102 366, F.6, for the first programme.
func (in *Init) readEAC3(dec3 reader) error {
	const pairs = 0b001110011 // the places of a dependent substream that have two channels
	config := bitReader{r: &dec3}
	config.read(28)
	in.Codec, in.Channels = "ec-3", ac3Channels[config.read(3)]+config.read(1)
	config.read(3)
	if dependents := config.read(4); dependents > 0 {
		places := uint(config.read(9))
		in.Channels += bits.OnesCount(places) + bits.OnesCount(places&pairs)
	}
	return dec3.err
}

// enterDescriptor steps over a descriptor's tag and its length of one to four bytes.
func (r *reader) enterDescriptor(tag uint8) {
	if found := r.u8(); found != tag && r.err == nil {
		r.err = fmt.Errorf("expected descriptor %d in box %s, found %d", tag, r.box, found)
	}
	for range 4 {
		if r.u8()&0x80 == 0 {
			return
		}
	}
}
