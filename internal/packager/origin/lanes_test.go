package origin_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
)

// floodWithCuts asks for so many old segments of a break, each said to have 4 MiB. Reading any takes 20 ms.
func (r *rig) floodWithCuts(count timeline.Slot, viewer func(*call) web.Replier) (calls []*call) {
	opens, g := r.edge-count-2*window, &r.ch.Tracks[0].Grid
	r.splitAt(opens)
	r.statedSize = 4 << 20
	r.publish(0, time.Hour)
	for n := opens + 1; n <= opens+count; n++ {
		c := &call{rig: r, target: uk(fmt.Sprint("/live/news/360p/cut/", opens, "/", g.Name(n), ".m4s"))}
		r.origin.Serve(&web.Request{Path: []byte(c.target), Arrived: r.now().Mono}, viewer(c))
		calls = append(calls, c)
	}
	synctest.Wait()
	return calls
}

func TestRewindsHoldFewCutsAtOnceAndNoLiveCutWaitsForThem(t *testing.T) {
	simulate(t, func(r *rig) {
		const flood = 100
		r.floodWithCuts(flood, func(c *call) web.Replier { return c })
		if held := r.storeReads.Load(); held != 8 {
			t.Errorf("%d segments of 4 MiB are being read", held)
		}
		opens := r.edge - flood - 2*window
		r.get(uk(fmt.Sprint("/live/news/360p/cut/", opens, "/", r.ch.Tracks[0].Grid.Name(r.edge), ".m4s"))).is(http.StatusOK)
		r.pass(10 * time.Second)
	})
}

// leavingCall is a request that its viewer may cancel.
type leavingCall struct {
	*call
	left *atomic.Bool
}

func (c leavingCall) IsCancelled() bool { return c.left.Load() }

func TestACutIsNotMadeOnceAllItsViewersHaveLeft(t *testing.T) {
	simulate(t, func(r *rig) {
		var left atomic.Bool
		calls := r.floodWithCuts(100, func(c *call) web.Replier { return leavingCall{c, &left} })
		for _, c := range calls[:20] {
			r.send(c.target)
		}
		synctest.Wait()
		left.Store(true)
		r.pass(10 * time.Second)
		cancelled := 0
		for _, c := range calls {
			if c.response.Load().Status == web.Cancelled.Status {
				cancelled++
			}
		}
		if reads := r.storeReads.Load(); reads < 20 || reads > 28 || cancelled < 92 {
			t.Errorf("%d segments were read for 20 viewers who stayed, and %d requests ended as cancelled", reads, cancelled)
		}
	})
}

func TestRewindsIntoOneBreakShareItsSegments(t *testing.T) {
	simulate(t, func(r *rig) {
		opens, name := r.edge-50, r.ch.Tracks[0].Grid.Name(r.edge-20)
		r.splitAt(opens)
		early, late := r.get(uk(fmt.Sprint("/live/news/360p/cut/", opens+1, "/", name, ".m4s"))), r.get(uk(fmt.Sprint("/live/news/360p/cut/", opens+2, "/", name, ".m4s")))
		if &early.is(http.StatusOK).Body[0] != &late.is(http.StatusOK).Body[0] {
			t.Error("each name has its own copy")
		}
	})
}

// The rewinds wait for a region that answers nothing, and fill their pool.
func TestNoLivePlaylistWaitsBehindRewinds(t *testing.T) {
	for name, output := range map[string]config.Output{
		"split": {Breaks: config.Breaks{Split: true}}, "window": {Window: time.Hour}, "delay": {Delay: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.alike, r.lowWatermark, r.elsewhere = true, r.edge-window, r.edge-5000
				r.openGate()
				r.addOutput(output)
				for n := range timeline.Slot(8200) {
					r.send(playlist + "?start=" + r.timeOf(r.edge-6000-n))
				}
				r.get(uk(playlist)).is(http.StatusOK)
				r.pass(25 * time.Second)
			})
		})
	}
}

