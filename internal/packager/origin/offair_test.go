package origin_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/packager"
)

func TestAChannelThatGoesOnAirRefusesNobodyWith503(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ch := newChannel()
		ch.First = ch.SlotAt(time.Now()) + 2
		r := newRig(t, ch)
		r.origin.Publish(packager.View{Channel: ch, Edge: ch.First - 1, FreshUntil: time.Hour})
		r.get(playlist).is(404)
		r.get("/live/news/360p/init.mp4").is(404)

		r.pass(time.Until(ch.Start(ch.First + 1)))
		waiting := []*call{r.send(playlist), r.send(master), r.send(mpd), r.send(r.segmentPath(ch.First))}
		r.pass(300 * ms)
		r.edge = ch.First
		r.publish(0, time.Hour)
		r.pass(100 * ms)
		for _, c := range waiting {
			c.is(200)
		}
	})
}

func TestATrackThatWasNeverFedHasNoInitSegmentAndHarmsNoOther(t *testing.T) {
	simulate(t, func(r *rig) {
		view := r.view(time.Hour)
		for _, row := range view.Rows {
			row.Tracks[1] = outcome.Choice{}
		}
		view.Inits, view.Unfed = outcome.Inits{{Track: 0}: r.inits[0]}, 1<<1
		r.origin.Publish(view)
		r.get("/live/news/audio/init.mp4").is(404)
		r.get("/live/news/360p/init.mp4").is(200)
		for _, manifest := range []string{master, mpd, playlist} {
			r.get(fmt.Sprint(manifest, "?start=", r.timeOf(r.edge-3), "&end=", r.timeOf(r.edge))).is(200)
		}
	})
}

func TestAPackagerThatIsCutOffServesTheArchivePastItsEdge(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, time.Second)
		r.pass(10 * time.Minute)
		old, recent := r.edge+50, r.edge+250
		r.lowWatermark = recent + 30
		calls := []*call{r.send(r.segmentPath(old)), r.send(fmt.Sprint(playlist, "?start=", r.timeOf(old), "&end=", r.timeOf(old+30)))}
		refused := []*call{r.send(playlist), r.send(playlist + "?start=" + r.timeOf(old)), r.send(r.segmentPath(recent))}
		r.pass(4100 * ms)
		calls[0].isSegment(old)
		calls[1].lists(old, old+30)
		for _, c := range refused {
			c.is(503)
		}
	})
}

func TestAHeldStartThatTheChannelEndsBeforeIsNotFound(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, time.Hour)
		start := "?start=" + r.timeOf(r.edge+1)
		calls := []*call{r.send(playlist + start).held(), r.send(mpd + start).held(), r.send(master + start + "&end=" + r.timeOf(r.edge+9)).held()}
		r.ch = r.ch.EndingAt(r.edge + 1)
		r.publish(0, time.Hour)
		for _, c := range calls {
			c.is(404)
		}
	})
}

func TestAManifestThatCannotBeRenderedFailsAlone(t *testing.T) {
	simulate(t, func(r *rig) {
		view := r.view(time.Hour)
		view.Rows[window-1].Tracks = view.Rows[window-1].Tracks[:1] // no core publishes such a row
		r.origin.Publish(view)
		for range 2 {
			r.get(mpd).is(503)
			r.get(mpd, gzipped).is(503)
		}
		r.publish(1, time.Hour)
		r.get(mpd).is(200)
	})
}

// The first release's indexes name no init segment, which stands for the track's first.
func TestARangeUnderAFirstInitSegmentThatIsKnownNeedsNoArchivedOne(t *testing.T) {
	simulate(t, func(r *rig) {
		view := r.view(time.Hour)
		view.FirstInits, view.Inits, r.inits = view.Inits, nil, nil
		r.origin.Publish(view)
		r.get(fmt.Sprint(playlist, "?start=", r.timeOf(r.edge-50), "&end=", r.timeOf(r.edge-40))).lists(r.edge-50, r.edge-40)
	})
}
