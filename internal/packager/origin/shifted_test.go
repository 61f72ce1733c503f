package origin_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"lockstep/internal/packager/origin"
)

func TestStartOverOnlyGrows(t *testing.T) {
	simulate(t, func(r *rig) {
		from := r.edge - 10_800 // a six-hour match
		r.gaps[from+7] = true
		target := playlist + "?start=" + r.timeOf(from)
		r.publish(0, time.Hour)
		var before []byte
		for range 3 {
			c := r.get(target)
			c.lists(from, r.edge+1)
			c.has("#EXT-X-PLAYLIST-TYPE:EVENT", "#EXT-X-GAP")
			if !bytes.HasPrefix(c.is(200).Body, before) {
				t.Fatal("the playlist changed other than at its end")
			}
			before = c.is(200).Body
			r.get(mpd+"?start="+r.timeOf(from)).has(`type="dynamic"`, "</Period>")
			r.publish(1, time.Hour)
		}
		equal(t, "rows read for all tracks and slots", r.rowsRead.Load() <= r.edge-from, true)
	})
}

func TestDeltaUpdatesAndGzipKeepALongMatchCheap(t *testing.T) {
	simulate(t, func(r *rig) {
		from := r.edge - 10_800
		target := playlist + "?start=" + r.timeOf(from)
		r.publish(0, time.Hour)
		delta := r.get(fmt.Sprint(target, "&_HLS_skip=YES&_HLS_msn=", r.edge+1)).held()
		r.publish(1, time.Hour)
		if first, to := delta.listed(); to != r.edge+1 || to-first < 6 || len(delta.is(200).Body) > 1500 {
			t.Errorf("the delta update lists [%d, %d) in %d bytes", first, to, len(delta.is(200).Body))
		}
		for _, target := range []string{target, mpd + "?start=" + r.timeOf(from), playlist, mpd, master} {
			plain, packed := r.get(target).is(200), r.get(target, gzipped)
			size := len(packed.response.Load().Body)
			if got := packed.is(200); !got.Gzipped || plain.Gzipped || !plain.Negotiated || !bytes.Equal(got.Body, plain.Body) || got.ETag == plain.ETag {
				t.Errorf("%s: the two encodings are not told apart, or differ", target)
			}
			if len(plain.Body) > 100_000 && size > len(plain.Body)/5 {
				t.Errorf("%s: %d bytes deflate only to %d", target, len(plain.Body), size)
			}
		}
	})
}

func TestARecordingHasTheSlotsThatOverlapItsRange(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, -1) // a recording needs no freshness
		from := r.edge - 100
		at := func(offset time.Duration) string { return r.ch.Start(from).Add(offset).UTC().Format(time.RFC3339Nano) }
		query := "?start=" + at(1999*ms) + "&end=" + at(20*time.Second)
		r.get(playlist+query).lists(from, from+10)
		r.get(playlist+"?start="+at(0)+"&end="+at(20001*ms)).lists(from, from+11)
		r.get(playlist+query+"&_HLS_skip=YES&_HLS_msn=99999999999").has("#EXT-X-PLAYLIST-TYPE:VOD", "#EXTINF", "#EXT-X-ENDLIST")
		r.get(mpd + query).has(`type="static"`)
		r.get(master + query).has("360p/media.m3u8" + query)
		equal(t, "Cache-Control", r.get(mpd+query).is(200).CacheControl, "public, max-age=60")

		zoned := r.ch.Start(from).In(time.FixedZone("", 2*3600)).Format(time.RFC3339)
		r.get(playlist+"?token=x&start="+zoned+"&end="+at(time.Second)).lists(from, from+1)
		r.get(playlist+"?start=1980-01-01T00:00:00Z&end="+r.timeOf(r.ch.First+2)).lists(r.ch.First, r.ch.First+2)
	})
}

