package gateway

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/rtmp"
	"lockstep/internal/media/timeline"
)

// sequenceSet is x264's for 64x64 pictures.
const (
	sequenceSet          = "\x67\x42\xc0\x0a\xda\x10\x9b\x01\x10\x00\x00\x03\x00\x10\x00\x00\x03\x03\xc0\xf1\x22\x6a"
	pictureSet           = "\x68\xce\x3c\x80"
	keySlice, otherSlice = "\x65\x88\x84\x01", "\x41\x9a\x24\x01"
)

func pictureHeader(sequenceSets, pictureSets []string) rtmp.Message {
	body := []byte("\x17\x00\x00\x00\x00\x01\x42\xc0\x0a\xff")
	for _, sets := range [][]string{sequenceSets, pictureSets} {
		body = append(body, byte(len(sets)))
		for _, set := range sets {
			body = append(append(body, 0, byte(len(set))), set...)
		}
	}
	return rtmp.Message{Type: rtmp.Video, Body: body}
}

func picture(at uint32, units ...string) rtmp.Message {
	body := []byte("\x27\x01\x00\x00\x00")
	for _, unit := range units {
		body = append(binary.BigEndian.AppendUint32(body, uint32(len(unit))), unit...)
	}
	return rtmp.Message{Type: rtmp.Video, Time: at, Body: body}
}

func sound(at uint32, body string) rtmp.Message {
	return rtmp.Message{Type: rtmp.Audio, Time: at, Body: []byte(body)}
}

// rtmpPush returns a second of messages. Its first picture comes long after its configuration, and is no keyframe.
func rtmpPush(from time.Duration) []rtmp.Message {
	all := []rtmp.Message{pictureHeader([]string{sequenceSet}, []string{pictureSet}), sound(0, "\xaf\x00\x11\x90")}
	for i := range time.Duration(31) {
		at, slice := uint32((from + i*frame).Round(time.Millisecond).Milliseconds()), otherSlice
		if i == 1 {
			slice = keySlice
		}
		all = append(all, picture(at, slice), sound(at, "\xaf\x01\x01\x02\x03"))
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

func remuxed(t testing.TB, messages []rtmp.Message) []byte {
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
	const ffmpegsWrap = 1 << 31 * time.Millisecond
	for _, from := range []time.Duration{0, 5 * time.Hour, ffmpegsWrap - time.Second/2, 2*ffmpegsWrap - time.Second/2} {
		sent := rtmpPush(from)
		for i := 0; i < len(sent) && from < ffmpegsWrap; i++ {
			sent[i].Time %= 1 << 31
		}
		h := hear(remuxed(t, sent))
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
	for cause, m := range map[string]rtmp.Message{
		`"av01"; send H.264 or HEVC`: {Type: rtmp.Video, Body: []byte("\x90av01x")},
		`format 7"; send AAC or MP3`: sound(0, "\x72x"),
		"960 samples; send AAC-LC":   sound(0, "\xaf\x00\x11\x94"),
		"give ffmpeg -f flv":         {Type: 255},
	} {
		if err := NewRemuxer().ReadRTMP(m); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
	for cause, m := range map[string]rtmp.Message{"no parameter sets": picture(0, keySlice), "do not add up": damaged} {
		r := NewRemuxer()
		if err := r.ReadRTMP(m); err != nil || !strings.Contains(r.WhyNoPictures().Error(), cause) {
			t.Errorf("got %v and %v, want %q", err, r.WhyNoPictures(), cause)
		}
	}
	r := NewRemuxer()
	if err := r.ReadRTMP(sound(0, "\xaf\x01\x21")); err != nil || !strings.Contains(r.Media().Unused, "no sequence header") {
		t.Errorf("got %v and %+v", err, r.Media())
	}
}

func TestJunkMakesOnlyOneLossInEachStream(t *testing.T) {
	r := NewRemuxer()
	_, _ = r.ReadTS(remuxed(t, rtmpPush(0))), r.Take()
	if _ = r.ReadTS(bytes.Repeat([]byte{0x47, 0, 0}, 1000)); len(r.items) != 2 {
		t.Errorf("it makes %d items", len(r.items))
	}
}

// FuzzRemuxer gives the same bytes to both readers. Whatever comes in, only whole packets go out, and about as many as it is charged for.
func FuzzRemuxer(f *testing.F) {
	var messages []byte
	for _, m := range slices.Concat(rtmpPush(0)[:12], []rtmp.Message{{Type: rtmp.Video, Body: []byte("\x93hvc1\x00\x00\x01\x42\x01\x03\x00\x00\x01\x26\x01\xaf")}}) {
		messages = append(append(messages, byte(m.Type), byte(m.Time), byte(len(m.Body))), m.Body...)
	}
	f.Add(messages)
	f.Add(remuxed(f, rtmpPush(0)[:12]))
	f.Fuzz(func(t *testing.T, sent []byte) {
		bySRT, byRTMP := NewRemuxer(), NewRemuxer()
		_ = bySRT.ReadTS(sent)
		for rest := bytes.NewBuffer(sent); rest.Len() >= 3; {
			h := rest.Next(3)
			if byRTMP.ReadRTMP(rtmp.Message{Type: rtmp.Type(h[0]), Time: uint32(h[1]), Body: rest.Next(int(h[2]))}) != nil {
				break
			}
		}
		for _, r := range []*Remuxer{bySRT, byRTMP} {
			r.Finish()
			items, charged := r.Take(), 0
			for _, it := range items {
				charged += it.Size()
			}
			if made := len(NewFeed(timeline.NewRatio(30000, 1001)).Packets(items)); made%mpegts.PacketSize != 0 || made > 3*charged {
				t.Errorf("it made %d bytes, and was charged for %d", made, charged)
			}
		}
	})
}
