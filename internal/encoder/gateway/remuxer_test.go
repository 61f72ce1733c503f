package gateway

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// sequenceSet is x264's for 64x64 pictures.
var sequenceSet = []byte("\x67\x42\xc0\x0a\xda\x10\x9b\x01\x10\x00\x00\x03\x00\x10\x00\x00\x03\x03\xc0\xf1\x22\x6a")

// rtmpPush returns a second of messages. Its first picture comes long after its configuration, and is no keyframe.
func rtmpPush(from time.Duration) []message.Message {
	all := []message.Message{
		&message.Video{AVCConfig: &mp4.AVCDecoderConfiguration{
			LengthSizeMinusOne:    3,
			SequenceParameterSets: []mp4.AVCParameterSet{{NALUnit: sequenceSet}}, PictureParameterSets: []mp4.AVCParameterSet{{NALUnit: []byte{0x68, 0xce, 0x3c, 0x80}}},
		}},
		&message.Audio{AACConfig: &mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 48000, ChannelConfig: 2}},
	}
	for i := range time.Duration(31) {
		at, slice := (from+i*frame).Round(time.Millisecond)%(1<<32*time.Millisecond), byte(0x41)
		if i == 1 {
			slice = 0x65
		}
		all = append(all,
			&message.Video{ChunkStreamID: 6, FrameType: 1, Codec: message.CodecH264, PacketType: message.VideoPacketTypeAU, DTS: at, AU: []byte{0, 0, 0, 4, slice, 0x88, 0x84, byte(i) + 1}},
			&message.Audio{ChunkStreamID: 4, Codec: message.CodecMPEG4Audio, AACType: message.AudioAACTypeAU, DTS: at, AU: []byte{1, 2, 3}})
	}
	return all
}

// heard is what an encoder finds in a feed.
type heard struct {
	pictures, sounds []mpegts.Unit
	losses           int
	cues             [][]byte
}

func hear(feed []byte) (h heard) {
	d := mpegts.Demuxer{OnLoss: func(*mpegts.Stream) { h.losses++ }, OnCue: func(s []byte) { h.cues = append(h.cues, slices.Clone(s)) }}
	d.OnUnit = func(u mpegts.Unit) {
		if u.Stream.Kind == mpegts.Pictures {
			h.pictures = append(h.pictures, u)
		} else {
			h.sounds = append(h.sounds, u)
		}
	}
	_, _ = d.Write(feed)
	return h
}

func remuxed(t testing.TB, messages []message.Message) []byte {
	r := NewRemuxer()
	for _, m := range messages {
		if err := r.ReadRTMP(m); err != nil {
			t.Fatal(err)
		}
	}
	r.Finish()
	return NewFeed(timeline.NewRatio(30, 1)).Packets(r.Take())
}

func TestRTMPBecomesAFeedFromItsFirstKeyframeOn(t *testing.T) {
	for _, from := range []time.Duration{0, 5 * time.Hour, 1<<32*time.Millisecond - time.Second/2} {
		h := hear(remuxed(t, rtmpPush(from)))
		if len(h.pictures) != 30 || len(h.sounds) != 30 || h.losses > 0 {
			t.Fatalf("from %v it has %d pictures, %d sounds and %d losses", from, len(h.pictures), len(h.sounds), h.losses)
		}
		if form, _ := h.pictures[0].Form(); form.Width != 64 {
			t.Errorf("its first picture has the form %+v", form)
		}
		for i, u := range h.pictures {
			if since := mpegts.Between(h.sounds[0].PTS, u.PTS); timeline.PTSOf(since) != timeline.PTS(i*3000) {
				t.Errorf("from %v, picture %d is shown %v after the first sound", from, i, since)
			}
		}
	}
}

func TestATransportStreamKeepsItsLossesAndCues(t *testing.T) {
	sent := hear(remuxed(t, rtmpPush(0)))
	cues, cue := &mpegts.Stream{PID: 0x200, Type: 0x86}, []byte{0xfc, 0x30, 2, 7, 7}
	var muxer mpegts.Muxer
	stream := muxer.AppendTables(nil, []*mpegts.Stream{sent.pictures[0].Stream, cues})
	for i, u := range sent.pictures {
		if packets := muxer.AppendUnit(nil, u, 0); i != 10 {
			stream = append(stream, packets...)
		}
	}
	r := NewRemuxer()
	if err := r.ReadTS(muxer.AppendCue(stream, cues, cue)); err != nil {
		t.Fatal(err)
	}
	h := hear(NewFeed(timeline.Ratio{}).Packets(r.Take()))
	if len(h.pictures) != 29 || h.pictures[28].PTS != sent.pictures[29].PTS || h.losses != 1 || len(h.cues) != 1 || !bytes.Equal(h.cues[0], cue) {
		t.Errorf("it has %d pictures, %d losses and the cues %x", len(h.pictures), h.losses, h.cues)
	}
}

func TestWhatCannotBeUsedIsNamed(t *testing.T) {
	for cause, m := range map[string]message.Message{
		"neither H.264 nor HEVC": &message.VideoExSequenceStart{FourCC: message.FourCCAV1},
		"neither AAC nor MP3":    &message.Audio{Codec: message.CodecPCMA, AU: []byte{1}},
		"with only 5 left":       &message.Video{AU: []byte{0, 0, 0, 9, 0x65}},
	} {
		r := NewRemuxer()
		_ = r.ReadRTMP(rtmpPush(0)[0])
		if err := r.ReadRTMP(m); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
}

// FuzzRemuxer gives the same bytes to both readers. Whatever comes in, only whole packets go out.
func FuzzRemuxer(f *testing.F) {
	var chunks bytes.Buffer
	w := message.Writer{BW: &chunks, BCW: bytecounter.NewWriter(io.Discard)}
	w.Initialize()
	for _, m := range rtmpPush(0)[2:12] {
		if err := w.Write(m); err != nil {
			f.Fatal(err)
		}
	}
	f.Add(chunks.Bytes())
	f.Add(remuxed(f, rtmpPush(0)[:12]))
	f.Fuzz(func(t *testing.T, sent []byte) {
		bySRT, byRTMP := NewRemuxer(), NewRemuxer()
		_ = bySRT.ReadTS(sent)
		messages := message.Reader{BR: bytes.NewReader(sent), BCR: bytecounter.NewReader(nil)}
		messages.Initialize()
		_, _ = byRTMP.ReadRTMP(rtmpPush(0)[0]), byRTMP.ReadRTMP(rtmpPush(0)[1])
		next := func() (m message.Message) {
			defer func() { _ = recover() }() // as the gateway does, for the library's own faults
			m, _ = messages.Read()
			return m
		}
		for m := next(); m != nil && byRTMP.ReadRTMP(m) == nil; m = next() {
		}
		for _, r := range []*Remuxer{bySRT, byRTMP} {
			if r.Finish(); len(NewFeed(timeline.NewRatio(30000, 1001)).Packets(r.Take()))%mpegts.PacketSize != 0 {
				t.Error("it made part of a packet")
			}
		}
	})
}
