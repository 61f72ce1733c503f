package origin_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/manifest"
)

func (c *call) isSegment(n timeline.Slot) {
	c.Helper()
	response := c.is(200)
	equal(c, c.target, string(response.Body), string(segmentBytes(0, n)))
	equal(c, "Cache-Control", response.CacheControl, "public, max-age=31536000, immutable")
}

func TestASegmentIsFetchedOnceHoweverManyAsk(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, 0)
		for _, n := range []timeline.Slot{r.edge, r.edge - 500} {
			var calls []*call
			for range 300 {
				calls = append(calls, r.send(r.segmentPath(n)))
				r.pass(ms / 10) // some come during the fetch and some after
			}
			for _, c := range calls {
				c.isSegment(n)
			}
		}
		equal(t, "reads of the store", r.storeReads.Load(), 2)
	})
}

func TestAGapIsListedAndGone(t *testing.T) {
	simulate(t, func(r *rig) {
		r.lowWatermark = r.edge - 1000
		slots := []timeline.Slot{r.edge - 1, r.edge - 500, r.edge - 5000} // live, at the stores, archived
		for _, n := range slots {
			r.gaps[n] = true
		}
		r.publish(0, time.Hour)
		r.get(playlist).has("#EXT-X-GAP")
		r.get(playlist).endsAt(r.edge)
		for _, n := range slots {
			r.get(r.segmentPath(n)).is(410)
		}
		equal(t, "reads of the store", r.storeReads.Load(), 0)
	})
}

func TestASlateIsOnlyWhereThereIsAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ch := newChannel()
		ch.Slate = true
		r := newRig(t, ch)
		r.gaps[r.edge] = true
		r.publish(0, time.Hour)
		slatePath := func(n timeline.Slot) string { return strings.Replace(r.segmentPath(n), "360p/", "360p/slate/", 1) }
		if !bytes.Equal(r.get(slatePath(r.edge)).is(200).Body, manifest.Slate(ch, 0, nil).Segment(r.edge)) {
			t.Error("the slate has other bytes")
		}
		r.get(r.segmentPath(r.edge)).is(410)
		r.get(slatePath(r.edge - 1)).is(404)
	})
}

func TestMissingContentIsOnlyWhereThereIsAGap(t *testing.T) {
	simulate(t, func(r *rig) {
		r.gaps[r.edge] = true
		r.publish(0, time.Hour)
		gapPath := func(n timeline.Slot) string { return strings.Replace(r.segmentPath(n), "360p/", "360p/gap/", 1) }
		got := r.get(gapPath(r.edge)).is(200).Body
		if !cmaf.HasBrand(got, "miss") || int(binary.BigEndian.Uint32(got)) != len(got) {
			t.Errorf("%q is not one styp box with the brand miss", got)
		}
		r.get(path.Dir(gapPath(r.edge)) + "/init.mp4").is(200)
		r.get(r.segmentPath(r.edge)).is(410)
		r.get(gapPath(r.edge - 1)).is(404)
		r.send(gapPath(r.edge + 2)).is(404)
	})
}

func TestAnEarlyRequestIsHeldOrGetsA404ThatNoCacheKeeps(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, 2*time.Second)
		next := r.send(r.segmentPath(r.edge + 1)).held()
		equal(t, "Cache-Control", r.send(r.segmentPath(r.edge+2)).is(404).CacheControl, "no-store, max-age=0")
		r.pass(2 * time.Second)
		r.publish(1, 0)
		r.pass(30 * ms)
		next.isSegment(r.edge)
	})
}

func TestASegmentOutlivesTheStores(t *testing.T) {
	simulate(t, func(r *rig) {
		r.lowWatermark, r.expired = r.edge-3, r.edge-9000
		r.publish(0, 0)
		r.get(r.segmentPath(r.edge - 8000)).isSegment(r.edge - 8000)
		equal(t, "reads of the store", r.storeReads.Load(), 0)
		r.get(r.segmentPath(r.edge - 5)).isSegment(r.edge - 5) // freed while still in the window
		equal(t, "Cache-Control", r.get(r.segmentPath(r.edge-9001)).is(410).CacheControl, "no-store, max-age=0")
	})
}

func TestAPackagerThatReachesNoStoreServesTheArchive(t *testing.T) {
	simulate(t, func(r *rig) {
		r.lowWatermark = r.edge
		n := r.edge - 1000
		r.get(r.segmentPath(n)).isSegment(n)
		r.get(fmt.Sprint(playlist, "?start=", r.timeOf(n), "&end=", r.timeOf(n+30))).lists(n, n+30)
		init := r.send("/live/news/audio/init.mp4")
		r.pass(4100 * ms)
		equal(t, "the init segment", string(init.is(200).Body), string(r.inits[1]))
	})
}

func TestOnlyRewindsHaveLowPriority(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, time.Hour)
		startOver := playlist + "?start=" + r.timeOf(r.edge-100)
		for target, low := range map[string]bool{
			playlist: false, r.segmentPath(r.edge - window + 1): false, startOver + "&_HLS_skip=YES": false,
			startOver: true, r.segmentPath(r.edge - window): true,
		} {
			equal(t, target, r.get(target).is(200).Low, low)
		}
	})
}

func TestABusyServerTakesABurstOfRewindsInTurn(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, time.Hour)
		var burst []*call
		for n := range int64(400) {
			burst = append(burst, r.send(r.segmentPath(r.edge-50-n), busy))
		}
		r.pass(time.Second)
		burst[150].held()
		r.pass(3100 * ms)
		for n, c := range burst {
			c.isSegment(r.edge - 50 - int64(n))
		}
	})
}

func TestAStormOfRewindsIsShedAndLiveIsNot(t *testing.T) {
	simulate(t, func(r *rig) {
		r.lowWatermark, r.stuck = r.edge-100, make(chan struct{})
		r.publish(0, time.Hour)
		var storm []*call
		for n := r.edge - 6000; n < r.edge-1000; n++ {
			storm = append(storm, r.send(r.segmentPath(n)), r.send(playlist+"?start="+r.timeOf(n)))
		}
		r.get(r.segmentPath(r.edge), busy).isSegment(r.edge)
		r.send(playlist, busy).endsAt(r.edge)
		for range 600 { // more than may wait for their turns
			r.send(r.segmentPath(r.edge-50), busy)
		}
		storm = append(storm, r.send(r.segmentPath(r.edge-50), busy).held()) // a refusal takes its time
		r.pass(2600 * ms)
		storm[len(storm)-1].is(503)
		shed := 0
		for _, c := range storm {
			if c.response.Load() != nil {
				c.is(503)
				shed++
			}
		}
		if waiting := len(storm) - shed; waiting == 0 || waiting > 100 {
			t.Errorf("%d of the storm's requests still wait for the archive", waiting)
		}
		close(r.stuck)
		synctest.Wait()
		r.get(r.segmentPath(r.edge - 999)).isSegment(r.edge - 999)
	})
}
