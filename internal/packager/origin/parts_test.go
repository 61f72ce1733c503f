package origin_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/media/timeline"
)

const lease = time.Hour

// simulateParts is simulate with four parts to a segment, and an edge at the first part of one.
func simulateParts(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		ch, err := newChannel().InParts(timeline.NewRatio(1, 2))
		equal(t, "error", err, nil)
		r := newRig(t, ch)
		r.publish(0, lease)
		test(r)
	})
}

func (r *rig) partName(n timeline.Slot) string {
	return fmt.Sprintf("part/%d.m4s", r.ch.Tracks[0].Grid.Name(n))
}

func (r *rig) partPath(n timeline.Slot) string { return "/live/news/360p/" + r.partName(n) }

func reloadPart(n timeline.Slot) string { return fmt.Sprint(reload(n/4), "&_HLS_part=", n%4) }

func TestABlockingReloadAndAHintWaitForTheirPart(t *testing.T) {
	simulateParts(t, func(r *rig) {
		next := r.edge + 1
		r.get(playlist).has(`#EXT-X-PRELOAD-HINT:TYPE=PART,URI="`+r.partName(next), "PART-HOLD-BACK=1.536", "PART-TARGET=0.512",
			fmt.Sprintf(`URI="../audio/media.m3u8",LAST-MSN=%d,LAST-PART=0`, r.edge/4))
		part, hint := r.send(reloadPart(next)).held(), r.send(r.partPath(next)).held()
		segment, past := r.send(reload(next/4)).held(), r.send(fmt.Sprint(reload(next/4), "&_HLS_part=9")).held()
		r.get(reloadPart(next + 6)).is(http.StatusBadRequest)
		r.get(reload(next/4) + "&_HLS_part=x").is(http.StatusBadRequest)
		r.get(reload(next/4 + 2)).is(http.StatusBadRequest)

		r.publish(1, lease)
		r.pass(time.Second / 10)
		part.has(r.partName(next) + `",INDEPENDENT=YES`)
		equal(t, "hinted part", string(hint.is(http.StatusOK).Body), string(segmentBytes(0, next)))
		segment.held()
		r.publish(2, lease)
		segment.endsAt(next / 4)
		past.held()
		r.publish(1, lease)
		past.has(r.partName(r.edge) + `",INDEPENDENT=YES`)
	})
}

func TestAPartIsNotListedFromAStaleView(t *testing.T) {
	simulateParts(t, func(r *rig) {
		r.publish(1, 0)
		r.pass(time.Second / 10)
		hls, dash := r.send(playlist).held(), r.send("/live/news/low-latency.mpd").held()
		r.publish(1, lease)
		hls.has(r.partName(r.edge) + `",INDEPENDENT=YES`)
		dash.has(`media="$RepresentationID$/part/$Time$.m4s"`)
	})
}

func TestASegmentIsItsPartsWhereverTheyAre(t *testing.T) {
	simulateParts(t, func(r *rig) {
		r.lowWatermark = r.edge - 398 // in the middle of a segment
		for _, first := range []timeline.Slot{r.edge - 4, r.edge - 100, r.edge - 400, r.edge - 800} {
			var want []byte
			for n := first; n < first+4; n++ {
				want = append(want, r.get(r.partPath(n)).is(http.StatusOK).Body...)
			}
			equal(t, "segment", string(r.get(r.segmentPath(first)).is(http.StatusOK).Body), string(want))
			r.get(r.segmentPath(first + 1)).is(http.StatusNotFound)
		}
		from := r.edge - 800
		r.get(playlist+"?start="+r.timeOf(from)+"&end="+r.timeOf(r.edge)).lists(from/4, r.edge/4)
	})
}

func TestALostPartMakesItsSegmentAGapAndChangesNothingListed(t *testing.T) {
	simulateParts(t, func(r *rig) {
		first := r.edge
		listed, _, _ := strings.Cut(string(r.get(playlist).is(http.StatusOK).Body), "#EXT-X-PRELOAD-HINT")
		listed = listed[strings.LastIndex(listed, "#EXT-X-PROGRAM-DATE-TIME"):]
		r.gaps[first+2] = true
		r.publish(3, lease)
		r.get(playlist).has(listed, r.partName(first+2)+`",GAP=YES`, r.partName(first+3)+"\",INDEPENDENT=YES\n#EXT-X-GAP\n")
		r.get(r.segmentPath(first)).is(http.StatusGone)
		r.get(r.partPath(first + 2)).is(http.StatusGone)
		r.get(r.partPath(first + 1)).is(http.StatusOK)
		r.get(r.partPath(first + 3)).is(http.StatusOK)
	})
}

func TestACacheMayShareAReloadOfAPartThatStaysTheNewestForASecond(t *testing.T) {
	simulateParts(t, func(r *rig) {
		waiting := r.send(reloadPart(r.edge + 1)).held()
		r.publish(1, 1800*time.Millisecond)
		equal(t, "a reload", waiting.is(http.StatusOK).CacheControl, "public, max-age=1, must-revalidate, stale-if-error=0")
		equal(t, "a plain poll", r.get(playlist).is(http.StatusOK).CacheControl, "no-cache, max-age=0, must-revalidate, stale-if-error=0")
	})
}

func TestNoCacheKeepsAReloadOfPartsPastItsLease(t *testing.T) {
	simulateParts(t, func(r *rig) {
		waiting := r.send(reloadPart(r.edge + 3)).held()
		r.publish(3, 300*time.Millisecond)
		if life := waiting.is(http.StatusOK).CacheControl; !strings.HasPrefix(life, "no-cache,") {
			t.Errorf("a reload that was held has %s", life)
		}
		for _, path := range []string{reload(r.edge / 4), reloadPart(r.edge - 1), reloadPart(r.edge)} {
			if life := r.get(path).is(http.StatusOK).CacheControl; !strings.HasPrefix(life, "no-cache,") {
				t.Errorf("%s has %s", path, life)
			}
		}
	})
}
