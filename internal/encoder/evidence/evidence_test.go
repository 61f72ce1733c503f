package evidence

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"
)

const frame = 40 * time.Millisecond

// payloadOf decodes pictures in the order 0 2 1 4 3 and so on, with a keyframe at every tenth. The one numbered cut lacks a byte.
func payloadOf(from, to, cut int) *Payload {
	p := &Payload{}
	for i := from; i < to; i++ {
		shown := max(i+i%2*2-1, 0)
		data := fmt.Append(nil, "picture ", shown)
		if shown == cut {
			data = data[1:]
		}
		p.Add(time.Duration(shown)*frame, shown%10 == 0, data)
		p.Forget(time.Duration(min(i, 24)) * frame)
	}
	return p
}

func TestAFingerprintCoversJustWhatASlotIsDecodedFrom(t *testing.T) {
	of := func(p *Payload) string { return fmt.Sprint(p.Of(25*frame, 33*frame)) }
	whole := of(payloadOf(0, 60, -1))
	if late := of(payloadOf(19, 35, -1)); late != whole {
		t.Errorf("a site that began later has %s, want %s", late, whole)
	}
	for cut := range 60 {
		needed := 19 <= cut && cut <= 34 // 19 is decoded after the keyframe, and 33 is predicted from 34
		if differs := of(payloadOf(0, 60, cut)) != whole; differs != needed {
			t.Errorf("damage to picture %d changes the fingerprint: %v", cut, differs)
		}
	}
}

// watch gives a meter one flat picture for each digit, and returns a letter for each reading.
func watch(levels string) string {
	m, seen := PictureMeter(frame), ""
	for i, digit := range []byte(levels) {
		picture := bytes.Repeat([]byte{(digit - '0') * 28}, m.Size)
		picture[i] += 10 // the noise of coding
		switch r := m.Read(picture); {
		case r.Black:
			seen += "B"
		case r.Frozen:
			seen += "F"
		default:
			seen += "."
		}
	}
	return seen
}

func TestPicturesAreBlackOrFrozenFromTheFirstThatIs(t *testing.T) {
	for levels, want := range map[string]string{
		"1230004":                  "...BBB.",
		"111111222222333333444444": ".FFFFF.FFFFF.FFFFF.FFFFF", // stirred by each keyframe
		"1233334":                  "...FFF.",
		"112223344455666666":       ".F.FF.F........FFF", // film, which then freezes
	} {
		if got := watch(levels); got != want {
			t.Errorf("%s reads as %s, want %s", levels, got, want)
		}
	}
}

func TestASlotsLastPictureIsJudgedByThoseAfterIt(t *testing.T) {
	for levels, want := range map[string]string{
		"1234|":           "unknown",
		"1234|5":          "moves",
		"1234|55":         "moves",
		"1239|9":          "stays",
		"1230|0":          "moves",   // black needs no repeat
		"11222334449|99":  "unknown", // film
		"11222334449|995": "moves",
		"11222334449|999": "stays",
	} {
		var rs Readings
		m, end := PictureMeter(frame), time.Duration(strings.Index(levels, "|"))*frame
		for i, digit := range []byte(strings.Replace(levels, "|", "", 1)) {
			rs.Add(time.Duration(i)*frame, time.Duration(i+1)*frame, m.Read(bytes.Repeat([]byte{(digit - '0') * 28}, m.Size)))
		}
		stays, known := rs.StaysAfter(end)
		if stays != (want == "stays") || known != (want != "unknown") {
			t.Errorf("%s: stays is %v and known is %v, want %s", levels, stays, known, want)
		}
	}
}

func TestSoundIsSilentOnlyIfEveryChannelIs(t *testing.T) {
	for samples, want := range map[string]bool{"\x05\x00\xfb\xff": true, "\x00\x00\x00\x01": false, "\x00\x80\x00\x00": false} {
		if SoundMeter(48000, 2).Read([]byte(strings.Repeat(samples, Block))).Silent != want {
			t.Errorf("% x: want silent %v", samples, want)
		}
	}
}

func TestReadingsAreSummedForTheirSlot(t *testing.T) {
	var rs Readings
	for i := range 100 {
		rs.Add(time.Duration(i)*frame, time.Duration(i+1)*frame, Reading{Black: i >= 49, Frozen: i == 3 || i == 4, Luma: [8]byte{byte(i)}})
	}
	if e := rs.Of(0, 2*time.Second); e.Black != 40 || e.Frozen != 80 || e.Luma[0] != 24 {
		t.Errorf("got %+v", e)
	}
}
