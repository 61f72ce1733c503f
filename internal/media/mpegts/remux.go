package mpegts

import "lockstep/internal/media/timeline"

// This file has what it takes to make a transport stream of another container's frames, or to pass one on with its cues and its losses.

// Coding is a stream type of ISO 13818-1.
type Coding byte

// The codings that NewStream knows.
const (
	H264      Coding = typeH264
	HEVC      Coding = typeHEVC
	ADTS      Coding = typeADTS
	MPEGAudio Coding = typeMPEG1Audio
)

// NewStream returns a stream with no descriptors.
func NewStream(pid uint16, c Coding) *Stream {
	if c == H264 || c == HEVC {
		return &Stream{PID: pid, Type: byte(c), Kind: Pictures}
	}
	return &Stream{PID: pid, Type: byte(c), Kind: Sound}
}

// NewUnit returns a picture with start codes, or whole frames of sound.
func NewUnit(s *Stream, pts, dts timeline.PTS, data []byte) Unit {
	const firstSound, firstPictures = 0xc0, 0xe0
	u := Unit{Stream: s, Timed: true, PTS: pts & (timeline.PTSWrap - 1), DTS: dts & (timeline.PTSWrap - 1), Data: data, id: firstSound}
	if s.Kind == Pictures {
		u.id = firstPictures
		u.Key, _ = firstPicture(s.Type, data)
	}
	return u
}

// DecodeTimes supplies them for pictures that are stamped only with when they are shown, as a Demuxer does.
type DecodeTimes struct {
	order decodeOrder
	form  Form
}

// Of takes each picture in the order of decoding.
func (d *DecodeTimes) Of(u Unit) timeline.PTS {
	if form, ok := u.Form(); ok {
		d.form = form
	}
	return d.order.decodeTime(u, d.form)
}

// AppendLoss appends a packet at which a Demuxer reports a loss in the stream.
func (m *Muxer) AppendLoss(dst []byte, s *Stream) []byte {
	const transportError = 0x80
	dst = append(dst, syncByte, transportError|byte(s.PID>>8), byte(s.PID), 0x10)
	return append(dst, stuffing[:PacketSize-4]...)
}

// AppendCue appends an SCTE-35 section.
func (m *Muxer) AppendCue(dst []byte, s *Stream, section []byte) []byte {
	return m.append(dst, s.PID, append([]byte{0}, section...))
}

// Finish gives the units that were waiting for the next to start, once the stream has ended. One that may be cut short is left out.
func (d *Demuxer) Finish() {
	for _, state := range d.pids {
		if state.open && state.stream.Kind != Cues && state.endsUnit() {
			d.finish(state)
		}
	}
	d.release()
}
