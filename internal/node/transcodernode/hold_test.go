package transcodernode

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

func TestAnInputIsHeldFromShortlyBeforeAChannelUntilItsEnd(t *testing.T) {
	const udp, srt = "udp://:5000", "srt://:5000?mode=listener"
	book := func(input string, from, to timeline.Slot) *booking {
		address, _ := config.ParseFeedAddress(input)
		return &booking{cfg: &config.Channel{Epoch: time.Unix(0, 0), Segment: timeline.NewRatio(1, 1), First: from, End: to}, address: address}
	}
	for _, c := range []struct {
		name           string
		next           string // the input of a match from 2010 on. The one before has UDP from 1000 to 2000.
		now, began     int64
		finished       bool
		first, follows bool
	}{
		{name: "long before", next: udp, now: 900},
		{name: "when a feed that is ahead may bring the first slot", next: udp, now: 935, first: true},
		{name: "as one socket serves both", next: udp, now: 1990, first: true, follows: true},
		{name: "while the next would need the port", next: srt, now: 1990, first: true},
		{name: "until a late feed has passed the end", next: udp, now: 2030, first: true, follows: true},
		{name: "when a feed has jumped past the end", next: udp, now: 1950, finished: true, first: true, follows: true},
		{name: "once it has", next: srt, now: 2004, finished: true, follows: true},
		{name: "at a restart, to see whether it has", next: udp, now: 2030, began: 2029, finished: true, first: true, follows: true},
		{name: "at a restart, with the next on air", next: srt, now: 2030, began: 2029, finished: true, follows: true},
		{name: "at a restart long after", next: udp, now: 2100, began: 2100, follows: true},
	} {
		first, follows := book(udp, 1000, 2000), book(c.next, 2010, config.Forever)
		first.finished, first.began = c.finished, time.Unix(c.began, 0)
		assignInputs([]*booking{follows, first}, time.Unix(c.now, 0), time.Minute)
		if first.holds != c.first || follows.holds != c.follows {
			t.Errorf("%s: the first holds: %t, and the next: %t", c.name, first.holds, follows.holds)
		}
	}
}
