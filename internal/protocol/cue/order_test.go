package cue

import (
	"slices"
	"testing"

	"lockstep/internal/media/scte35"
	"lockstep/internal/outcome"
)

func eventsOf(cues outcome.Cues) (events []uint32) {
	for _, b := range Unpack(cues) {
		events = append(events, b.Event)
	}
	return events
}

func TestBreaksThatStartTogetherAreProposedLongestFirst(t *testing.T) {
	const insert, ad, opportunity = 0, 0x30, 0x34
	type planned struct {
		kind         uint8
		start, lasts float64
	}
	for name, c := range map[string]struct {
		breaks []planned // their events count from 0
		want   []uint32
	}{
		"an advertisement in an opportunity":  {[]planned{{ad, 10, 2}, {opportunity, 10, 8}}, []uint32{1, 0}},
		"an opportunity in an advertisement":  {[]planned{{ad, 10, 8}, {opportunity, 10, 2}}, []uint32{0, 1}},
		"an advertisement of unknown length":  {[]planned{{ad, 10, 0}, {opportunity, 10, 8}}, []uint32{1, 0}},
		"an opportunity of unknown length":    {[]planned{{ad, 10, 2}, {opportunity, 10, 0}}, []uint32{1, 0}},
		"only the splice_insert has a length": {[]planned{{opportunity, 10, 0}, {insert, 10, 8}, {ad, 10, 2}}, []uint32{1, 0, 2}},
		"an earlier break stays first":        {[]planned{{ad, 10, 4}, {opportunity, 11, 8}}, []uint32{0, 1}},
		"equal lengths go by their types":     {[]planned{{opportunity, 10, 8}, {ad, 10, 8}}, []uint32{1, 0}},
	} {
		var board Board
		for event, p := range c.breaks {
			board.Learn(Pack([]Break{{Event: uint32(event), Type: p.kind, Start: seconds(p.start), Opens: seconds(p.start), Planned: seconds(p.lasts)}}))
		}
		if got := eventsOf(board.Propose(5*slot, 6*slot, Neighbours{Settled: 5 * slot})); !slices.Equal(got, c.want) {
			t.Errorf("%s: the order is %v; want %v", name, got, c.want)
		}
	}
}

func TestJoinedPartsKeepTheLongestBreakFirst(t *testing.T) {
	var board Board
	board.Hear(sent(5, scte35.Out, 1, 10.6, 2))
	board.Hear(sent(5, scte35.Out, 2, 10.6, 8))
	var before, joined outcome.Cues
	for from := 5 * slot; from < 6*slot; from += slot / 4 {
		before = board.Propose(from, from+slot/4, Neighbours{Before: before, Settled: from})
		board.Learn(before)
		joined = Merge(joined, before)
	}
	if got := eventsOf(joined); !slices.Equal(got, []uint32{2, 1}) {
		t.Errorf("the order is %v", got)
	}
}
