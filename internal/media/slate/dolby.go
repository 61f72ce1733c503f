package slate

import (
	"encoding/binary"
	"errors"

	"lockstep/internal/media/cmaf"
)

const (
	audioBlocks = 6
	syncWord    = 0x0b77
	crcFeedback = 0x8005

	// The values of acmod that have fields of their own.
	dualMono, mono, stereo = 0, 1, 2
)

// By fscod: the sample rate, and the 16-bit words in a frame of 64 kbit/s.
var (
	dolbyRates = [3]int{48000, 44100, 32000}
	dolbyWords = [3]int{128, 139, 192}
)

// dolby is a frame of AC-3 or E-AC-3 in the making (ETSI TS 102 366, 4.3 and E.1.2). With every SNR
// offset at zero no coefficient gets a bit, and with no dither that is silence.
type dolby struct {
	bits
	rate, mode, lfe int // fscod, acmod and lfeon
}

func dolbyLike(in cmaf.Init) (sound, error) {
	config, enhanced := bits{bytes: []byte(in.Config)}, in.Family() == "E-AC-3"
	var d dolby
	if enhanced {
		config.take(16)
		d.rate = config.take(2)
		config.take(10)
	} else {
		d.rate = config.take(2)
		config.take(8)
	}
	d.mode, d.lfe = config.take(3), config.take(1)
	if d.rate >= len(dolbyRates) {
		return sound{}, errors.New("there is no silence at Dolby's reduced sample rates")
	}
	if enhanced {
		d.enhancedFrame()
	} else {
		d.plainFrame()
	}
	return sound{init: d.init(in.Timescale, enhanced), frame: d.bytes}, nil
}

func (d *dolby) init(timescale int64, enhanced bool) []byte {
	var own bits
	if enhanced {
		own.put(64<<3, 16) // kbit/s, in one substream
		own.put(d.rate<<22|16<<17|d.mode<<9|d.lfe<<8, 24)
	} else {
		own.put(d.rate<<22|8<<17|d.mode<<11|d.lfe<<10|4<<5, 24)
	}
	return cmaf.Dolby{Timescale: timescale, SampleRate: dolbyRates[d.rate], Enhanced: enhanced, Config: own.bytes}.Init()
}

// channels leaves out the low-frequency one.
func (d *dolby) channels() int { return [8]int{2, 1, 2, 3, 3, 4, 4, 5}[d.mode] }

// eachProgramme writes a field that dual mono has twice.
func (d *dolby) eachProgramme(value, count int) {
	d.put(value, count)
	d.putIf(d.mode == dualMono, value, count)
}

func (d *dolby) plainFrame() {
	d.put(syncWord<<16, 32)
	d.put(d.rate<<6|8, 8)
	d.put(8<<6|d.mode, 11)                         // bsid, a main service
	d.putIf(d.mode&1 != 0 && d.mode != mono, 0, 2) // the centre's level
	d.putIf(d.mode&4 != 0, 0, 2)                   // the surrounds' level
	d.putIf(d.mode == stereo, 0, 2)                // Dolby Surround
	d.put(d.lfe, 1)
	d.eachProgramme(31<<3, 8) // dialogue level, and nothing optional
	d.put(0, 5)

	d.put(0, 2*d.channels())              // no short blocks, no dither
	d.eachProgramme(0, 1)                 // no range control
	d.put(0b10, 2)                        // no coupling
	d.putIf(d.mode == stereo, 0b10000, 5) // no rematrixing
	d.put(-1, 2*d.channels()+d.lfe)       // new exponents
	d.exponents()
	d.put(0b1_10_01_01_10_111, 12) // the usual bit allocation
	d.put(1<<6, 7)                 // SNR offsets follow, all zero
	// The later blocks repeat the first, which is said with zeros alone.
	d.finish()

	// The first CRC stands before what it covers, so it is found by running the register backwards.
	words, crc := dolbyWords[d.rate], uint16(0)
	covered := bits{bytes: d.bytes}
	for at := 16*(words/2+words/8) - 1; at >= 16; at-- {
		covered.at = at
		fed := crc & 1
		crc = (crc^fed*crcFeedback)>>1 | (fed^uint16(covered.take(1)))<<15
	}
	binary.BigEndian.PutUint16(d.bytes[2:], crc)
	d.seal()
}

func (d *dolby) enhancedFrame() {
	d.put(syncWord<<16|(dolbyWords[d.rate]-1), 32) // an independent substream
	d.put(d.rate<<6|3<<4|d.mode<<1|d.lfe, 8)       // six blocks
	d.put(16, 5)                                   // bsid
	d.eachProgramme(31<<1, 6)                      // dialogue level, and no compression
	d.put(0, 3)                                    // no metadata

	d.put(0b10_00_0_0_1_00000, 12)         // exponents and dither go by block, and no other tool is used
	d.putIf(d.mode > mono, 0, audioBlocks) // no coupling
	d.put(-1, 2*d.channels())              // new exponents in the first block alone
	d.put(0, 2*d.channels()*(audioBlocks-1))
	d.putIf(d.lfe == 1, 1<<(audioBlocks-1), audioBlocks)
	d.put(0, 5*d.channels()+11) // the same for a converter; SNR offsets of zero

	d.put(0, d.channels())          // no dither
	d.eachProgramme(0, 1)           // no range control
	d.put(0, 1)                     // no spectral extension
	d.putIf(d.mode == stereo, 0, 4) // no rematrixing
	d.exponents()
	d.finish()
	d.seal()
}

// exponents writes the narrowest bandwidth, and one level across it, for every channel.
func (d *dolby) exponents() {
	const quiet, unchanged = 15, 62
	level := func(groups int) {
		d.put(quiet, 4)
		for range groups {
			d.put(unchanged, 7)
		}
	}
	d.put(0, 6*d.channels())
	for range d.channels() {
		level(6)
		d.put(0, 2) // gain range
	}
	if d.lfe == 1 {
		level(2)
	}
}

// finish fills the frame with zeros.
func (d *dolby) finish() { d.put(0, 16*dolbyWords[d.rate]-d.at) }

// seal writes the CRC that ends a frame.
func (d *dolby) seal() {
	var crc uint16
	end := len(d.bytes) - 2
	for _, b := range d.bytes[2:end] {
		crc ^= uint16(b) << 8
		for range 8 {
			crc = crc<<1 ^ crc>>15*crcFeedback
		}
	}
	binary.BigEndian.PutUint16(d.bytes[end:], crc)
}
