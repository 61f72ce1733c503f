package wire

import (
	"testing"
)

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
