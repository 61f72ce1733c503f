package store

import (
	"errors"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

func TestNoTrackIsWithheldWhileAnEarlierReleaseWouldListIt(t *testing.T) {
	r := newTrio(t)
	grid := r.ch.Tracks[0].Grid
	r.ch.Tracks = []config.Track{{Name: "a", Kind: config.Audio, Grid: grid}, {Name: "v", Kind: config.Video, Grid: grid}}
	r.ch.Protect.Keys, r.cluster.Gate = "file", config.GateAt(outcome.Presented)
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
	air(100, 104)
	if ch := r.hosts[0].news(); ch.keys.Lacking() || ch.FirstUnknown() != 100 {
		t.Fatalf("with the gate shut, it lacks all keys: %v, and has decided up to slot %d", ch.keys.Lacking(), ch.FirstUnknown())
	}
	r.hosts[0].OpenGate(outcome.Corrected)
	air(104, 107)
	if undecided := r.hosts[0].news().FirstUnknown(); undecided < 105 {
		t.Errorf("with it open, slot %d is undecided", undecided)
	}
}
