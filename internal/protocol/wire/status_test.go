package wire

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"testing"
)

// These are what the second release wrote in place of a Status, with the test's topic. Only the first is still read.
var releasedHints = []string{
	"1e12110000000000000022000000000000000501",
	"1f1211000000000000002200000000000000020e",
	"221211000000000000002200000000000000020e",
	"201b110000000000000022000000000000008080c58bc6d10106030412",
	"2315110000000000000022000000000000000200000e12",
}

func TestAStatusAndTheSecondReleasesEjectionReadAsEachOther(t *testing.T) {
	var body []byte
	for _, text := range releasedHints {
		var err error
		if body, err = hex.AppendDecode(body, []byte(text)); err != nil {
			t.Fatal(err)
		}
	}
	want := []Item{{topic, &Status{Encoder: EncoderOnTime, Hints: Hints{Ejects: 5}}}}
	if _, items, err := Open(Seal(header, body)); err != nil || !reflect.DeepEqual(items, want) {
		t.Errorf("read %+v, %v", items, err)
	}
	const fields = 2 // after the kind and the frame's length
	ejection := body[:len(releasedHints[0])/2]
	status := Append(nil, topic, &Status{Serial: 9, Encoder: EncoderOnTime, Hints: Hints{Ejects: 5}})
	if status[0] != ejection[0] || !bytes.HasPrefix(status[fields:], ejection[fields:]) {
		t.Errorf("%x does not begin as %x", status, ejection)
	}
}

func TestAHeaderSaysHowLongItsSenderHasBeenPaused(t *testing.T) {
	want := header
	want.Paused = 7
	if got, _, err := Open(Seal(want, nil)); err != nil || got != want || got.Uptime() != header.Sent+7 {
		t.Errorf("%+v is read as %+v, %v", want, got, err)
	}
}

func TestAHeaderSaysThatItsSenderIsPaired(t *testing.T) {
	want := header
	want.Paired = true
	if got, _, err := Open(Seal(want, nil)); err != nil || got != want {
		t.Errorf("%+v is read as %+v, %v", want, got, err)
	}
}

func TestAHeaderSaysThatItsSendersDiskIsSlow(t *testing.T) {
	want := header
	want.SlowDisk = true
	if got, _, err := Open(Seal(want, nil)); err != nil || got != want {
		t.Errorf("%+v is read as %+v, %v", want, got, err)
	}
}
