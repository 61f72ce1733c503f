package evidence

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// Width and Height are the size of the grey thumbnails that a Meter reads. Averaging so far down hides the noise of coding.
	Width, Height = 64, 36
	// Block is how many samples of sound are judged together.
	Block = 256

	// A picture is black if at most one point in fifty is brighter than a tenth, as ffmpeg's blackdetect has it.
	blackLevel, mostBright = 25, Width * Height / 50
	// When a frozen picture with grain is coded again, its points may differ by so much of 255: at most, and on average.
	stillPeak, stillMean = 12, 2
	// cutMean is by how much a picture's points differ on average from those before a cut. Fast motion does as much.
	cutMean = 6
	// silentLevel is -60 dBFS in 16 bits.
	silentLevel = 32

	// A programme that has lately paused so many times, each only briefly, pauses by nature. For pictures that
	// is less than the time between keyframes, each of which may stir a frozen one.
	usualPauses, pauseMemory  = 3, 10 * time.Second
	briefRepeat, briefSilence = 150 * time.Millisecond, time.Second
)

// ThumbnailFilters returns ffmpeg's for pictures of some size. Each point is the mean of 16 of theirs, so a large picture costs little more than a small one.
func ThumbnailFilters(width, height int) string {
	return fmt.Sprintf("scale=%d:%d:flags=neighbor:in_range=tv:out_range=pc,format=gray,scale=%d:%d:flags=area", min(width, 4*Width), min(height, 4*Height), Width, Height)
}

// Reading is what a Meter makes of one picture, or one Block of sound.
type Reading struct {
	Black, Frozen, Silent bool
	Luma                  [8]byte // the mean of each eighth of the picture: four across, and two down

	cells     []float32 // a picture's brightness, in more detail
	bands     []float32 // a block's power in each band
	mayFreeze bool      // it repeats a picture that came by a cut, though not yet for longer than the programme's usual pauses
}

// Meter reads one ffmpeg's thumbnails, or its sound as 16-bit samples.
type Meter struct {
	Size  int           // in bytes, of what one Reading is made of
	Step  time.Duration // how long that lasts, roughly
	sound *filterBank
	brief time.Duration
	still []byte // the last picture that was unlike the one before it
	cut   bool   // that picture came by a cut

	count  int     // of readings
	paused int     // how many of the last were still or silent
	pauses []pause // that have lately ended
}

type pause struct{ end, length int }

// PictureMeter returns one for frames of that length.
func PictureMeter(frame time.Duration) *Meter {
	return &Meter{Size: Width * Height, Step: frame, brief: briefRepeat}
}

// SoundMeter returns one for interleaved channels.
func SoundMeter(rate int64, channels int) *Meter {
	return &Meter{Size: 2 * Block * channels, Step: Block * time.Second / time.Duration(rate), sound: newFilterBank(rate), brief: briefSilence}
}

// Read takes the next Size bytes.
func (m *Meter) Read(raw []byte) Reading {
	if m.sound != nil {
		return m.readSound(raw)
	}
	r := readPicture(raw)
	peak, sum := difference(raw, m.still)
	still := peak <= stillPeak && sum <= stillMean*len(raw)
	if !still {
		m.still, m.cut = append(m.still[:0], raw...), sum > cutMean*len(raw)
	}
	r.Frozen = m.isUnusualPause(still && !r.Black)
	r.mayFreeze = m.cut && m.paused > 0 && !r.Frozen
	return r
}

func (m *Meter) readSound(samples []byte) Reading {
	silent, powers := isSilent(samples), m.sound.powers(samples)
	if silent {
		clear(powers)
	}
	return Reading{Silent: m.isUnusualPause(silent), bands: powers}
}

// isUnusualPause takes whether the next reading is still or silent. Film at 60 Hz repeats most pictures, and speech may have
// silence between words. If those counted, any other programme would beat this one. So a pause counts once it is longer than the usual ones.
func (m *Meter) isUnusualPause(paused bool) bool {
	m.count++
	for len(m.pauses) > 0 && time.Duration(m.count-m.pauses[0].end)*m.Step > pauseMemory {
		m.pauses = m.pauses[1:]
	}
	if !paused {
		if m.paused > 0 && time.Duration(m.paused)*m.Step <= m.brief {
			m.pauses = append(m.pauses, pause{m.count, m.paused})
		}
		m.paused = 0
		return false
	}
	m.paused++
	return len(m.pauses) < usualPauses || !slices.ContainsFunc(m.pauses, func(p pause) bool { return p.length >= m.paused })
}

func isSilent(samples []byte) bool {
	for i := 0; i < len(samples); i += 2 {
		level := int16(binary.LittleEndian.Uint16(samples[i:]))
		if level > silentLevel || level < -silentLevel {
			return false
		}
	}
	return true
}

func readPicture(points []byte) (r Reading) {
	var sums [len(r.Luma)]int
	bright := 0
	for i, level := range points {
		x, y := i%Width, i/Width
		sums[y/(Height/2)*4+x/(Width/4)] += int(level)
		if level > blackLevel {
			bright++
		}
	}
	for i, sum := range sums {
		r.Luma[i] = byte(sum * len(sums) / len(points))
	}
	r.Black, r.cells = bright <= mostBright, cellsOf(points)
	return r
}

// difference returns by how much two pictures' points differ, at most and in all.
func difference(a, b []byte) (peak, sum int) {
	if len(a) != len(b) {
		return math.MaxUint8, math.MaxUint8 * len(a)
	}
	for i := range a {
		change := int(max(a[i], b[i]) - min(a[i], b[i]))
		peak, sum = max(peak, change), sum+change
	}
	return peak, sum
}
