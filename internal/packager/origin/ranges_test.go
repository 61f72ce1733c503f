package origin_test

import (
	"bytes"
	"fmt"
	"net/url"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/origin"
	"lockstep/internal/packager/segments"
	"lockstep/internal/plan/config"
)

func (c *call) lacks(parts ...string) {
	c.Helper()
	for _, part := range parts {
		if body := c.is(200).Body; bytes.Contains(body, []byte(part)) {
			c.Fatalf("%s has %q:\n%.2000s", c.target, part, body)
		}
	}
}

func TestAProgrammeOnAirGrowsAndThenFinishes(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, time.Hour)
		from, to := r.edge-5, r.edge+3
		query := "?start=" + r.timeOf(from) + "&end=" + r.timeOf(to)
		period := fmt.Sprintf(`<Period id="%d" start="PT0S"`, from)
		r.get(master + query).has("360p/media.m3u8" + query)
		r.get(mpd+query).has(`type="dynamic" availabilityStartTime="`+r.timeOf(from), period)
		for r.edge+1 < to {
			c := r.get(playlist + query)
			c.lists(from, r.edge+1)
			c.lacks("ENDLIST", "VOD")
			equal(t, "it may be cached", strings.HasPrefix(c.is(200).CacheControl, "no-cache"), true)
			next := r.get(fmt.Sprint(playlist, query, "&_HLS_msn=", r.edge+1)).held()
			r.publish(1, time.Hour)
			next.lists(from, r.edge+1)
		}
		r.publish(5, time.Hour)
		r.get(playlist+query).lists(from, to)
		r.get(playlist + query).has("#EXT-X-ENDLIST")
		r.get(mpd+query).has(`type="static"`, period)
	})
}

func TestAnEndedChannelsMPDsEnd(t *testing.T) {
	simulate(t, func(r *rig) {
		r.ch = r.ch.EndingAt(r.edge + 1)
		r.publish(0, time.Hour)
		r.get(mpd+"?start="+r.timeOf(r.edge-20)).has(`type="static"`, `mediaPresentationDuration="PT42.028S"`)
		r.get(mpd).has(`type="dynamic"`, "mediaPresentationDuration") // for those who are watching
		r.pass(25 * time.Second)
		r.get(mpd).has(`type="static"`, `mediaPresentationDuration="PT20.028S"`)
	})
}

func TestEverySpellingOfATimeGivesTheSameManifest(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, time.Hour)
		at := r.ch.Start(r.edge - 100).UTC().Truncate(time.Minute)
		east, west := at.In(time.FixedZone("", 19800)), at.In(time.FixedZone("", -7*3600))
		want := r.get(master + "?start=" + at.Format(time.RFC3339)).is(200).Body
		for _, spelt := range []string{
			east.Format(time.RFC3339), url.QueryEscape(east.Format(time.RFC3339)), strings.ToLower(at.Format(time.RFC3339)),
			strings.Replace(east.Format(time.RFC3339), "+", "%20", 1), url.QueryEscape(east.Format("2006-01-02 15:04:05Z07:00")),
			east.Format("2006-01-02T15:04:05-0700"), west.Format("2006-01-02T15:04-07"), at.Format("20060102T150405Z"),
			at.Format("2006-01-02T15:04:05.0000000Z"), fmt.Sprint(at.Unix()), fmt.Sprint(at.Unix(), ".000"),
		} {
			if got := r.get(master + "?start=" + spelt).is(200).Body; !bytes.Equal(got, want) {
				t.Errorf("start=%s gives:\n%s", spelt, got)
			}
		}
		if why := r.get(master + "?start=" + at.Format("2006-01-02T15:04:05")).is(400).Body; !bytes.Contains(why, []byte("no time zone")) {
			t.Errorf("the refusal says %q", why)
		}
	})
}

