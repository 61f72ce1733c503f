package slate

import (
	"bytes"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
)

// Format is all that a slate takes from an init segment, in one byte. Gaps from before the version gate have one.
// The numbers are a released format. 0 says nothing.
type Format uint8

const (
	avcFormat, hevcFormat Format = 1, 2
	// lateFrame is added to those two for each frame by which pictures are presented late, up to mostLate.
	lateFrame, mostLate = 16, 15
	// aacFormats has the signalling added, times 16, and the channelConfiguration. The rate is the grid's.
	aacFormats Format = 16
	// dolbyFormats has below it a bit for E-AC-3, and then fscod, acmod and lfeon.
	dolbyFormats Format = 128
)

// The ways in which an AudioSpecificConfig tells of SBR and parametric stereo (ISO/IEC 14496-3, 1.6.5).
const (
	plainAAC = iota
	leadingSBR
	leadingPS
	trailingSBR
	trailingPS
)

// Format returns the one that gives just the slate that t.Like does, or 0 if none does. For AAC that lists its own layout,
// it returns one with the same elements. For pictures, the format's slate is also as late as t.Like.
func (t Track) Format() Format {
	t.Like.TenBitSlate = false // the numbers are older than that
	init := t.Init()           // the frames follow from it
	own, _ := cmaf.ParseInit(init)
	for f := Format(1); f != 0; f++ {
		other, ok := t.In(f)
		if ok && other.Like.Channels == own.Channels && (bytes.Equal(other.Init(), init) || t.Width == 0 && sameProgram(t.sound(), other.sound())) {
			return f + t.lateness()
		}
	}
	return 0
}

// lateness returns what t.Like's Delay adds to a format. Pictures are late by whole frames. Sound may be by any
// number of ticks, for which a format has no room.
func (t Track) lateness() Format {
	if frames := t.Like.Delay / t.Grid.FrameTicks; t.Width > 0 && frames <= mostLate {
		return Format(frames) * lateFrame
	}
	return 0
}

// Usual returns the format for a track of which nothing is known: H.264, or stereo AAC.
func (t Track) Usual() Format {
	const stereo = 2
	if t.Width > 0 {
		return avcFormat
	}
	return aacFormats + stereo
}

// In returns the track's slate in a format, and whether that is one for its kind of track.
func (t Track) In(f Format) (Track, bool) {
	var like []byte
	t.Like, t.Plain, t.late = cmaf.Init{}, false, 0
	if t.Width > 0 {
		t.late, f = int64(f/lateFrame)*t.Grid.FrameTicks, f%lateFrame
	}
	switch shape, isUnusual := unusual[f]; {
	case t.Width > 0 && f == hevcFormat:
		like = t.hevc().init(t.Grid.Timescale)
	case t.Width > 0:
		return t, f == avcFormat
	case isUnusual:
		like = shape.init(t.Grid)
	case f.isFree():
	case f >= dolbyFormats:
		like = dolbyInit(t.Grid, int(f-dolbyFormats))
	case f >= aacFormats:
		like = aacShape{signalling: int(f-aacFormats) / 16, layout: int(f % 16)}.init(t.Grid)
	}
	var err error
	t.Like, err = cmaf.ParseInit(like)
	return t, err == nil
}

func dolbyInit(g timeline.Grid, code int) []byte {
	d := dolby{rate: code >> 4 & 3, mode: code >> 1 & 7, lfe: code & 1}
	return d.init(g.Timescale, code>>6 == 1)
}

func (s aacShape) init(g timeline.Grid) []byte {
	const octave, extension, psExtension = 3, 0x2b7, 0x548
	signalling, layout, rate := s.signalling, s.layout, aacRateIndex(g)
	if s.short && !hasShortFrames(g) || signalling != plainAAC && rate < octave {
		return nil
	}
	var config bits
	leads := signalling == leadingSBR || signalling == leadingPS
	config.put([...]int{lowComplexity, sbr, parametricStereo, lowComplexity, lowComplexity}[signalling], 5)
	config.put(rate<<4|layout, 8)
	config.putIf(leads, (rate-octave)<<5|lowComplexity, 9)
	if s.short || layout == 0 && hasShortFrames(g) {
		config.put(0b100, 3)
	} else {
		config.put(0, 3)
	}
	if layout == 0 {
		s.putProgram(&config, rate)
	}
	config.putIf(signalling >= trailingSBR, extension<<10|sbr<<5|1<<4|(rate-octave), 21)
	config.putIf(signalling == trailingPS, psExtension<<1|1, 12)
	in := StereoAAC(g) // its configuration outranks its sample entry
	in.Config = config.bytes
	return in.Init()
}
