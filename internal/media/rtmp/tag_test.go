package rtmp

import (
	"fmt"
	"testing"
)

var tags = []struct {
	kind       Type
	body, want string
}{
	{Video, "\x17\x01\x00\x00\x28x", "avc1 false true 40ms x"},
	{Video, "\x2c\x01\xff\xff\xd8x", "hvc1 false false -40ms x"},
	{Video, "\x17\x00\x00\x00\x00x", "avc1 true true 0s x"},
	{Video, "\x22x", "FLV's codec 2 false false 0s x"},
	{Video, "\x90hvc1x", "hvc1 true true 0s x"},
	{Video, "\x91hvc1\x00\x00\x01x", "hvc1 false true 1ms x"},
	{Video, "\xa3avc1x", "avc1 false false 0s x"},
	{Video, "\xa7\x02\x00\x00\x00\x03avc1x", "avc1 false false 0s x"},
	{Video, "\xa6\x03avc1\x00x", "avc1 false false 0s x"},
	{Video, "\xa6\x23av01\x01\x00\x00\x01yhvc1\x00\x00\x00\x01xz", "hvc1 false false 0s x"},
	{Audio, "\xaf\x00x", "mp4a true false 0s x"},
	{Audio, "\x2fx", ".mp3 false false 0s x"},
	{Audio, "\x95\x11mp4a\x01\x00\x00\x01y\x00\x00\x00\x01x", "mp4a false false 0s x"},
	// These are passed over.
	{Video, "", ""},
	{Video, "\x27\x01\x00\x00\x00", ""},
	{Video, "\x17\x02\x00\x00\x00x", ""},
	{Video, "\x57\x00\x00\x00\x00x", ""},
	{Video, "\x94avc1colour", ""},
	{Video, "\xa6\x03av01\x01x", ""},
	{Audio, "\xaf\x01", ""},
	{Audio, "\x94mp4a\x01\x06", ""},
	{18, "\x17\x01\x00\x00\x00x", ""},
}

func TestOnlyFramesAndConfigurationsOfTheFirstTracksAreTags(t *testing.T) {
	for _, c := range tags {
		got := ""
		if tag, ok := (Message{Type: c.kind, Body: []byte(c.body)}).Tag(); ok {
			got = fmt.Sprintf("%s %v %v %v %s", tag.Codec, tag.IsConfig, tag.IsKey, tag.Offset, tag.Data)
		}
		if got != c.want {
			t.Errorf("%q gives %q, want %q", c.body, got, c.want)
		}
	}
}

func TestAConfigurationGivesEverySet(t *testing.T) {
	for data, codec := range map[string]Codec{
		"\x01...\xfd\xe2\x00\x01a\x00\x01b\x01\x00\x01c":                                      H264,
		"\x01....................\xfd\x02\x21\x00\x02\x00\x01a\x00\x01b\x22\x00\x01\x00\x01c": HEVC,
	} {
		if sets, size := (Tag{Codec: codec, Data: []byte(data)}).ParameterSets(); fmt.Sprintf("%s", sets) != "[a b c]" || size != 2 {
			t.Errorf("%s has the sets %q, and lengths of %d bytes", codec, sets, size)
		}
	}
}

func FuzzTag(f *testing.F) {
	for _, c := range tags {
		f.Add(byte(c.kind), []byte(c.body))
	}
	f.Fuzz(func(t *testing.T, kind byte, body []byte) {
		tag, ok := Message{Type: Type(kind), Body: body}.Tag()
		if !ok {
			return
		}
		sets, size := tag.ParameterSets()
		units, _ := tag.Units(max(size, 1))
		for _, unit := range append(sets, units...) {
			if len(unit) == 0 || len(unit) > len(body) {
				t.Errorf("it gives a unit of %d bytes", len(unit))
			}
		}
	})
}
