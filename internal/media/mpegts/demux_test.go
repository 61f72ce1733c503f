package mpegts

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"lockstep/internal/media/timeline"
)

var (
	video = &Stream{PID: 0x20, Type: typeH264}
	sound = &Stream{PID: 0x101, Type: typePrivate, descriptors: []byte{0x0a, 4, 'd', 'e', 'u', 0, 0x6a, 1, 0}}
	cues  = &Stream{PID: 0x102, Type: typeSCTE35}
	cue   = append([]byte{0xfc, 0x31, 0x2c}, make([]byte, 300)...)
)

func sample() (stream []byte, units []Unit) {
	var m Muxer
	stream = m.AppendTables(nil, []*Stream{video, sound, cues})
	for i, size := range []int{1, 164, 165, 166, 70_000, 500} {
		u := Unit{Stream: video, Timed: true, PTS: timeline.PTSWrap - 1 - timeline.PTS(i), DTS: timeline.PTS(i), Data: bytes.Repeat([]byte{syncByte}, size)}
		stream, units = m.AppendUnit(stream, u, 0), append(units, u)
	}
	return m.append(stream, cues.PID, append([]byte{0}, cue...)), units
}

func TestAStreamIsReadInPiecesOfAnySize(t *testing.T) {
	stream, want := sample()
	for _, size := range []int{1, PacketSize, Datagram, 1472} {
		var units []Unit
		var streams []*Stream
		var section []byte
		d := Demuxer{
			OnProgramme: func(all []*Stream) { streams = all }, OnUnit: func(u Unit) { units = append(units, u) },
			OnLoss: func(*Stream) { t.Error("a loss was reported") }, OnCue: func(s []byte) { section = s },
		}
		for piece := range slices.Chunk(stream, size) {
			_, _ = d.Write(piece)
		}
		if !slices.EqualFunc(units, want, func(a, b Unit) bool { return a.PTS == b.PTS && a.DTS == b.DTS && bytes.Equal(a.Data, b.Data) }) {
			t.Errorf("in pieces of %d, the units differ", size)
		}
		if len(streams) != 3 || streams[1].Kind != Sound || streams[1].Language != "deu" || !bytes.Equal(section, cue) {
			t.Errorf("in pieces of %d, the streams are %v and the cue %x", size, streams, section)
		}
	}
}

func TestKeyframesAreToldByTheirHeaders(t *testing.T) {
	for _, c := range []struct {
		stream byte
		data   string
		key    bool
	}{
		{typeH264, "\x00\x00\x01\x65\x88\x80", true},
		{typeH264, "\x00\x00\x01\x67\x64\x00\x00\x01\x41\x88\x80", true},
		{typeH264, "\x00\x00\x01\x67\x64\x00\x00\x01\x41\x9a\x80", false},
		{typeH264, "\x00\x00\x01\x41\x88\x80", false},
		{typeHEVC, "\x00\x00\x01\x40\x01\x00\x00\x01\x2a\x01\xaf", true},
		{typeHEVC, "\x00\x00\x01\x02\x01\xaf", false},
		{typeMPEG2, "\x00\x00\x01\xb3\x10\x00\x00\x01\x00\x00\x0f", true},
		{typeMPEG2, "\x00\x00\x01\x00\x00\x17", false},
	} {
		if key, _ := firstPicture(c.stream, []byte(c.data)); key != c.key {
			t.Errorf("type %#x, %x: want %v", c.stream, c.data, c.key)
		}
	}
}

func FuzzDemuxer(f *testing.F) {
	stream, _ := sample()
	f.Add(stream[2*PacketSize : 9*PacketSize])
	f.Add(stream[len(stream)-2*PacketSize:])
	f.Add([]byte{0x06, 0xe1, 0x01, 0xf0, 3, 0x6a, 1, 0})
	f.Fuzz(func(_ *testing.T, data []byte) {
		var m Muxer
		d := Demuxer{OnUnit: func(u Unit) { m.AppendUnit(nil, u.FromFrameStart(), 1) }}
		// The bytes are also tried as tables, with a sum that fits.
		table := data[:min(len(data), 1000)]
		_, _ = d.Write(m.AppendTables(nil, []*Stream{video, sound, cues}))
		_, _ = d.Write(data)
		_, _ = d.Write(m.append(nil, 0x21, section(2, append([]byte{0xff, 0xff, 0xf0, 0}, table...))))
		_, _ = d.Write(m.append(nil, 0, section(0, table)))
		_, _ = d.Write(data)
	})
}

