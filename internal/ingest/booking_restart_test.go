package ingest

import (
	"testing"

	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func TestAnInitSegmentOutlastsAMovedStartAndThenARestart(t *testing.T) {
	r := newRig(t, true)
	r.put(video, r.own[video])
	r.rebook(func(ch *config.Channel) { ch.First++ })
	clear(r.own[:]) // the store begins the channel afresh
	r.restart()
	if _, err := r.upload(video, 13, frames(960, 1019)); err != nil {
		openbug.Expect(t, "restart-after-a-moved-start", "init segment").Error(err)
		r.events = nil
		r.put(video, goodInit, frames(960, 1019))
	}
	r.expect("complete 16")
}
