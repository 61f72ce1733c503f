package transcoder_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/wire"
)

func TestAnEncoderThatLosesAChannelKeepsTheInputOfGapsAndNoOther(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		behind int // slots
		airs   bool
	}{{0, false}, {0, true}, {5, false}, {5, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
			all.decideByCopies()
			all.play(12*perSlot+30, a)
			p := all.at[0]
			before := len(p.disk) // the feed's first slot has no sound
			for _, ffmpeg := range p.ffmpegs {
				ffmpeg.paused = c.behind > 0
			}
			all.answerAsks = nil
			all.play(c.behind*perSlot, a)

			plan := &config.Cluster{Channels: []*config.Channel{all.cfg}}
			plan.Sites[0].Stores = []config.Store{{Name: "store"}}
			p.uploader.Follow(plan, 0, "former")
			p.Close()
			p.uploader.State = func(_ string, reports []wire.ProgressReport) {
				for _, report := range reports {
					p.report = report
				}
			}
			for range 3 {
				all.frame += perSlot
				now := all.now(0)
				p.uploader.SetHostTime(now.Wall)
				p.deliver(now)
				p.uploader.Report(now.Mono)
				asked := wire.RangesOf(wire.SetOf(p.report.Asks).Intersect(span.Range(0, first+int64(all.frame/perSlot))))
				reply := wire.Reply{Channel: all.cfg.ID(), Lost: [][]wire.Pending{asked, asked}}
				if c.airs {
					reply.Aired, reply.Lost = reply.Lost, nil
				}
				p.uploader.Replied("store", []wire.Reply{reply})
			}
			_ = p.tape.Work(all.now(0).Wall.Add(time.Second), nil) // its folder never fails

			for name := range p.disk {
				if !strings.HasSuffix(name, "gap.ts") {
					t.Errorf("%s still waits", name)
				}
			}
			if c.airs && len(p.disk) != before {
				t.Errorf("%d files are left, and were %d", len(p.disk), before)
			}
			filed := p.picturesInFiles()
			for picture := 12 * perSlot; picture < a.picture-1 && !c.airs; picture++ { // nothing ends the last
				if !filed[picture] {
					t.Fatalf("picture %d is in no file", picture)
				}
			}
		})
	}
}