func TestAStartJustAheadOfTheEdgeWaitsForIt(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, time.Hour)
		c := r.get(playlist + "?start=" + r.timeOf(r.edge+1)).held()
		r.get(playlist + "?start=" + r.timeOf(r.edge+3)).is(404)
		r.publish(1, time.Hour)
		c.lists(r.edge, r.edge+1)
	})
}

// The stretch of rows that is kept must never leak into an answer about another range.
func TestRangesInAnyOrder(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, time.Hour)
		for i := range int64(300) {
			from := r.edge - 400 + i*37%300
			to := from + 1 + i*53%90
			r.get(playlist+"?start="+r.timeOf(from)+"&end="+r.timeOf(to)).lists(from, to)
		}
	})
}

func TestBadRequestsSayWhy(t *testing.T) {
	simulate(t, func(r *rig) {
		r.expired = r.edge - origin.MaxSpan - 10
		r.publish(0, time.Hour)
		now, name := r.timeOf(r.edge), r.ch.Tracks[0].Grid.Name(r.edge)
		for _, c := range []struct {
			target string
			status int
			why    string
		}{
			{"/", 404, "no such path"},
			{"/status", 404, "no such path"},
			{"/live/sport/master.m3u8", 404, "no such channel"},
			{"/live/news/../news/master.m3u8", 404, "no such track"},
			{"/live/news/4k/media.m3u8", 404, "no such track"},
			{"/live/news/360p/%zz", 404, "no such path"},
			{strings.Replace(r.segmentPath(r.edge), "360p/", "360p/slate/", 1), 404, "no slate"},
			{fmt.Sprintf("/live/news/360p/%d.m4s", name+1), 404, "starts at that time"},
			{fmt.Sprintf("/live/news/360p/0%d.m4s", name), 404, "no such path"},
			{"/live/news/360p/99999999999999999999999.m4s", 404, "no such path"},
			{r.segmentPath(r.ch.First - 1), 404, "starts at that time"},
			{playlist + "?_HLS_msn=-1", 400, "must be a number"},
			{playlist + "?_HLS_part=1", 400, "needs it"},
			{playlist + "?_HLS_msn=99999999999999999999999", 400, "past the live edge"},
			{playlist + "?start=yesterday", 400, "RFC 3339"},
			{mpd + "?end=" + now, 400, "needs a start"},
			{mpd + "?start=" + now + "&end=" + now, 400, "needs a start"},
			{mpd + "?start=1980-01-01T00:00:00Z&end=1981-01-01T00:00:00Z", 404, "no slot in that range"},
			{playlist + "?start=" + r.timeOf(r.edge-origin.MaxSpan), 400, "at most 86400 slots"},
			{playlist + "?start=0001-01-01T00:00:00Z&end=9999-01-01T00:00:00Z", 400, "at most 86400 slots"},
			{playlist + "?start=" + r.timeOf(r.expired-1), 410, "no longer keeps"},
		} {
			if got := r.get(c.target).is(c.status); !bytes.Contains(got.Body, []byte(c.why)) || got.CacheControl != "no-store, max-age=0" {
				t.Errorf("%s: got %q, %s; want %q, no-store", c.target, got.Body, got.CacheControl, c.why)
			}
		}
	})
}

// FuzzTarget checks that any URL gets exactly one answer, in bounded time, and never a server error
// but 503.
func FuzzTarget(f *testing.F) {
	for _, seed := range []string{
		playlist + "?_HLS_msn=473342400&_HLS_skip=YES", "/live/news/360p/28400543971800.m4s", "/live/news/audio/init.mp4",
		mpd + "?start=1999-12-31T23:00:00Z", master + "?start=1999-12-31T23%3A00:00+01:00&end=1999-12-31T23:30:00.5Z", "/time",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, target string) {
		simulate(t, func(r *rig) {
			r.publish(0, time.Second)
			c := r.get(target)
			if c.response.Load() == nil {
				r.pass(6100 * ms)
			}
			if got := c.response.Load(); got == nil || len(got.Body) == 0 || got.Status >= 500 && got.Status != 503 {
				t.Fatalf("got %+v", got)
			}
		})
	})
}
