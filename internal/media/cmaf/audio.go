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

	mpeg4Audio         = 0x40
	mpeg2LowComplexity = 0x67 // the same bits as MPEG-4's
)

// The object types of AAC.
const (
	lowComplexity    = 2
	bandReplication  = 5  // HE-AAC
	parametricStereo = 29 // HE-AAC v2, which codes one channel and plays two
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
	family := esds.u8()
	esds.take(12)
	if isAAC := family == mpeg4Audio || family == mpeg2LowComplexity; !isAAC {
		in.Codec = fmt.Sprintf("mp4a.%02X", family)
		return esds.err
	}
	specific := esds.take(esds.enterDescriptor(specificDescriptor))
	if esds.err != nil {
		return esds.err
	}
	in.Config = string(specific)
	return in.readAudioSpecificConfig(specific)
}

// readAudioSpecificConfig follows ISO/IEC 14496-3, 1.6.2.1. HE-AAC is signalled either by the object
// type, or by extensions after the configuration of its AAC-LC core, which older decoders ignore.
func (in *Init) readAudioSpecificConfig(specific []byte) error {
	const sbrExtension, psExtension = 0x2b7, 0x548
	config := bitReader{r: &reader{box: typeOf("esds"), rest: specific}}
	objectType := config.objectType()
	rate, layout := config.sampleRate(), config.read(4)
	channels := aacChannels[layout]
	switch objectType {
	case bandReplication, parametricStereo:
		rate = config.sampleRate()
	case lowComplexity:
		const dependsOnCore = 0b010
		if config.read(3)&dependsOnCore != 0 {
			break
		}
		if layout == 0 && config.remaining() > 0 {
			channels = config.programChannels()
			break
		}
		if config.remaining() < 16 || config.read(11) != sbrExtension || config.objectType() != bandReplication || config.read(1) == 0 {
			break
		}
		objectType, rate = bandReplication, config.sampleRate()
		if config.remaining() >= 12 && config.read(11) == psExtension && config.read(1) == 1 {
			objectType = parametricStereo
		}
	}
	in.Codec = fmt.Sprintf("mp4a.40.%d", objectType)
	in.SampleRate = max(in.SampleRate, rate) // HE-AAC that is not signalled states half its rate here
	if in.Channels = cmp.Or(channels, in.Channels); objectType == parametricStereo {
		in.Channels = 2
	}
	return config.r.err
}

// programChannels counts the channels of a program_config_element, which spells out a layout that has no number.
func (b *bitReader) programChannels() int {
	b.read(10)
	placed, channels := b.read(4)+b.read(4)+b.read(4), b.read(2) // front, side and back; low-frequency
	b.read(7)
	for _, mixdownBits := range []int{4, 4, 3} {
		b.read(mixdownBits * b.read(1))
	}
	for range placed {
		channels += 1 + b.read(5)>>4 // one, or a pair
	}
	return channels
}

func (b *bitReader) objectType() int {
	const escape = 31
	if objectType := b.read(5); objectType != escape {
		return objectType
	}
	return 32 + b.read(6)
}

func (b *bitReader) sampleRate() int {
	const escape = 15
	if index := b.read(4); index != escape {
		return aacRates[index]
	}
	return b.read(24)
}

// readAC3 follows ETSI TS 102 366, F.4.
func (in *Init) readAC3(dac3 reader) error {
	in.Config = string(dac3.rest)
	config := bitReader{r: &dac3}
	config.read(10)
	in.Codec, in.Channels = "ac-3", ac3Channels[config.read(3)]+config.read(1)
	return dac3.err
}

// readEAC3 follows ETSI TS 102 366, F.6, for the first programme.
func (in *Init) readEAC3(dec3 reader) error {
	const pairs = 0b001110011 // the places of a dependent substream that have two channels
	in.Config = string(dec3.rest)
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

// enterDescriptor steps over a descriptor's tag and its length of one to four bytes, which it returns.
func (r *reader) enterDescriptor(tag uint8) (length int) {
	if found := r.u8(); found != tag && r.err == nil {
		r.err = fmt.Errorf("expected descriptor %d in box %s, found %d", tag, r.box, found)
	}
	for range 4 {
		b := r.u8()
		if length = length<<7 | int(b&0x7f); b&0x80 == 0 {
			break
		}
	}
	return length
}
