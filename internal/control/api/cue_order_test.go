package api

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
)

func TestABreakIsCalledOffThoughTheChannelsTimeStandsStillOrGoesBack(t *testing.T) {
	const s = time.Second
	// All are by the hosts' clocks, from the start. The source is found to be 40 s late just before the break is called off.
	for _, test := range []struct{ fired, due, recalled time.Duration }{{-6 * s, 0, 3 * s}, {0, 0, 3 * s}, {0, 8 * s, 3 * s}, {60 * s, 80 * s, 61 * s}} {
		c := newCluster(t, planText(1, ""))
		c.book("match", `"priority": 1`)
		c.wait(time.Hour + test.fired)
		c.operator().expect(201, "POST /v1/channels/match/cues", `{"duration": "30s", "start": `+c.in(test.due-test.fired)+`}`)
		c.wait(test.recalled - test.fired)
		late := SourceTimes{"match": -40 * s}
		c.must(c.members[0].NoteSourceTimes(t.Context(), late, late))
		c.operator().expect(200, fmt.Sprint("DELETE /v1/channels/match/cues/", c.plan().Channel("match").Cues[0].Event), "")

		ch, board := c.shareOf("a-store-0").Cluster(&config.Cluster{}).Channel("match"), new(cue.Board)
		for _, signal := range cue.Fired(ch, ch.Cues[0]) {
			board.Hear(signal)
		}
		start := ch.Start(ch.First).Sub(ch.Epoch)
		if breaks := cue.Unpack(board.Propose(start, start+time.Hour, cue.Neighbours{Settled: start})); len(breaks) > 0 {
			t.Errorf("%+v: the board has %+v", test, breaks)
		}
	}
}
