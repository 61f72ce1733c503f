package origin_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/plan/config"
)

// The sums are of what the first release served as these tracks' slate/init.mp4, and as the slate of slot 1001.
func TestSlatesOfTheFirstReleaseKeepTheirBytes(t *testing.T) {
	released := [][2]string{
		{"efb9f49d638c8d30441068a9f7ead210b10e3e11565f124d7e3569768dd6608b", "8be7d859be34592d4a6b42c469760f8b85d6e84b4c7851d8f79b23375fa77da6"},
		{"2e9408b34ce2f7f63216819698bb3f6e4da32b3a07461ca5e136a52c23363a49", "f39a6af3752984e8fe2cf8709eb09e7549f9767bcd9c5922f8c5d702bfbccb2e"},
	}
	ch := newChannel()
	ch.Tracks[0].Grid, _ = timeline.NewGrid(ch.Segment, timeline.NewRatio(25, 1), timeline.Ratio{}, 25000)
	check := func(name string, track int, first []byte) {
		s := manifest.Slate(ch, track, first)
		got := [2]string{fmt.Sprintf("%x", sha256.Sum256(s.Init())), fmt.Sprintf("%x", sha256.Sum256(s.Segment(1001)))}
		if got != released[track] {
			t.Errorf("%s, track %d: the sums are %s, and were %s", name, track, got, released[track])
		}
	}
	for track := range ch.Tracks {
		ch.External = false
		check("a stand-in that has not started", track, nil)
		ch.External = true
		check("the stand-in's bytes from outside", track, picture.Init(ch, track))
		check("another encoder", track, othersInit(ch, track))
	}
}

func TestASlateOfANewTrackDecodesUnderItsInitSegment(t *testing.T) {
	ch := newChannel()
	ch.External = true
	first, err := cmaf.Canonical(othersInit(ch, 0), ch.Tracks[0].Grid.Timescale, 0)
	if err != nil || manifest.Slate(ch, 0, first).Plain {
		t.Errorf("the slate is plain, or %v", err)
	}
}

// othersInit returns an init segment as an encoder of another make sends it.
func othersInit(ch *config.Channel, track int) []byte {
	tuned := picture.NewCoder(ch, track, 0).With(picture.Setup{Tuning: 1}).Init()
	return bytes.Replace(tuned, []byte("Lockstep"), []byte("Handler1"), 1)
}
