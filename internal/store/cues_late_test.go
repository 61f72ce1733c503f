package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
)

// c is cut off from slot 101 on, so nobody keeps the sound back for it. It is heard again once the sound of slot 106 is
// decided, with the only pictures of slot 105. Their break lasts for a second, and so is over by then.
func TestAShortBreakThatComesTooLateWithPublishedPicturesIsListedOnceInTheNextSlot(t *testing.T) {
	for name, f := range map[string]struct {
		cancelled, pictures bool
		want                []timeline.Slot
	}{
		"the pictures are published": {pictures: true, want: []timeline.Slot{107}},
		"a cancel follows in them":   {pictures: true, cancelled: true},
		"they never come":            {},
	} {
		r := newTextTrio(t)
		pair, c := r.hosts[:2], r.hosts[2]
		c.losing = true
		sound := func(from, to timeline.Slot) {
			for n := from; n < to; n++ {
				r.adaptUntil(n, r.hosts[2:], [][]Slots{picturesTrack: {{From: 105, To: 106}}})
				r.send(n, pair, soundTrack)
				r.run(5 * TickEvery)
			}
		}
		sound(103, 107)
		c.losing = false
		r.run(10 * TickEvery)
		c.signalFor(time.Second, scte35.Out, -time.Second)
		if r.run(5 * TickEvery); f.cancelled {
			c.signal(scte35.Cancel, 0)
		}
		if f.pictures {
			r.send(105, r.hosts[2:], picturesTrack)
		}
		sound(107, 111)
		r.run(6 * time.Second)
		var got []timeline.Slot
		for n := timeline.Slot(103); n < 111; n++ {
			if len(r.breaksOf(n)) > 0 {
				got = append(got, n)
			}
		}
		if !slices.Equal(got, f.want) {
			t.Errorf("%s: the break is in slots %v", name, got)
		}
	}
}
