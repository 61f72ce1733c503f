package origin_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/cluster/outcome"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/packager/manifest"
	"lockstep/test/openbug"
)

// afterAChangeOfCodec is a slate channel whose pictures began as H.264 and are HEVC now, with a gap at the edge.
// Its packager knows only the new init segment of those that rows name, and perhaps the first.
func afterAChangeOfCodec(t *testing.T, knowsFirst bool) *rig {
	ch := newChannel()
	ch.Slate, ch.External = true, true
	r := newRig(t, ch)
	r.gaps[r.edge] = true
	view := r.view(time.Hour)
	if knowsFirst {
		view.FirstInits = view.Inits
	}
	view.Inits = outcome.Inits{{Track: 0}: r.hevc(), {Track: 1}: r.inits[1]}
	r.origin.Publish(view)
	return r
}

func (r *rig) hevc() []byte {
	v := &r.ch.Tracks[0]
	return slate.Track{Grid: v.Grid, Width: v.Width, Height: v.Height, Like: cmaf.Init{Kind: cmaf.Video, Codec: "hvc1.1.6.L93.90"}}.Init()
}

func (r *rig) slateFamily() string {
	init, err := cmaf.ParseInit(r.get("/live/news/360p/slate/init.mp4").is(200).Body)
	if err != nil {
		r.Fatal(err)
	}
	return init.Family()
}

func TestASlateHasOneBodyWhateverFormatsAPackagerHasMet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		before := newRig(t, newChannel())
		before.ch.Slate, before.ch.External, before.gaps[before.edge] = true, true, true
		before.publish(0, time.Hour)
		segment := strings.Replace(before.segmentPath(before.edge), "360p/", "360p/slate/", 1)
		for _, knowsFirst := range []bool{true, false} {
			after := afterAChangeOfCodec(t, knowsFirst)
			for _, path := range []string{"/live/news/360p/slate/init.mp4", "/live/news/360p/gap/init.mp4", segment} {
				if !bytes.Equal(before.get(path).is(200).Body, after.get(path).is(200).Body) {
					t.Errorf("%s has two bodies; the packager knew the first init segment: %v", path, knowsFirst)
				}
			}
		}
		onlyGap := fmt.Sprint(mpd, "?start=", before.timeOf(before.edge), "&end=", before.timeOf(before.edge+1))
		afterAChangeOfCodec(t, true).get(onlyGap).has(`codecs="avc`)
	})
}

func TestASlateFollowsAChangeOfCodec(t *testing.T) {
	var family string
	synctest.Test(t, func(t *testing.T) { family = afterAChangeOfCodec(t, true).slateFamily() })
	if family != "HEVC" {
		openbug.Expect(t, "slate-keeps-first-format", "amid HEVC").Errorf("the slate is %s amid HEVC", family)
	}
}

// Stores pass on an init segment before they know whether to refuse it.
func TestAnInitSegmentThatNoSlotNamesChangesNoManifest(t *testing.T) {
	for _, knowsFirst := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, newChannel())
			r.ch.Slate, r.ch.External = true, true
			named := outcome.InitName{Track: 0, Digest: outcome.DigestOf(r.inits[0])}
			view := r.view(time.Hour)
			for _, row := range view.Rows {
				row.Tracks[0].Init = named.Digest
			}
			if knowsFirst {
				view.FirstInits = view.Inits
			}
			view.Inits = outcome.Inits{named: r.inits[0], {Track: 0, Digest: outcome.Digest{1}}: r.hevc(), {Track: 1}: r.inits[1]}
			r.origin.Publish(view)
			if body := r.get(master).is(200).Body; bytes.Contains(body, []byte("hvc1")) {
				t.Errorf("the packager knew the first init segment: %v\n%s", knowsFirst, body)
			}
		})
	}
}

func TestALiveSlateWaitsForNoRewind(t *testing.T) {
	simulate(t, func(r *rig) {
		r.ch.Slate, r.gaps[r.edge], r.floor, r.stuck = true, true, r.edge-100, make(chan struct{})
		r.publish(0, time.Hour)
		for n := r.edge - 50_000; n < r.edge-49_700; n++ {
			r.send(fmt.Sprint(playlist, "?start=", r.timeOf(n), "&end=", r.timeOf(n+40_000)))
		}
		r.pass(600 * ms)
		r.get(strings.Replace(r.segmentPath(r.edge), "360p/", "360p/slate/", 1)).is(200)
		r.pass(time.Minute)
	})
}

func TestASlateHasTheBytesThatTheFirstReleaseServed(t *testing.T) {
	const released = "4533d1da3a125de9e4efa44013279a33be058fe841168dcac5222754091c23ae"
	if got := fmt.Sprintf("%x", sha256.Sum256(manifest.Slate(newChannel(), 0, nil).Segment(1000))); got != released {
		t.Errorf("the slate has other bytes: %s", got)
	}
}
