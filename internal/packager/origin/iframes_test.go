package origin_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/packager/manifest"
)

func iFrames(target string) string { return strings.Replace(target, "360p/", "360p/iframe/", 1) }

func TestAnIFramePlaylistListsWhatItsTrackDoes(t *testing.T) {
	simulate(t, func(r *rig) {
		r.gaps[r.edge-2] = true
		r.publish(0, lease)
		r.get(master).has(`URI="360p/iframe/media.m3u8"`)
		start := "?start=" + r.timeOf(r.edge-40)
		for _, query := range []string{"", "?_HLS_skip=YES", start, start + "&_HLS_skip=YES", start + "&end=" + r.timeOf(r.edge)} {
			rest, tagged := strings.CutPrefix(string(r.get(iFrames(playlist+query)).is(http.StatusOK).Body), "#EXTM3U\n")
			before, after, only := strings.Cut(rest, "#EXT-X-I-FRAMES-ONLY\n")
			equal(t, "tags", tagged && only, true)
			equal(t, query, "#EXTM3U\n"+before+after, string(r.get(playlist+query).is(http.StatusOK).Body))
		}
		r.get(iFrames(r.segmentPath(r.edge - 2))).is(http.StatusGone)
		r.get(iFrames(r.segmentPath(r.edge + 5))).is(http.StatusNotFound)
		r.get("/live/news/audio/iframe/media.m3u8").is(http.StatusNotFound)
		r.get(strings.Replace(r.segmentPath(r.edge-2), "360p/", "360p/iframe/gap/", 1)).is(http.StatusNotFound)
	})
}

func TestAnIFramePlaylistHasNoPartsAndNeedsAFreshView(t *testing.T) {
	simulateParts(t, func(r *rig) {
		segment := r.edge / 4
		if body := string(r.get(iFrames(playlist)).is(http.StatusOK).Body); strings.Contains(body, "PART") {
			t.Errorf("it has parts:\n%s", body)
		}
		blocked := r.send(iFrames(reload(segment))).held()
		r.publish(2, 0)
		r.pass(time.Second / 10)
		stale := r.send(iFrames(playlist)).held()
		r.publish(1, lease)
		blocked.endsAt(segment)
		stale.endsAt(segment)
	})
}

func TestASlateHasAFirstFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ch := newChannel()
		ch.Slate = true
		r, g := newRig(t, ch), &ch.Tracks[0].Grid
		r.gaps[r.edge] = true
		r.publish(0, lease)
		entry := fmt.Sprintf("slate/%d.m4s", g.Name(r.edge))
		r.get(iFrames(playlist)).has("\n" + entry)
		want, err := cmaf.FirstFrame(manifest.Slate(ch, 0, nil).Segment(r.edge), g.Frames(r.edge)*g.FrameTicks)
		equal(t, "error", err, nil)
		for range 2 { // made, and then kept
			equal(t, "frame", string(r.get("/live/news/360p/iframe/"+entry).is(http.StatusOK).Body), string(want))
		}
	})
}
