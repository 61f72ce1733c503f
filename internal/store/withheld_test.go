package store

import (
	"errors"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

func TestAKeylessTrackIsAGapOnEitherSideOfTheGate(t *testing.T) {
	r := newTrio(t)
	grid := r.ch.Tracks[0].Grid
	r.ch.Tracks = []config.Track{{Name: "a", Kind: config.Audio, Grid: grid}, {Name: "v", Kind: config.Video, Grid: grid}}
	r.ch.Protect.Keys, r.cluster.Gate = "file", config.GateAt(outcome.OldestPeer)
	for _, h := range r.hosts {
		h.saved = Saved{Batches: [][]byte{new(Store).appendSelf(nil)}}
		h.mustOpen()
	}
	air := func(from, to timeline.Slot) {
		for n := from; n < to; n++ {
			r.speakUntil(n, 0, nil)
			r.send(n, r.hosts, soundTrack, picturesTrack)
			for _, h := range r.hosts {
				for _, asked := range h.KeyRequests(1, "") {
					soundOnly := &presentation.KeySet{From: asked.From, WrappingID: 1, Keys: []presentation.Key{{Class: presentation.Audio, ID: [16]byte{1}}}}
					h.PutKeys(asked, soundOnly, presentation.LackingClassError{Cause: errors.New("no key for pictures")}, r.now)
				}
			}
		}
	}
	for i := range 2 {
		last := 103 + 4*int64(i)
		air(last-3, last+1)
		r.run(time.Second / 2)
		ch := r.hosts[0].news()
		row, decided := ch.RowFrom(last, last+1)
		if !decided {
			t.Fatalf("slot %d is undecided", last)
		}
		record, err := presentation.Decode(ch.Tracks[row.RecordName().Track].Init(row.Record()))
		r.check(err)
		if !record.Withholds(r.ch, picturesTrack) {
			t.Errorf("slot %d does not withhold its pictures", last)
		}
		r.hosts[0].OpenGate(outcome.Newest)
	}
}
