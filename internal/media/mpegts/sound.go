package mpegts

import (
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/ac3"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/eac3"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg1audio"

	"lockstep/internal/media/timeline"
)

// soundHeader is enough of any frame of sound to tell its size and length.
const soundHeader = 8

// SoundMeter finds missing frames of one stream's sound, by holding what each unit plays against the next
// one's timestamp. Steps alone would not show them, since a unit may have any number of frames.
type SoundMeter struct {
	pts    timeline.PTS  // of the newest unit that had one
	played time.Duration // by the frames that have begun since
	frame  time.Duration // the length of the newest
	step   time.Duration // how far that timestamp was after where the one before put the sound
	early  time.Duration // how far it was before where those just before it put the sound
	skip   int           // bytes of that frame that are still to come
	head   []byte        // or too few to read a header from
}

// Missing takes the stream's next unit, and returns how much sound is missing before it. Less than a
// frame counts as none, since a splice leaves that. So does a hole in a codec whose frames it cannot read.
func (m *SoundMeter) Missing(u Unit) (missing time.Duration) {
	data := slices.Concat(m.head, u.Data)
	at := m.walk(u.Stream, data, m.skip, len(m.head))
	if u.Timed {
		// A long step that makes up for a short one is jitter. That credit is a frame at most, and fades,
		// or a step back or drift would hide a hole.
		m.step = Between(m.pts, u.PTS) - m.played
		hole := m.step - m.early
		if m.played == 0 {
			m.step, hole = 0, 0
		}
		if m.early = min(max(-hole, 0)*15/16, m.frame); hole > m.frame*7/8 {
			missing = hole
		}
		if missing > 0 || m.played == 0 {
			at = len(m.head) + u.frameStart()
		}
		m.pts, m.played = u.PTS, 0
	}
	at = m.walk(u.Stream, data, at, len(data))
	m.skip, m.head = max(at-len(data), 0), data[min(at, len(data)):]
	return missing
}

// Step returns how much later the newest timestamp is than the frames since the one before have played. It is 0 if none could be read.
func (m *SoundMeter) Step() time.Duration { return m.step }

// walk counts the frames that begin in data[at:end], and returns where the next may.
func (m *SoundMeter) walk(s *Stream, data []byte, at, end int) int {
	for at < end && at+soundHeader <= len(data) {
		size, length := s.soundFrame(data[at:], m.frame)
		if at, m.played = at+max(size, 1), m.played+length; length > 0 {
			m.frame = length
		}
	}
	return at
}

// FromFrameStart returns a unit of sound without what it holds of a frame that began in the unit before.
// Its timestamp is already that of the first frame to begin in it.
func (u Unit) FromFrameStart() Unit {
	u.Data = u.Data[u.frameStart():]
	return u
}

// frameStart returns where the most frames in a row start, since a frame's own bytes can look like a header.
// That is 0 in a codec whose frames it cannot read, and those start one with each unit.
func (u Unit) frameStart() (start int) {
	const enough = 4
	most := 0
	for first := 0; first < len(u.Data) && most < enough; first++ {
		frames := 0
		for at := first; at+soundHeader <= len(u.Data) && frames < enough; frames++ {
			size, _ := u.Stream.soundFrame(u.Data[at:], 0)
			if at += size; size == 0 {
				frames = 0
				break
			}
		}
		if frames > most {
			start, most = first, frames
		}
	}
	return start
}

var aacRates = [16]int{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350}

// soundFrame returns the bytes and the length of the frame that h starts with, or zeros if it starts none.
func (s *Stream) soundFrame(h []byte, last time.Duration) (size int, length time.Duration) {
	var mpeg mpeg1audio.FrameHeader
	var plain ac3.SyncInfo
	var enhanced eac3.SyncInfo
	switch {
	case s.Type == typeADTS && h[0] == 0xff && h[1]&0xf6 == 0xf0:
		return adtsSize(h), lasts(1024*int(h[6]&3+1), aacRates[h[2]>>2&15])
	case s.Type == typeLATM && h[0] == 0x56 && h[1]&0xe0 == 0xe0:
		if h[3]&0xc0 == 0 { // it brings a configuration, of version 0; other frames go by the last
			last = lasts(1024*int(h[3]&31<<1|h[4]>>7+1), aacRates[h[5]&7<<1|h[6]>>7])
		}
		return 3 + int(h[1]&31)<<8 + int(h[2]), last
	case s.dolby && enhanced.Unmarshal(h) == nil:
		if enhanced.Strmtyp == 1 || enhanced.Substreamid != 0 {
			return enhanced.FrameSize(), 0 // more channels or programmes for the same time
		}
		return enhanced.FrameSize(), lasts(256*enhanced.NumBlocks(), enhanced.SampleRate())
	case s.dolby && plain.Unmarshal(h) == nil:
		return plain.FrameSize(), lasts(1536, plain.SampleRate())
	case (s.Type == typeMPEG1Audio || s.Type == typeMPEG2Audio) && mpeg.Unmarshal(h) == nil:
		size = mpeg.SampleCount()/8*mpeg.Bitrate/mpeg.SampleRate + int(h[2]>>1&1) // with its byte of padding
		return size, lasts(mpeg.SampleCount(), mpeg.SampleRate)
	}
	return 0, 0
}

func lasts(samples, rate int) time.Duration {
	if rate == 0 {
		return 0
	}
	return time.Duration(samples) * time.Second / time.Duration(rate)
}