func TestAStartThatHasExpiredIsGoneWhole(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, time.Hour)
		from := r.edge - 500
		start := "?start=" + r.timeOf(from)
		expect := func(status int) {
			for _, path := range []string{playlist, mpd, master} {
				r.get(path + start).is(status)
				r.get(path + start + "&end=" + r.timeOf(r.edge)).is(status)
			}
		}
		expect(200)
		r.expired = from + 1
		r.pass(3 * time.Second)
		expect(410)
		r.get(playlist+"?start="+r.timeOf(from+1)).lists(from+1, r.edge+1)
	})
}

func TestAHungArchiveHoldsUpNoManifestThatTheStoresKnow(t *testing.T) {
	simulate(t, func(r *rig) {
		r.lowWatermark, r.stuck = r.edge-300, make(chan struct{})
		r.publish(0, time.Hour)
		for i := range timeline.Slot(200) {
			r.send(playlist + "?start=" + r.timeOf(r.lowWatermark-1-i))
		}
		r.pass(600 * ms)
		r.get(playlist+"?start="+r.timeOf(r.lowWatermark)).lists(r.lowWatermark, r.edge+1)
		r.pass(time.Minute)
	})
}

func TestASilentRegionHoldsUpNoManifestThatThisOneHasArchived(t *testing.T) {
	simulate(t, func(r *rig) {
		r.lowWatermark, r.elsewhere = r.edge-300, r.edge-600
		r.publish(0, time.Hour)
		for i := range timeline.Slot(200) {
			r.send(playlist + "?start=" + r.timeOf(r.elsewhere-1-i))
		}
		r.pass(600 * ms)
		r.get(playlist+"?start="+r.timeOf(r.elsewhere)).lists(r.elsewhere, r.edge+1)
		r.pass(time.Minute)
	})
}

// TestManyChannelsWatchedFromHoursBackCostInProportion follows every playlist of 400 channels from three hours back.
func TestManyChannelsWatchedFromHoursBackCostInProportion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const channels, back, reloads = 400, 3 * 1800, 3
		r, cluster := newRig(t, newChannel()), &config.Cluster{ArchiveSpan: config.DefaultArchiveSpan}
		for i := range channels {
			ch := *r.ch
			ch.Name = fmt.Sprint("ch", i)
			cluster.Channels = append(cluster.Channels, &ch)
		}
		r.lowWatermark, r.alike = r.edge-300, true
		r.origin = origin.New(t.Context(), origin.Options{Cluster: cluster, Core: r, Reader: segments.NewCache(t.Context(), r, segments.NoKeeper{}, 1<<20), Now: r.now})
		from := r.edge - back
		reload := func() {
			r.edge++
			var calls []*call
			for _, ch := range cluster.Channels {
				view := r.view(time.Hour)
				view.Channel = ch
				r.origin.Publish(view)
				for _, track := range ch.Tracks {
					calls = append(calls, r.send(fmt.Sprintf("/live/%s/%s/media.m3u8?start=%s&_HLS_skip=YES", ch.Name, track.Name, r.timeOf(from))))
				}
			}
			synctest.Wait()
			for _, c := range calls {
				_, to := c.listed()
				equal(t, "the end of the playlist", to, r.edge+1)
			}
		}
		heap := func() int64 {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return int64(stats.HeapAlloc)
		}
		before := heap()
		reload()
		read := r.rowsRead.Load()
		for range reloads {
			reload()
		}
		equal(t, "rows read again", r.rowsRead.Load()-read, 0)
		grown := heap() - before
		if t.Logf("%d rows were read, and the heap grew by %d KiB", read, grown>>10); grown > 16<<20 || read > channels*back*5/4 {
			t.Error("that is out of proportion")
		}
		runtime.KeepAlive(r)
	})
}

func TestAPackagerThatMayHaveMissedAFileDeniesNoName(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, time.Hour)
		r.cutOff.Store(true)
		r.get("/live/sport/master.m3u8").is(503)
		r.get("/live/news/4k/media.m3u8").is(503)
		r.get(playlist).is(200)
	})
}
