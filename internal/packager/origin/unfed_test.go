package origin_test

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/presentation"
)

var (
	anyMap      = regexp.MustCompile(`MAP:URI="(.*)"`)
	emptyRecord = new(presentation.Record).Encode()
)

// namesNoMissingInit tries each outcome that a track can have before its first media.
func namesNoMissingInit(t *testing.T, query func(*rig) string) {
	for _, marks := range []outcome.Marks{outcome.Unfed, outcome.Absent} {
		simulate(t, func(r *rig) {
			view := r.view(time.Hour)
			record := outcome.InitName{Digest: outcome.DigestOf(emptyRecord)}
			for _, row := range view.Rows {
				row.Tracks[0].Names, row.Tracks[1] = outcome.NamesOf(outcome.Digest{}, record.Digest), outcome.Choice{Marks: marks}
			}
			if marks == outcome.Absent { // the track joins the ladder at the edge
				view.Rows[len(view.Rows)-1].Tracks[1].Marks = outcome.Unfed
			}
			view.Inits, view.Unfed = outcome.Inits{{Track: 0}: r.inits[0], record: emptyRecord}, 1<<1
			r.origin.Publish(view)
			if named := anyMap.FindSubmatch(r.get("/live/news/audio/media.m3u8" + query(r)).is(200).Body); named != nil {
				r.get("/live/news/audio/" + string(named[1])).is(200)
			}
		})
	}
}

func TestThePlaylistOfATrackThatWasNeverFedNamesNoMissingInitSegment(t *testing.T) {
	namesNoMissingInit(t, func(*rig) string { return "" })
}

func TestARecordingOfATrackThatWasNeverFedNamesNoMissingInitSegment(t *testing.T) {
	namesNoMissingInit(t, func(r *rig) string { return fmt.Sprint("?start=", r.timeOf(r.edge-3), "&end=", r.timeOf(r.edge+1)) })
}

func TestGapsThatNameNothingKeepTheMapThatTheyWerePublishedWith(t *testing.T) {
	simulate(t, func(r *rig) {
		view := r.view(time.Hour)
		for _, row := range view.Rows {
			row.Tracks[1] = outcome.Choice{}
		}
		r.origin.Publish(view)
		r.get("/live/news/audio/media.m3u8").has(`MAP:URI="init.mp4"`)
	})
}

// nameInGaps makes gaps of some slots, whose sound names late 5.1. Only the archive has that, and the record.
func (r *rig) nameInGaps(slots ...timeline.Slot) (init []byte) {
	track := &r.ch.Tracks[1]
	init, _ = cmaf.Canonical(slate.Track{Grid: track.Grid}.Coded("aac", 6).Init(), track.Grid.Timescale, 3840)
	names := outcome.NamesOf(outcome.DigestOf(init), outcome.DigestOf(emptyRecord))
	r.named = outcome.Inits{{Track: 1, Digest: names.GapInit()}: init, {Track: 1, Digest: names.Record()}: emptyRecord}
	r.names = map[timeline.Slot][3]outcome.Names{}
	for _, n := range slots {
		r.gaps[n], r.names[n] = true, [3]outcome.Names{1: names}
	}
	return init
}

func TestASlateIsLikeTheInitSegmentThatItsGapNames(t *testing.T) {
	simulate(t, func(r *rig) {
		r.ch.Slate, r.ch.External = true, true
		old := r.edge - 1000
		like := r.nameInGaps(old, r.edge)
		for n, query := range map[timeline.Slot]string{r.edge: "", old: fmt.Sprint("?start=", r.timeOf(old-1), "&end=", r.timeOf(old+1))} {
			view := r.view(time.Hour)
			for name, named := range r.named {
				if n == r.edge {
					view.Inits = view.Inits.With(name, named)
				}
			}
			r.origin.Publish(view)
			file := "slate/" + outcome.InitFile(outcome.DigestOf(like))
			r.get("/live/news/audio/media.m3u8" + query).has(file)
			own, err := cmaf.ParseInit(r.get("/live/news/audio/" + file).is(200).Body)
			if err != nil || own.Channels != 6 {
				t.Fatalf("the slate has %d channels: %v", own.Channels, err)
			}
			start := r.ch.Tracks[1].Grid.Name(n)
			r.get(mpd + query).has(fmt.Sprintf(`<FCS t="%d"/>`, start+3840))
			segment := r.get(fmt.Sprintf("/live/news/audio/slate/%d.m4s", start)).is(200).Body
			if samples, err := cmaf.Samples(segment, own); err != nil || samples[0].Offset != 3840 {
				t.Errorf("the slate of slot %d is not late: %v", n, err)
			}
			if byTime := r.get(fmt.Sprintf("/live/news/audio/slate/%d.m4s", start+3840)).is(200).Body; !bytes.Equal(byTime, segment) {
				t.Errorf("the slate of slot %d has another body under its $Time$", n)
			}
		}
	})
}

func TestARecordingThatOpensOnAGapHasTheMapThatTheGapNames(t *testing.T) {
	simulate(t, func(r *rig) {
		old := r.edge - 1000
		init := r.nameInGaps(old)
		r.publish(0, time.Hour)
		named := anyMap.FindSubmatch(r.get(fmt.Sprint("/live/news/audio/media.m3u8?start=", r.timeOf(old), "&end=", r.timeOf(old+1))).is(200).Body)
		if named == nil || !bytes.Equal(r.get("/live/news/audio/"+string(named[1])).is(200).Body, init) {
			t.Errorf("the map is %s", named)
		}
	})
}

func TestViewersAreNotGivenAPresentationRecord(t *testing.T) {
	simulate(t, func(r *rig) {
		r.nameInGaps()
		r.publish(0, time.Hour)
		for _, folder := range strings.Fields("audio/ audio/slate/ audio/gap/") {
			r.get("/live/news/" + folder + outcome.InitFile(outcome.DigestOf(emptyRecord))).is(404)
		}
	})
}
