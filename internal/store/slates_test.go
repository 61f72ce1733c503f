package store

import (
	"testing"
	"time"

	"lockstep/internal/cluster/config"
	"lockstep/internal/cluster/outcome"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
)

func TestAGapNamesTheFormatOfTheMediaBeforeIt(t *testing.T) {
	r := newTrio(t)
	track := &r.ch.Tracks[0]
	track.Width, track.Height = 640, 360
	r.ch.External, r.ch.Slate = true, true
	r.restartAllAfter(0)
	const avc, hevc = 1, 2
	slots := []struct{ media, slate uint8 }{{0, 0}, {avc, 0}, {0, avc}, {hevc, 0}, {0, hevc}, {0, hevc}, {avc, 0}, {0, avc}}
	for i, slot := range slots {
		n := r.ch.First + timeline.Slot(i)
		r.deliver(n)
		for _, h := range r.hosts {
			like, fed := slate.Track{Grid: track.Grid, Width: track.Width, Height: track.Height}.In(slate.Format(slot.media))
			if !fed {
				h.Short(Ref{r.ch, 0, n}, r.now)
				continue
			}
			v := outcome.Of([]byte{byte(n)})
			v.Init = outcome.DigestOf(like.Init())
			r.check(h.Complete(Ref{r.ch, 0, n}, Copy{v, Location{First: 1, File: 2, Offset: uint32(n)}}, like.Init(), r.now))
		}
	}
	r.run(5 * time.Second)
	r.restartAllAfter(time.Minute)
	r.run(config.DefaultWaitForSite)
	for i, slot := range append(slots, slots[len(slots)-1]) {
		n := r.ch.First + timeline.Slot(i)
		got := r.hosts[0].Slots(r.ch, n, n+1)[0].Tracks[0]
		if (got.State == "gap") != (slot.media == 0) || got.Marks.Slate() != slot.slate {
			t.Errorf("slot %d is %s with the format %d; want %+v", n, got.State, got.Marks.Slate(), slot)
		}
	}
}
