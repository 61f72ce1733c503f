package gateway

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

const picturesPID, soundPID = 0x100, 0x101

var (
	startCode = []byte{0, 0, 0, 1}
	// MPEG-TS wants an access unit delimiter before each picture, and FLV has none.
	delimiters = map[mpegts.Coding][]byte{mpegts.H264: {0, 0, 0, 1, 9, 0xf0}, mpegts.HEVC: {0, 0, 0, 1, 0x46, 1, 0x50}}

	errPictures = errors.New("its pictures are neither H.264 nor HEVC")
	errSound    = errors.New("its sound is neither AAC nor MP3")
)

// rtmpTracks is what an RTMP sender has said of its first track of pictures, and of its first of sound. Others are passed over.
type rtmpTracks struct {
	pictures, sound *mpegts.Stream
	sets            []byte // the parameter sets, with start codes
	lengthSize      int    // the bytes before each NAL unit
	aac             *mpeg4audio.AudioSpecificConfig

	// RTMP counts milliseconds in 32 bits. This is the last count, and the time that it stands for.
	count uint32
	time  time.Duration
}

// ReadRTMP takes the next message. After an error the push is to be ended.
func (r *Remuxer) ReadRTMP(m message.Message) (err error) {
	switch m := m.(type) {
	case *message.Video:
		if m.AU != nil {
			return r.readPicture(m.DTS, m.PTSDelta, m.AU)
		}
		r.describePictures(m.AVCConfig, m.HEVCConfig)
	case *message.VideoExSequenceStart:
		if m.AVCConfig == nil && m.HEVCConfig == nil {
			return errPictures
		}
		r.describePictures(m.AVCConfig, m.HEVCConfig)
	case *message.VideoExCodedFrames:
		return r.readPicture(m.DTS, m.PTSDelta, m.Payload)
	case *message.VideoExFramesX:
		return r.readPicture(m.DTS, 0, m.Payload)
	case *message.VideoExMultitrack:
		if m.TrackID == 0 {
			return r.ReadRTMP(m.Wrapped)
		}
	case *message.Audio:
		if m.AACConfig != nil {
			r.describeSound(m.AACConfig)
		} else if m.AU != nil {
			return r.readSound(m.Codec == message.CodecMPEG4Audio, m.Codec == message.CodecMPEG1Audio, m.DTS, m.AU)
		}
	case *message.AudioExSequenceStart:
		r.describeSound(m.AACConfig)
	case *message.AudioExCodedFrames:
		return r.readSound(m.FourCC == message.FourCCMP4A, m.FourCC == message.FourCCMP3, m.DTS, m.Payload)
	case *message.AudioExMultitrack:
		if m.TrackID == 0 {
			return r.ReadRTMP(m.Wrapped)
		}
	}
	return nil
}

// describePictures takes either configuration, or neither.
func (r *Remuxer) describePictures(avc *mp4.AVCDecoderConfiguration, hevc *mp4.HvcC) {
	t := &r.rtmp
	add := func(set []byte) { t.sets = slices.Concat(t.sets, startCode, set) }
	switch {
	case avc != nil:
		t.sets, t.lengthSize = nil, int(avc.LengthSizeMinusOne)+1
		for _, set := range slices.Concat(avc.SequenceParameterSets, avc.PictureParameterSets) {
			add(set.NALUnit)
		}
		r.useStream(&t.pictures, picturesPID, mpegts.H264)
	case hevc != nil:
		t.sets, t.lengthSize = nil, int(hevc.LengthSizeMinusOne)+1
		for _, array := range hevc.NaluArrays {
			for _, set := range array.Nalus {
				add(set.NALUnit)
			}
		}
		r.useStream(&t.pictures, picturesPID, mpegts.HEVC)
	}
}

// describeSound lists AAC before its first frame, so that no encoder starts the track with silence.
func (r *Remuxer) describeSound(aac *mpeg4audio.AudioSpecificConfig) {
	if r.rtmp.aac = aac; aac != nil {
		r.useStream(&r.rtmp.sound, soundPID, mpegts.ADTS)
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
func (t *rtmpTracks) stamp(at time.Duration) timeline.PTS {
	count := uint32(at.Milliseconds())
	t.time, t.count = t.time+time.Duration(int32(count-t.count))*time.Millisecond, count
	return timeline.PTSOf(t.time)
}

func (r *Remuxer) readPicture(decoded, shownAfter time.Duration, sized []byte) error {
	t := &r.rtmp
	if t.pictures == nil || len(sized) == 0 {
		return nil // nothing can decode it
	}
	delimiter := delimiters[mpegts.Coding(t.pictures.Type)]
	data := append(make([]byte, 0, len(sized)+len(t.sets)+64), delimiter...)
	for len(sized) > 0 {
		size := 0
		for _, b := range sized[:min(t.lengthSize, len(sized))] {
			size = size<<8 | int(b)
		}
		if t.lengthSize+size > len(sized) {
			return fmt.Errorf("a picture has a NAL unit of %d bytes, with only %d left", size, len(sized))
		}
		unit := sized[t.lengthSize:][:size]
		if sized = sized[t.lengthSize+size:]; size > 0 && unit[0] != delimiter[len(startCode)] {
			data = append(append(data, startCode...), unit...)
		}
	}
	if len(data) == len(delimiter) {
		return nil
	}
	dts := t.stamp(decoded)
	u := mpegts.NewUnit(t.pictures, dts+timeline.PTSOf(shownAfter), dts, data)
	if _, isDescribed := u.Form(); u.Key && !isDescribed {
		u.Data = slices.Insert(data, len(delimiter), t.sets...)
	}
	r.take(u)
	return r.refusal
}

func (r *Remuxer) readSound(isAAC, isMP3 bool, at time.Duration, frame []byte) (err error) {
	t := &r.rtmp
	switch {
	case isMP3:
		t.aac = nil
		r.useStream(&t.sound, soundPID, mpegts.MPEGAudio)
	case !isAAC:
		return errSound
	case t.aac == nil:
		return nil // nothing can decode it
	default:
		// ADTS names only the core of HE-AAC, and a decoder finds the rest in the frames.
		core := mpeg4audio.ADTSPacket{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: t.aac.SampleRate, ChannelConfig: t.aac.ChannelConfig, AU: frame}
		if frame, err = (mpeg4audio.ADTSPackets{&core}).Marshal(); err != nil {
			return fmt.Errorf("its AAC cannot be used: %w", err)
		}
	}
	pts := t.stamp(at)
	r.take(mpegts.NewUnit(t.sound, pts, pts, frame))
	return nil
}