func FuzzInsideUnits(f *testing.F) {
	f.Add(byte(typeADTS), []byte{0xff, 0xf1, 0x4c, 0x80, 0x01, 0x3f, 0xfc, 0, 0})
	f.Add(byte(typeH264), []byte("\x00\x00\x01\x06GA94\x03\x41\xff\xfc\x80\x80"))
	f.Fuzz(func(t *testing.T, streamType byte, data []byte) {
		var meter SoundMeter
		u := Unit{Stream: describe([]byte{streamType, 0, 0, 0, 0}), Timed: true, Data: data}
		if meter.Missing(u); meter.Missing(u) != 0 {
			t.Error("sound is missing between two units of one time")
		}
		u.Key = true
		form, _ := u.Form()
		form.CountFields(u.WithoutShape().AsContinuation())
		form.Order(Unit{Stream: u.Stream, Data: data})
		for p := range form.Pictures(u) {
			if p.Fields < 1 || p.Fields > 2 {
				t.Errorf("a picture has %d fields", p.Fields)
			}
		}
		if len(u.Captions())%3 != 0 {
			t.Error("a construct is cut off")
		}
	})
}

// The end of the frame before holds what looks like a header, as tones often do.
func TestSoundStartsAtAHeaderThatTheNextBearsOut(t *testing.T) {
	frame := append([]byte{0xff, 0xfd, 0x14, 0xc0}, make([]byte, 92)...) // Layer II, 32 kbit/s at 48 kHz
	whole := bytes.Repeat(frame, 3)[:250]
	for _, tail := range []string{"", "\xff\xff\xff\x00", "\xff\xfd\x24\xc0\x00\x00", "\xff\xfd\xe4\xc0\x00\x00"} {
		u := Unit{Stream: &Stream{Type: typeMPEG1Audio}, Timed: true, Data: append([]byte(tail), whole...)}
		if got := u.FromFrameStart().Data; !bytes.Equal(got, whole) {
			t.Errorf("after %q, the sound starts with %x", tail, got[:8])
		}
		var meter SoundMeter
		meter.Missing(u)
		if u.PTS = 3 * 2160; meter.Missing(u) > 0 {
			t.Errorf("after %q, three frames are not all counted", tail)
		}
	}
}

func TestJitterInTheSoundsTimestampsIsNoHole(t *testing.T) {
	const frameTicks, jitter, lostAt = 1920, 11 * 90, 1500
	var meter SoundMeter
	dice := rand.New(rand.NewPCG(1, 2))
	for i := range 2000 {
		pts := timeline.PTS(i*frameTicks + dice.IntN(2*jitter+1) - jitter)
		if i >= lostAt {
			pts += 2 * frameTicks
		}
		u := Unit{Stream: &Stream{Type: typeADTS}, Timed: true, PTS: pts, Data: []byte{0xff, 0xf1, 0x4c, 0x80, 0x01, 0x3f, 0xfc, 0, 0}}
		if missing := meter.Missing(u); missing > 0 != (i == lostAt) {
			t.Fatalf("%v is missing before frame %d", missing, i)
		}
	}
}

func TestAStepBackInTheSoundsTimestampsHidesNoLaterHole(t *testing.T) {
	var meter SoundMeter
	for i, frame := range []timeline.PTS{100, 101, 72, 73, 82} {
		u := Unit{Stream: &Stream{Type: typeADTS}, Timed: true, PTS: frame * 1920, Data: []byte{0xff, 0xf1, 0x4c, 0x80, 0x01, 0x3f, 0xfc, 0, 0}}
		if missing := meter.Missing(u); missing > 0 != (i == 4) {
			t.Errorf("%v is missing before frame %d", missing, frame)
		}
	}
}

func TestCountersThatRestartBetweenUnitsAreALossOnlyIfTimestampsCouldHideOne(t *testing.T) {
	picture := append([]byte{0, 0, 1, 1, 0x80}, bytes.Repeat([]byte{1}, 70_000)...)
	for name, c := range map[string]struct {
		untimed          bool
		cut, next, wants int
		skipped          timeline.PTS
	}{
		"a restart":               {},
		"a jump to another":       {next: 9},
		"a jump over a picture":   {next: 9, skipped: 3600, wants: 1},
		"a jump within a picture": {next: 5, cut: PacketSize, wants: 1},
		"a unit that is cut off":  {cut: PacketSize, wants: 1},
		"a stream with untimed":   {untimed: true, wants: 1},
	} {
		var m Muxer
		stream := m.AppendUnit(m.AppendTables(nil, []*Stream{video}), Unit{Stream: video, Timed: !c.untimed, Data: picture}, 0)
		stream = m.AppendUnit(stream, Unit{Stream: video, Timed: true, PTS: 3600, DTS: 3600, Data: picture}, 0)
		m.counters[video.PID] = byte(c.next)
		stream = m.AppendUnit(stream[:len(stream)-c.cut], Unit{Stream: video, Timed: true, PTS: 7200, DTS: 7200, Data: picture}, c.skipped)
		losses := 0
		d := Demuxer{OnLoss: func(*Stream) { losses++ }}
		if _, _ = d.Write(stream); losses != c.wants {
			t.Errorf("%s gives %d losses", name, losses)
		}
	}
}
