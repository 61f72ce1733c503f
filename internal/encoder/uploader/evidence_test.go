package uploader

import (
	"slices"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

func TestReportsHaveTheEvidenceOfCopiesThatAreHeldBack(t *testing.T) {
	r := newCrowdRig(1, func(int) int { return 0 })
	ch := r.channels[0]
	ch.cfg.Gate = config.GateAt(outcome.Corrected)
	var told []timeline.Slot
	r.State = func(_ string, reports []wire.ProgressReport) {
		told = nil
		for _, held := range reports[0].Held {
			told = append(told, timeline.Slot(held.Fingerprint))
		}
	}
	// Slot 0 is sent, the store puts slot 1 off, and slot 2 waits for the store to answer.
	r.Replied("store", []wire.Reply{{Channel: ch.topic.ID, Later: [][]wire.Pending{{{From: 1, To: 2}}}}})
	for n := range timeline.Slot(3) {
		ch.SetTime(ch.cfg.Segment.Times(n+1), true)
		r.Tick(r.now)
		ch.Track(0).Put(n, Segment{State: Complete, Body: Chunks{{1}}, Evidence: &outcome.Evidence{Measured: true, Fingerprint: uint64(n)}}, r.now)
	}
	if r.Report(r.now); told != nil {
		t.Errorf("before the gate opens, it tells of the slots %v", told)
	}
	ch.cfg.Gate = config.GateAt(outcome.Recorded)
	if r.Report(r.now + stateEvery); !slices.Equal(told, []timeline.Slot{2, 1}) {
		t.Errorf("it tells of the slots %v", told)
	}
}

func TestAFeedsCopyIsPutOffOnlyIfItsEvidenceCanGoAhead(t *testing.T) {
	r := newCrowdRig(1, func(int) int { return 0 })
	ch := r.channels[0]
	ch.cfg.Feed = &config.Feed{}
	r.Replied("store", []wire.Reply{{Channel: ch.topic.ID, Later: [][]wire.Pending{{{From: 0, To: 9}}}}})
	stated := &parcel{Segment: Segment{State: Complete, Body: &savedBody{}, Evidence: &outcome.Evidence{Measured: true}}}
	recalled := &parcel{Segment: Segment{State: Complete, Body: &savedBody{}}}
	if track := ch.Track(0); track.routeOf(stated) != nil || track.routeOf(recalled) == nil {
		t.Errorf("the one with evidence goes by %v, and the other by %v", track.routeOf(stated), track.routeOf(recalled))
	}
}
