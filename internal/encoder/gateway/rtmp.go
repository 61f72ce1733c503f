package gateway

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/rtmp"
	"lockstep/internal/media/timeline"
)

const picturesPID, soundPID = 0x100, 0x101

var pictureCodings = map[rtmp.Codec]mpegts.Coding{rtmp.H264: mpegts.H264, rtmp.HEVC: mpegts.HEVC}

// rtmpTracks is what an RTMP sender has said of its first track of pictures, and of its first of sound.
type rtmpTracks struct {
	pictures, sound *mpegts.Stream
	framer          framer
	aac             mpegts.AAC

	// RTMP counts milliseconds in 32 bits, or in 31. This is the last count, and the time that it stands for.
	count uint32
	time  time.Duration
}

// ReadRTMP takes the next message. After an error the push is to be ended.
func (r *Remuxer) ReadRTMP(m rtmp.Message) error {
	if !m.Type.IsKnown() && r.streams == nil { // ffmpeg cuts any container into messages as if it were FLV
		return fmt.Errorf("it sent a message of type %d, which FLV does not have; give ffmpeg -f flv", m.Type)
	}
	switch tag, ok := m.Tag(); {
	case !ok:
	case tag.Type == rtmp.Video:
		r.readPicture(tag)
	default:
		r.readSound(tag)
	}
	return r.refusal
}

func (r *Remuxer) readPicture(tag rtmp.Tag) {
	t := &r.rtmp
	coding, isKnown := pictureCodings[tag.Codec]
	if !isKnown {
		r.refusal = fmt.Errorf("its pictures are %q; send H.264 or HEVC", tag.Codec)
		return
	}
	if r.useStream(&t.pictures, picturesPID, coding); t.framer.stream != t.pictures {
		t.framer = newFramer(t.pictures)
	}
	if tag.IsConfig {
		t.framer.configure(tag)
		return
	}
	switch u, err := t.framer.frame(tag, t.stamp(tag.Time)); {
	case err != nil:
		r.flaw = err
		r.lose(t.pictures)
	case u.Data != nil:
		r.take(u)
	}
}

func (r *Remuxer) readSound(tag rtmp.Tag) {
	t, frame, coding := &r.rtmp, tag.Data, mpegts.ADTS
	var err error
	switch {
	case tag.Codec == rtmp.MP3:
		coding = mpegts.MPEGAudio
	case tag.Codec != rtmp.AAC:
		r.refusal = fmt.Errorf("its sound is %q; send AAC or MP3", tag.Codec)
	case !tag.IsConfig:
		frame = t.aac.Frame(frame)
	default:
		if t.aac, err = mpegts.ReadAAC(tag.Data); err != nil {
			r.refusal = fmt.Errorf("its AAC cannot be used, since %w; send AAC-LC or HE-AAC", err)
		}
	}
	// AAC is listed before its first frame, so that no encoder starts the track with silence.
	switch r.useStream(&t.sound, soundPID, coding); {
	case tag.IsConfig || r.refusal != nil:
	case frame == nil:
		r.media.Unused = "its AAC has no sequence header, or frames of over 8 KiB, and cannot be decoded"
	default:
		pts := t.stamp(tag.Time)
		r.media.Unused = ""
		r.take(mpegts.NewUnit(t.sound, pts, pts, frame))
	}
}

// useStream sees that one of the two streams is listed with a coding.
func (r *Remuxer) useStream(s **mpegts.Stream, pid uint16, c mpegts.Coding) {
	if *s == nil || (*s).Type != byte(c) {
		*s = mpegts.NewStream(pid, c)
		r.list(slices.DeleteFunc([]*mpegts.Stream{r.rtmp.pictures, r.rtmp.sound}, func(s *mpegts.Stream) bool { return s == nil }))
	}
}

// stamp returns a message's timestamp, which goes on evenly when RTMP's count wraps.
func (t *rtmpTracks) stamp(count uint32) timeline.PTS {
	step := int32((count-t.count)<<1) >> 1
	t.time, t.count = t.time+time.Duration(step)*time.Millisecond, count
	return timeline.PTSOf(t.time)
}
