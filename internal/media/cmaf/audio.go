package cmaf

import (
	"cmp"
	"fmt"
	"math/bits"

	"lockstep/internal/media/bitstream"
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
	config := bitstream.New(specific)
	objectType := readObjectType(&config)
	rate, layout := readSampleRate(&config), config.Int(4)
	channels := aacChannels[layout]
	switch objectType {
	case bandReplication, parametricStereo:
		rate = readSampleRate(&config)
	case lowComplexity:
		const dependsOnCore = 0b010
		if config.Int(3)&dependsOnCore != 0 {
			break
		}
		if layout == 0 && config.Left() > 0 {
			channels = readProgramChannels(&config)
			break
		}
		if config.Left() < 16 || config.Int(11) != sbrExtension || readObjectType(&config) != bandReplication || config.Int(1) == 0 {
			break
		}
		objectType, rate = bandReplication, readSampleRate(&config)
		if config.Left() >= 12 && config.Int(11) == psExtension && config.Int(1) == 1 {
			objectType = parametricStereo
		}
	}
	in.Codec = fmt.Sprintf("mp4a.40.%d", objectType)
	in.SampleRate = max(in.SampleRate, rate) // HE-AAC that is not signalled states half its rate here
	if in.Channels = cmp.Or(channels, in.Channels); objectType == parametricStereo {
		in.Channels = 2
	}
	if config.Failed() {
		return cutShort(typeOf("esds"))
	}
	return nil
}

// readProgramChannels counts the channels of a program_config_element, which spells out a layout that has no number.
func readProgramChannels(b *bitstream.Reader) int {
	b.Int(10)
	placed, channels := b.Int(4)+b.Int(4)+b.Int(4), b.Int(2) // front, side and back; low-frequency
	b.Int(7)
	for _, mixdownBits := range []int{4, 4, 3} {
		b.Int(mixdownBits * b.Int(1))
	}
	for range placed {
		channels += 1 + b.Int(5)>>4 // one, or a pair
	}
	return channels
}

func readObjectType(b *bitstream.Reader) int {
	const escape = 31
	if objectType := b.Int(5); objectType != escape {
		return objectType
	}
	return 32 + b.Int(6)
}

func readSampleRate(b *bitstream.Reader) int {
	const escape = 15
	if index := b.Int(4); index != escape {
		return aacRates[index]
	}
	return b.Int(24)
}

// readAC3 follows ETSI TS 102 366, F.4.
func (in *Init) readAC3(dac3 reader) error {
	in.Config = string(dac3.rest)
	config := bitstream.New(dac3.rest)
	config.Int(10)
	in.Codec, in.Channels = "ac-3", ac3Channels[config.Int(3)]+config.Int(1)
	return dac3.checkBits(&config)
}

// readEAC3 follows ETSI TS 102 366, F.6, for the first programme.
func (in *Init) readEAC3(dec3 reader) error {
	const pairs = 0b001110011 // the places of a dependent substream that have two channels
	in.Config = string(dec3.rest)
	config := bitstream.New(dec3.rest)
	config.Int(28)
	in.Codec, in.Channels = "ec-3", ac3Channels[config.Int(3)]+config.Int(1)
	config.Int(3)
	if dependents := config.Int(4); dependents > 0 {
		places := uint(config.Int(9))
		in.Channels += bits.OnesCount(places) + bits.OnesCount(places&pairs)
	}
	return dec3.checkBits(&config)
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
