package presentation

import (
	"reflect"
	"slices"
	"testing"

	"lockstep/internal/plan/config"
)

var protectedRecord = Record{
	Keys: &KeySet{From: 30, Layout: CBCS, WrappingID: 9, Keys: []Key{
		{Class: HD, ID: [16]byte{1}, IV: [16]byte{2}, Wrapped: []byte{3}, Systems: []Signalling{{config.Widevine, []byte{4}, "<a/>", "#media", "#master"}}},
	}},
	Blackouts: []config.Blackout{{From: 40, To: config.Forever, Outputs: []string{"abroad"}}},
}

func TestARecordKeepsItsKeysAndBlackouts(t *testing.T) {
	r, err := Decode(protectedRecord.Encode())
	if err != nil || !reflect.DeepEqual(*r, protectedRecord) || !r.BlackedOut("abroad") || r.BlackedOut("live") {
		t.Errorf("it is read as %+v, %v", r, err)
	}
}

func TestATrackOfANewClassBeginsAKeyPeriod(t *testing.T) {
	ch := &config.Channel{Protect: config.Protection{Keys: config.BuiltInKeys}, Tracks: []config.Track{
		{Kind: config.Audio}, {Kind: config.Video, Width: 1280, Height: 720},
		{Kind: config.Video, Width: 1920, Height: 1080, From: 50}, {Kind: config.Video, Width: 3840, Height: 2160, From: 70},
	}}
	_, end := KeyPeriod(ch, 10)
	from, _ := KeyPeriod(ch, 80)
	if end != 70 || from != 70 || !slices.Equal(ClassesIn(ch, 70), []Class{Audio, HD, UHD}) {
		t.Errorf("one period ends at %d, and the next starts at %d with %v", end, from, ClassesIn(ch, from))
	}
}

func TestPicturesWithNoKeyOfTheirOwnDoNotTakeTheSounds(t *testing.T) {
	set := KeySet{Keys: []Key{{Class: Audio}, {Class: HD}}}
	for class, want := range []Class{Audio, HD, HD, HD} {
		if got := set.Of(Class(class)).Class; got != want {
			t.Errorf("%s has the key of %s", Class(class), got)
		}
	}
}