// longWindow gives the channel a break every few minutes, some gaps, and an output with a window.
func (r *rig) longWindow(length time.Duration, breaks config.Breaks, random *rand.Rand) {
	r.openGate()
	plain := r.rows(r.edge, r.edge+1)[0].Tracks
	period, lost := 150+random.Int64N(200), 400+random.Int64N(400)
	r.tracksAt = func(n timeline.Slot) []outcome.Choice {
		row := []outcome.Choice{plain[0], plain[1]}
		opens := r.ch.Segment.Times(n-n%period) + 700*time.Millisecond
		switch b := (cue.Break{Start: opens, Opens: opens, Planned: 2 * time.Minute}); {
		case n%period < 60:
			row[1].Cues = cue.Pack([]cue.Break{b})
		case n%period == 60:
			b.End, b.Closes = opens+b.Planned, opens+b.Planned
			row[1].Cues = cue.Pack([]cue.Break{b})
		}
		if n%period%60 == 0 {
			row[0].Keyframes = outcome.KeyframesAt(21)
		}
		if n%lost < 3 {
			row[0].Value = outcome.Value{}
		}
		return row
	}
	r.addOutput(config.Output{Window: length, Breaks: breaks})
}

func TestALongPlaylistIsTheSameWhicheverBlocksAreKept(t *testing.T) {
	for seed, breaks := range []config.Breaks{{}, {Split: true}, {Interstitials: "https://ads.example/list"}} {
		simulate(t, func(r *rig) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			r.ch.Slate = seed == 0
			r.longWindow(time.Hour, breaks, random)
			for step := range 40 {
				r.publish(1+random.Int64N(40), time.Hour)
				for _, path := range []string{uk(playlist), uk("/live/news/360p/iframe/media.m3u8"), uk(playlist) + "?start=" + r.timeOf(r.edge-1100-random.Int64N(600))} {
					if !bytes.Equal(r.get(path, gzipped).is(http.StatusOK).Body, r.get(path).is(http.StatusOK).Body) {
						t.Fatalf("at step %d, %s has another text in blocks", step, path)
					}
				}
			}
			warm := r.get(uk(playlist), gzipped).is(http.StatusOK).ETag
			r.start()
			r.addOutput(config.Output{Window: time.Hour, Breaks: breaks})
			equal(t, "the tag at a packager that has kept nothing", r.get(uk(playlist), gzipped).is(http.StatusOK).ETag, warm)
		})
	}
}

// The stores take 20 ms to answer, and every segment of the live window is asked for at once.
func TestLiveReadsAndEncryptionsHoldABoundedNumberOfBytes(t *testing.T) {
	for _, keys := range []string{"", config.BuiltInKeys} {
		simulateProtected(t, nil, func(r *protectedRig) {
			r.ch.Protect.Keys = keys
			view := r.view(lease)
			maps.Copy(view.Inits, r.named)
			for _, row := range view.Rows {
				row.Tracks[0].Size = 32 << 20
			}
			r.origin.Publish(view)
			for _, row := range view.Rows {
				r.send(r.segmentPath(row.From))
			}
			if synctest.Wait(); r.storeReads.Load() != 4 {
				t.Errorf("%d segments of 32 MiB are being read", r.storeReads.Load())
			}
			r.pass(10 * time.Second)
		})
	}
}

func TestNoCutAtADelayedEdgeWaitsForRewinds(t *testing.T) {
	simulate(t, func(r *rig) {
		const flood, delay = 100, 15
		r.floodWithCuts(flood, func(c *call) web.Replier { return c })
		r.addOutput(config.Output{Delay: delay * 2 * time.Second, Breaks: config.Breaks{Split: true}})
		r.get(uk(fmt.Sprint("/live/news/360p/cut/", r.edge-flood-2*window, "/", r.ch.Tracks[0].Grid.Name(r.edge-delay), ".m4s"))).is(http.StatusOK)
		r.pass(10 * time.Second)
	})
}
