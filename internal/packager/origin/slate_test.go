package origin_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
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

var slateMap = regexp.MustCompile(`MAP:URI="(slate/[^"]*)"`)

func TestASlateFollowsAChangeOfCodec(t *testing.T) {
	simulate(t, func(r *rig) {
		r.ch.Slate, r.ch.External = true, true
		v := &r.ch.Tracks[0]
		like, _ := cmaf.ParseInit(r.hevc())
		want := slate.Track{Grid: v.Grid, Width: v.Width, Height: v.Height, Like: like}
		old := r.edge - 1000
		r.gaps[r.edge], r.gaps[old-1], r.gaps[old] = true, true, true
		r.formats = map[timeline.Slot]uint8{r.edge: uint8(want.Format()), old: uint8(want.Format())}
		view := r.view(time.Hour)
		view.FirstInits, view.Inits = view.Inits, outcome.Inits{{Track: 0}: r.hevc(), {Track: 1}: r.inits[1]}
		r.origin.Publish(view)
		for n, query := range map[timeline.Slot]string{r.edge: "", old: fmt.Sprint("?start=", r.timeOf(old-1), "&end=", r.timeOf(old+1))} {
			maps := slateMap.FindAllSubmatch(r.get(playlist+query).is(200).Body, -1)
			file := "360p/" + string(maps[len(maps)-1][1])
			if init, err := cmaf.ParseInit(r.get("/live/news/" + file).is(200).Body); err != nil || init.Family() != "HEVC" {
				t.Errorf("the slate is %s amid HEVC: %v", init.Codec, err)
			}
			if !bytes.Equal(r.get(strings.Replace(r.segmentPath(n), "360p/", "360p/slate/", 1)).is(200).Body, want.Segment(n)) {
				t.Errorf("the slate of slot %d is not HEVC", n)
			}
			r.get(mpd + query).has(strings.Replace(file, "360p", "$RepresentationID$", 1))
		}
		if body := r.get(master).is(200).Body; bytes.Contains(body, []byte("avc1")) {
			t.Errorf("the master playlist asks for H.264:\n%s", body)
		}
		r.get("/live/news/360p/slate/" + outcome.InitFile(outcome.Digest{1})).is(404)
	})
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
		r.ch.Slate, r.gaps[r.edge], r.lowWatermark, r.stuck = true, true, r.edge-100, make(chan struct{})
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

var standInURL = regexp.MustCompile(`(slate|gap)/(init[^"]*|\d+\.m4s)`)

// earlyGap returns the manifests of a recording of one gap, and all that they name for its pictures.
func (r *rig) earlyGap(first []byte) map[string]string {
	view := r.view(time.Hour)
	view.Inits = outcome.Inits{{Track: 1}: r.inits[1]}
	if view.FirstInits = view.Inits; first != nil {
		view.Inits = view.Inits.With(outcome.InitName{}, first)
		view.FirstInits = view.Inits
	}
	r.origin.Publish(view)
	bodies := map[string]string{}
	for _, path := range []string{master, mpd, playlist} {
		bodies[path] = string(r.get(fmt.Sprint(path, "?start=", r.timeOf(r.edge), "&end=", r.timeOf(r.edge+1))).is(200).Body)
	}
	for _, file := range append(standInURL.FindAllString(bodies[playlist], -1), standInURL.FindString(bodies[mpd])) {
		bodies[file] = string(r.get("/live/news/360p/" + file).is(200).Body)
	}
	return bodies
}

// A gap that an older release decided cannot keep its body, but a packager must not keep what it has guessed.
func TestAGapBeforeATracksFirstMediaHasOneBody(t *testing.T) {
	for _, c := range []struct{ slate, marked bool }{{true, true}, {false, true}, {true, false}, {false, false}} {
		synctest.Test(t, func(t *testing.T) {
			region := func() *rig {
				r := newRig(t, newChannel())
				r.ch.Slate, r.ch.External, r.gaps[r.edge], r.unfed = c.slate, true, true, c.marked
				if r.unfedArchive = true; c.marked {
					r.formats = map[timeline.Slot]uint8{r.edge: 1}
				}
				return r
			}
			north, south := region(), region()
			first, _ := cmaf.Canonical(north.hevc(), north.ch.Tracks[0].Grid.Timescale, 0)
			early := north.earlyGap(nil)
			if !c.marked {
				early = north.earlyGap(first)
			}
			for name, body := range south.earlyGap(first) {
				if early[name] != body {
					t.Errorf("%+v: %s has two bodies", c, name)
				}
			}
		})
	}
}

func TestASlateIsAsLateAsThePicturesBeforeIt(t *testing.T) {
	simulate(t, func(r *rig) {
		r.ch.Slate, r.ch.External = true, true
		v := &r.ch.Tracks[0]
		g, old := &v.Grid, r.edge-1000
		delay := 2 * g.FrameTicks
		late := uint8(slate.Track{Grid: *g, Width: v.Width, Height: v.Height, Like: cmaf.Init{Delay: delay}}.Format())
		r.gaps[r.edge], r.gaps[old], r.gaps[r.edge-1] = true, true, true
		r.formats = map[timeline.Slot]uint8{r.edge: late, old: late, r.edge - 1: 1}
		r.publish(0, time.Hour)
		url := func(name int64) string { return fmt.Sprint("/live/news/360p/slate/", name, ".m4s") }
		for n, want := range map[timeline.Slot]int64{r.edge: delay, old: delay, r.edge - 1: 0} {
			body, shown := r.get(url(g.Name(n))).is(200).Body, g.Name(n)+want
			if got := shownAt(t, body); got != shown {
				t.Errorf("the slate of slot %d is shown at %d; want %d", n, got, shown)
			}
			if !bytes.Equal(r.get(url(shown)).is(200).Body, body) {
				t.Errorf("the slate of slot %d has another body under its $Time$", n)
			}
			query := fmt.Sprint("?start=", r.timeOf(n), "&end=", r.timeOf(n+1))
			r.get(mpd + query).has(fmt.Sprintf(`<FCS t="%d"/></FailoverContent>`+"\n"+`<SegmentTimeline><S t="%d"`, shown, shown))
			date := r.ch.Epoch.Add(g.FrameTime(g.FirstFrame(n) + want/g.FrameTicks))
			r.get(playlist + query).has("DATE-TIME:" + date.UTC().Format("2006-01-02T15:04:05.00"))
		}
		r.get(url(g.Name(r.edge-1) + delay)).is(404)
		r.get(fmt.Sprint("/live/news/360p/", g.Name(r.edge)+delay, ".m4s")).is(404)
	})
}

// shownAt returns when a slate's presentation starts, and demands that its pictures follow each other with no hole.
func shownAt(t *testing.T, segment []byte) int64 {
	t.Helper()
	samples, err := cmaf.Samples(segment, cmaf.Init{Kind: cmaf.Video, TrackID: 1})
	if err != nil {
		t.Fatal(err)
	}
	for i, s := range samples {
		if s.Offset != samples[0].Offset {
			t.Errorf("picture %d is %d ticks late, and the first %d", i, s.Offset, samples[0].Offset)
		}
	}
	return samples[0].DecodeTime + samples[0].Offset
}
