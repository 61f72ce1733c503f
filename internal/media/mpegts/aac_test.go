package mpegts

import (
	"bytes"
	"slices"
	"strings"
	"testing"
)

// bitsOf packs ones and zeros, and passes over spaces.
func bitsOf(text string) (data []byte) {
	for i, bit := range []byte(strings.ReplaceAll(text, " ", "")) {
		if i%8 == 0 {
			data = append(data, 0)
		}
		data[i/8] |= (bit - '0') << (7 - i%8)
	}
	return data
}

// stereoWithLFE is a program_config_element for 2.1 at 48 kHz, up to its comment.
const stereoWithLFE = "0000 01 0011 0001 0000 0000 01 000 0000 0 0 0 1 0000 0000"

var (
	configOfLayout = append(bitsOf("00010 0011 0000 000"+stereoWithLFE), 2, 'h', 'i')
	layoutInFrame  = append(bitsOf("101"+stereoWithLFE), 0)
)

func TestAACsWholeConfigurationReachesEachFrame(t *testing.T) {
	for name, c := range map[string]struct {
		config, layout []byte
		header         string // its profile, rate, a spare bit, and channels
	}{
		"LC":             {bitsOf("00010 0011 0010 000"), nil, "01 0011 0 010"},
		"Main":           {bitsOf("00001 0100 0110 000"), nil, "00 0100 0 110"},
		"HE":             {bitsOf("00101 0110 0010 0011 00010 000"), nil, "01 0110 0 010"},
		"a rate in full": {bitsOf("00010 1111 00000000 10111011 10000000 0001 000"), nil, "01 0011 0 001"},
		"2.1":            {configOfLayout, layoutInFrame, "01 0011 0 000"},
	} {
		a, err := ReadAAC(c.config)
		frame, want := a.Frame([]byte{0x21, 7}), bitsOf(c.header)
		if err != nil || frame[2] != want[0] || frame[3] != want[1] || adtsSize(frame) != len(frame) || !bytes.Equal(frame[adtsHeader:], append(c.layout, 0x21, 7)) {
			t.Errorf("%s gives %x (%v)", name, frame, err)
		}
		if again := new(AAC).Frame(frame); !bytes.Equal(again, frame) {
			t.Errorf("in ADTS, %s becomes %x", name, again)
		}
	}
	for cause, config := range map[string][]byte{"object type 39": bitsOf("11111 000111 0011 0010 000"), "960": bitsOf("00010 0011 0010 100"), "cut short": configOfLayout[:4]} {
		if _, err := ReadAAC(config); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
}

func TestALayoutThatOnlyTheFirstFrameHasIsGivenToEachUnit(t *testing.T) {
	a, _ := ReadAAC(configOfLayout)
	whole := a.Frame([]byte{0x21, 7, 7})
	a.layout = nil
	bare, sound := a.Frame([]byte{0x21, 7, 7}), NewStream(0x101, ADTS)
	var m Muxer
	feed := m.AppendTables(nil, []*Stream{sound})
	for _, data := range [][]byte{whole, slices.Concat(bare, bare, bare[:8]), slices.Concat(bare[8:], bare)} {
		feed = m.AppendUnit(feed, NewUnit(sound, 0, 0, data), 0)
	}
	var got [][]byte
	d := Demuxer{OnUnit: func(u Unit) { got = append(got, u.Data) }}
	_, _ = d.Write(feed)
	if want := [][]byte{whole, slices.Concat(whole, bare, bare[:8]), slices.Concat(bare[8:], whole)}; !slices.EqualFunc(got, want, bytes.Equal) {
		t.Errorf("the units are %x, want %x", got, want)
	}
}

func FuzzAAC(f *testing.F) {
	f.Add(configOfLayout, []byte{0x21, 7})
	f.Add([]byte{0x11, 0x90}, append([]byte{0xff, 0xf0, 0x4c, 0, 3, 0x1f, 0xfc, 0, 0}, layoutInFrame...))
	f.Fuzz(func(t *testing.T, config, sent []byte) {
		a, _ := ReadAAC(config)
		if frame := a.Frame(sent); frame != nil && (!isADTS(frame) || !isADTS(sent) && adtsSize(frame) != len(frame)) && len(sent) > 0 {
			t.Errorf("%x becomes %x", sent, frame)
		}
	})
}
