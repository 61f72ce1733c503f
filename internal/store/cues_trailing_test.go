package store

import (
	"testing"
	"time"

	"lockstep/internal/cluster/cue"
	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
)

// adaptUntil runs to the end of slot n, while the ingest adapters of some hosts state the time and owe that.
func (r *trio) adaptUntil(n timeline.Slot, fed []*host, owed [][]Slots) {
	for _, h := range r.hosts {
		h.Dismiss("encoder")
	}
	for r.now.Wall.Before(r.ch.Start(n + 1)) {
		r.run(TickEvery)
		for _, h := range fed {
			h.State(r.ch, Statement{Now: r.now.Wall.Sub(r.ch.Epoch), Owed: owed}, r.now)
		}
	}
}

// trail feeds some hosts slots 103 to 109, with pictures that come lag slots after their sound. Some of those have cues.
func (r *trio) trail(lag timeline.Slot, fed []*host, verbs map[timeline.Slot]scte35.Verb) {
	const from, to = 103, 110
	for n := timeline.Slot(from); n < to+lag; n++ {
		r.adaptUntil(n, fed, [][]Slots{picturesTrack: {{max(n-lag, from), n + 2}}})
		r.send(n, fed, soundTrack)
		r.run(10 * TickEvery)
		for _, h := range fed {
			if verb, ok := verbs[n-lag]; ok {
				h.signal(verb, r.ch.Segment.Times(n-lag)-r.ch.Segment.Times(105))
			}
		}
		if n-lag >= from {
			r.send(n-lag, fed, textTrack, picturesTrack)
		}
	}
	r.run(5 * TickEvery)
}

// breaksOf returns those of a slot, whose sound must be saved.
func (r *trio) breaksOf(n timeline.Slot) []cue.Break {
	r.tb.Helper()
	e := r.hosts[1].channels[r.ch.ID()].lead().ledger.At(n)
	if e == nil || e.Val.IsGap() {
		r.tb.Fatalf("the sound of slot %d is %v", n, e)
	}
	return cue.Unpack(e.Val.Cues)
}

// eachTrail plays pictures that trail by under a slot and by several, with every site fed and with one that is not.
func eachTrail(t *testing.T, verbs map[timeline.Slot]scte35.Verb, check func(r *trio, lag timeline.Slot, sites int)) {
	for _, lag := range []timeline.Slot{0, 2, 6, 15} {
		for _, sites := range []int{3, 2} {
			r := newTextTrio(t)
			r.trail(lag, r.hosts[3-sites:], verbs)
			check(r, lag, sites)
		}
	}
}

func TestAShortBreakThatComesWithTrailingPicturesIsListed(t *testing.T) {
	for _, sentIn := range []timeline.Slot{104, 105} {
		eachTrail(t, map[timeline.Slot]scte35.Verb{sentIn: scte35.Out}, func(r *trio, lag timeline.Slot, sites int) {
			start := r.ch.Segment.Times(105) + time.Second/2
			for n := timeline.Slot(103); n < 110; n++ {
				got, due := r.breaksOf(n), n == 105 || n == 106
				if len(got) != 0 != due || due && (got[0].Start != start || got[0].Opens != start || n == 106 && got[0].End != start+2*time.Second) {
					t.Errorf("sent in slot %d, %d behind at %d sites: slot %d has %+v", sentIn, lag, sites, n, got)
				}
			}
		})
	}
}

func TestACancelThatComesWithTrailingPicturesWithdrawsItsBreak(t *testing.T) {
	for _, sentIn := range []timeline.Slot{104, 105} {
		eachTrail(t, map[timeline.Slot]scte35.Verb{103: scte35.Out, sentIn: scte35.Cancel}, func(r *trio, lag timeline.Slot, sites int) {
			for n := timeline.Slot(103); n < 110; n++ {
				if len(r.breaksOf(n)) > 0 {
					t.Errorf("cancelled in slot %d, %d behind at %d sites: slot %d lists the break", sentIn, lag, sites, n)
				}
			}
		})
	}
}

func TestSoundThatWaitsForPicturesIsNeverGivenUp(t *testing.T) {
	for _, sites := range []int{1, 2, 3} {
		r := newTextTrio(t)
		fed := r.hosts[3-sites:]
		for n := timeline.Slot(103); n < 112; n++ {
			r.adaptUntil(n, fed, [][]Slots{picturesTrack: {{103, n + 2}}})
			r.send(n, fed, soundTrack)
		}
		r.adaptUntil(112, fed, nil)
		for n := timeline.Slot(103); n < 112; n++ {
			r.breaksOf(n)
		}
	}
}
