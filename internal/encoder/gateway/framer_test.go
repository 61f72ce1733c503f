package gateway

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/rtmp"
)

var damaged = rtmp.Message{Type: rtmp.Video, Time: 33, Body: []byte("\x27\x01\x00\x00\x00\x00\x00\x00\x09\x65")}

func TestEachKeyframeHasTheNewestSetsHoweverTheyCame(t *testing.T) {
	const (
		newerSet, secondSet = "\x68\xce\x38\x80", "\x68\x53\x8f\x20" // ids 0 and 1
		// The id of this sequence set is 1, and this picture set with id 0 uses it.
		secondSequence, ofSecond   = "\x67\x42\xc0\x0a\x56\x84\x26\x40", "\x68\xa3\x8f\x20"
		sei, delimiter, laterSlice = "\x06\x05\x01\x07\x80", "\x09\xf0", "\x65\x42\x22\x10"
	)
	names := strings.NewReplacer("\x00\x00\x00\x01", "", sequenceSet, "S", secondSequence, "T", pictureSet, "p", newerSet, "n", secondSet, "2", ofSecond, "t",
		sei, "e", delimiter, "|", keySlice, "K", laterSlice, "k", otherSlice, "o")
	usual, key := pictureHeader([]string{sequenceSet}, []string{pictureSet}), picture(67, keySlice)
	raw := func(body ...string) rtmp.Message {
		return rtmp.Message{Type: rtmp.Video, Body: []byte(strings.Join(body, ""))}
	}
	for name, c := range map[string]struct {
		sent []rtmp.Message
		want string
	}{
		"several in the header":    {[]rtmp.Message{pictureHeader([]string{sequenceSet}, []string{pictureSet, secondSet}), key}, "|Sp2K"},
		"the one in use is first":  {[]rtmp.Message{pictureHeader([]string{sequenceSet, secondSequence}, []string{ofSecond}), key}, "|TStK"},
		"new in one keyframe":      {[]rtmp.Message{usual, picture(0, delimiter, newerSet, keySlice), key}, "|SnK|SnK"},
		"new in another picture":   {[]rtmp.Message{usual, picture(0, keySlice), picture(33, newerSet, otherSlice), key}, "|SpK|no|SnK"},
		"in their own message":     {[]rtmp.Message{usual, picture(67, newerSet), picture(67, sei), key}, "|SneK"},
		"a message for each slice": {[]rtmp.Message{usual, key, picture(67, laterSlice), picture(100, otherSlice)}, "|SpKk|o"},
		"with start codes, and no header": {
			[]rtmp.Message{raw("\x17\x00\x00\x00\x00"), raw("\x17\x01\x00\x00\x00", "\x00\x00\x00\x01", sequenceSet, "\x00\x00\x01", pictureSet, "\x00\x00\x01", keySlice)}, "|SpK",
		},
		"padding":           {[]rtmp.Message{usual, raw(string(key.Body), "\x00\x00")}, "|SpK"},
		"a damaged picture": {[]rtmp.Message{usual, picture(0, keySlice), damaged, key}, "|SpK|SpK"},
		"what is not used":  {[]rtmp.Message{usual, raw(), raw("\x27\x01\x00\x00\x00"), {Type: 15, Body: []byte{0, 0x0b}}, {Type: 99}, sound(0, "\xaf\x01"), key}, "|SpK"},
	} {
		got := ""
		for _, u := range hear(remuxed(t, c.sent)).pictures {
			got += names.Replace(string(u.Data))
		}
		if got != c.want {
			t.Errorf("%s gives %q, want %q", name, got, c.want)
		}
	}
}

func TestTheSetsThatAKeyframeIsGivenAreBounded(t *testing.T) {
	sent := []rtmp.Message{pictureHeader([]string{sequenceSet}, nil)}
	for id := range 127 { // each has a code of 15 bits
		set := string([]byte{0x68, 1, byte(id<<1 | 1)})
		sent = append(sent, picture(0, set+strings.Repeat("s", 4000)), picture(0, set+strings.Repeat("s", 1<<20)))
	}
	if size := len(remuxed(t, append(sent, picture(0, keySlice)))); size < 200<<10 || size > 300<<10 {
		t.Errorf("a keyframe of 4 bytes makes %d", size)
	}
}

func TestPicturesThatAreStampedAsShownKeepTheirFrames(t *testing.T) {
	// x264's for 64x64 pictures with two B-frames, which says that one is reordered.
	const reordering = "\x67\x64\x00\x0a\xac\xd1\x04\x26\xc0\x44\x00\x00\x03\x00\x04\x00\x00\x03\x00\xf0\x3c\x48\x94\x48"
	sent := []rtmp.Message{pictureHeader([]string{reordering}, []string{pictureSet}), picture(0, keySlice)}
	order := []uint32{0, 3, 1, 2, 6, 4, 5, 9, 7, 8}
	for _, n := range order[1:] {
		sent = append(sent, picture(n*100/3, otherSlice))
	}
	var got []uint32
	for _, u := range hear(remuxed(t, sent)).pictures {
		got = append(got, uint32(mpegts.Between(0, u.PTS).Round(frame)/frame))
	}
	if !slices.Equal(got, order) {
		t.Errorf("they are shown as frames %v, want %v", got, order)
	}
}

func TestSoundIsPassedOnWithOneADTSHeader(t *testing.T) {
	want := hear(remuxed(t, rtmpPush(0))).sounds[0].Data
	for _, header := range []string{"", "\xaf\x00", "\xaf\x00\x11\x90"} {
		sent := append(rtmpPush(0)[:1], sound(0, header), picture(0, keySlice), sound(0, "\xaf\x01"+string(want)))
		if got := hear(remuxed(t, sent)).sounds; len(got) != 1 || !bytes.Equal(got[0].Data, want) {
			t.Errorf("after %q the sound is %v", header, got)
		}
	}
}
