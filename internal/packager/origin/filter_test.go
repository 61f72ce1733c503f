package origin_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/http"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

func TestABitrateFilterGoesByEachSegmentsOwnBitrate(t *testing.T) {
	simulate(t, func(r *rig) {
		s := newStory(r.T, 0)
		const folder = "/out/cheap/news/"
		raised := s.ch.Changes[0].From
		for s.edge < s.ch.End-1 {
			if s.step(); s.edge < raised {
				s.get(folder + "master.m3u8").has("low/")
				continue
			}
			s.get(folder + "master.m3u8").lacks("low/")
			s.get(fmt.Sprint(folder, "low/", s.ch.Tracks[2].Grid.Name(raised), ".m4s")).is(http.StatusNotFound)
		}
	})
}

func TestALanguageFilterGoesByTheInitSegmentIfTheLadderNamesNone(t *testing.T) {
	simulate(t, func(r *rig) {
		r.openGate()
		r.ch.External = true
		const english, languageAt = 5<<10 | 14<<5 | 7, 24
		binary.BigEndian.PutUint16(r.inits[1][bytes.Index(r.inits[1], []byte("mdhd"))+languageAt:], english)
		for filter, status := range map[string]int{"en": http.StatusOK, "de,und": http.StatusNotFound} {
			r.addOutput(config.Output{Filter: must(config.ParseFilter("audio_language:" + filter))})
			equal(r, filter+" offers it", bytes.Contains(r.get(uk(master)).is(http.StatusOK).Body, []byte("audio/")), status == http.StatusOK)
			r.get("/out/uk/news/audio/media.m3u8").is(status)
			for _, n := range []int64{r.edge, r.edge - 100} {
				r.get(fmt.Sprintf("/out/uk/news/audio/%d.m4s", r.ch.Tracks[1].Grid.Name(n))).is(status)
			}
		}
	})
}

func TestATrackDoesNotShareItsNeighboursVerdictBehindTheWindow(t *testing.T) {
	simulate(t, func(r *rig) {
		r.ch.Changes = []config.Change{{From: r.edge + 50, Bitrates: [config.MaxTracks]int64{50_000, 32_000}}}
		r.addOutput(config.Output{Filter: must(config.ParseFilter("video_bitrate:0-60000"))})
		for first, n := range []int64{r.edge - 100, r.edge - 101} {
			for _, i := range []int{first, 1 - first} {
				track := &r.ch.Tracks[i]
				r.get(fmt.Sprintf("/out/uk/news/%s/%d.m4s", track.Name, track.Grid.Name(n))).is([]int{http.StatusNotFound, http.StatusOK}[i])
			}
		}
	})
}

func TestAnOutputServesNoManifestOrPeriodWithNothingToPlay(t *testing.T) {
	simulate(t, func(r *rig) {
		change := r.edge + 2
		r.ch.Changes = []config.Change{{From: change, Bitrates: [config.MaxTracks]int64{40_000, 32_000}}}
		r.openGate()
		before := r.leadNames(0)
		r.addOutput(config.Output{Filter: must(config.ParseFilter("video_bitrate:0-50000;audio_bitrate:0-1000"))})
		fromEarlier := "?start=" + r.timeOf(change-20)
		paths := []string{master, master + fromEarlier, mpd, mpd + fromEarlier}
		for _, path := range paths {
			r.get(uk(path)).is(http.StatusNotFound)
		}

		r.nameRecord((&presentation.Record{Version: outcome.Newest, Bitrates: r.ch.ChangedBitrates(change)}).Encode())
		after := r.leadNames(0)
		r.leadNames = func(n timeline.Slot) outcome.Names {
			return map[bool]outcome.Names{true: before, false: after}[n < change]
		}
		r.edge = change + 2
		view := r.view(lease)
		view.Inits = view.Inits.With(outcome.InitName{Digest: before.Record()}, newestRecord)
		r.origin.Publish(view)
		for i, path := range paths {
			offer := []string{"\n" + r.ch.Tracks[0].Name + "/media.m3u8", "<Period "}[i/2]
			equal(t, offer+" in "+path, bytes.Count(r.get(uk(path)).is(http.StatusOK).Body, []byte(offer)), 1)
		}
	})
}
