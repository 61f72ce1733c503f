package rtmp

import (
	"fmt"
	"time"
)

// Codec is a FourCC of Enhanced RTMP, or else the words for one of FLV's numbers.
type Codec string

// The codecs that a push may have.
const (
	H264 Codec = "avc1"
	HEVC Codec = "hvc1"
	AAC  Codec = "mp4a"
	MP3  Codec = ".mp3"
)

var (
	videoCodecs = map[int]Codec{7: H264, 12: HEVC} // 12 is not in FLV's specification, and many cameras use it
	audioCodecs = map[int]Codec{2: MP3, 10: AAC, 14: MP3}
)

// Tag is a frame or a configuration of the first track of pictures, or of the first of sound.
type Tag struct {
	Type     Type // Audio or Video
	Time     uint32
	Codec    Codec
	IsConfig bool
	IsKey    bool          // by the sender's word
	Offset   time.Duration // from a picture's decoding to its showing
	Data     []byte        // never empty
}

// The kinds of packet that pictures and sound number alike, and those that they do not.
const (
	configPacket, framesPacket, modifierPacket = 0, 1, 7
	framesWithoutOffset, videoTracks           = 3, 6
	audioTracks                                = 5
)

// Tag returns false for all else: metadata, other tracks, and what is empty or cut short.
func (m Message) Tag() (t Tag, ok bool) {
	t, f := Tag{Type: m.Type, Time: m.Time}, fields{rest: m.Body}
	var packet int
	switch m.Type {
	case Video:
		packet = t.readVideoHeader(&f)
	case Audio:
		packet = t.readAudioHeader(&f)
	default:
		return Tag{}, false
	}
	t.IsConfig, t.Data = packet == configPacket, f.rest
	return t, len(t.Data) > 0 && (packet == configPacket || packet == framesPacket)
}

const noPacket = -1

func (t *Tag) readVideoHeader(f *fields) (packet int) {
	const enhanced, keyframe, commandFrame = 0x80, 1, 5
	first := f.number(1)
	frame, hasOffset := first>>4&7, true
	switch t.IsKey = frame == keyframe; {
	case frame == commandFrame:
		return noPacket
	case first&enhanced != 0:
		if packet = t.readEnhanced(f, first&15, videoTracks); packet == framesWithoutOffset {
			return framesPacket
		}
		hasOffset = packet == framesPacket
	case videoCodecs[first&15] != "":
		t.Codec, packet = videoCodecs[first&15], f.number(1)
	default:
		t.Codec = Codec(fmt.Sprint("FLV's codec ", first&15))
		return framesPacket
	}
	if hasOffset {
		t.Offset = time.Duration(int32(f.number(3)<<8)>>8) * time.Millisecond
	}
	return packet
}

func (t *Tag) readAudioHeader(f *fields) (packet int) {
	const enhanced = 9
	first := f.number(1)
	switch t.Codec = audioCodecs[first>>4]; {
	case first>>4 == enhanced:
		return t.readEnhanced(f, first&15, audioTracks)
	case t.Codec == AAC:
		return f.number(1)
	case t.Codec == "":
		t.Codec = Codec(fmt.Sprint("FLV's format ", first>>4))
	}
	return framesPacket
}

// readEnhanced reads Enhanced RTMP's header, and leaves only the bytes of track 0.
func (t *Tag) readEnhanced(f *fields, packet, tracksPacket int) int {
	const oneTrack, manyCodecs, longModifier = 0, 2, 256
	for packet == modifierPacket {
		size := f.number(1) + 1
		if size == longModifier {
			size = f.number(2) + 1
		}
		f.take(size)
		packet = f.number(1) & 15
	}
	if packet != tracksPacket {
		t.Codec = Codec(f.take(4))
		return packet
	}
	kinds := f.number(1)
	layout := kinds >> 4
	for isFirst := true; !f.isShort; isFirst = false {
		if isFirst || layout == manyCodecs {
			t.Codec = Codec(f.take(4))
		}
		track := f.number(1)
		size := len(f.rest)
		if layout != oneTrack {
			size = f.number(3)
		}
		if data := f.take(size); track == 0 {
			f.rest = data
			return kinds & 15
		}
	}
	return noPacket
}

// fields reads bytes in turn. Past their end it gives zeros.
type fields struct {
	rest    []byte
	isShort bool
}

func (f *fields) take(count int) (taken []byte) {
	if count > len(f.rest) {
		f.rest, f.isShort = nil, true
		return nil
	}
	taken, f.rest = f.rest[:count], f.rest[count:]
	return taken
}

func (f *fields) number(size int) (n int) {
	for _, b := range f.take(size) {
		n = n<<8 | int(b)
	}
	return n
}
