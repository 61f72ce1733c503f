package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/test/openbug"
)

func TestTheFirstSubtitlesAfterASilenceAreInTimeWithTheirPictures(t *testing.T) {
	const resumed, to = 108, 112
	r := newTextTrio(t)
	for n := timeline.Slot(103); n < to; n++ {
		if r.speakUntil(n, 0, nil); n >= resumed {
			r.send(n, r.hosts, textTrack)
		}
		r.send(n, r.hosts, soundTrack, picturesTrack)
	}
	r.run(time.Second)
	for n := timeline.Slot(resumed + 1); n < to; n++ {
		r.expectSubtitles("after the first", n)
	}
	r.tb = openbug.Expect(t, "first-subtitles-after-a-silence", "are gap")
	r.expectSubtitles("the first", resumed)
}
