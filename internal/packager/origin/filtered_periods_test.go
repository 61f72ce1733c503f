package origin_test

import (
	"strings"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

var noPictures = must(config.ParseFilter("video_bitrate:0-50000"))

func TestAChangeOfATrackThatAnOutputLeavesOutStartsAPeriodOnlyInItsLiveMPD(t *testing.T) {
	simulate(t, func(r *rig) {
		change := r.edge - 3
		r.ch.Changes = []config.Change{{From: change, Bitrates: [config.MaxTracks]int64{200_000, 32_000}}}
		r.openGate()
		before := r.leadNames(0)
		r.nameRecord((&presentation.Record{Version: outcome.Newest, Bitrates: r.ch.ChangedBitrates(change)}).Encode())
		after := r.leadNames(0)
		r.leadNames = func(n timeline.Slot) outcome.Names {
			return map[bool]outcome.Names{true: before, false: after}[n < change]
		}
		r.addOutput(config.Output{Filter: noPictures})
		r.edge++
		view := r.view(lease)
		view.Inits = view.Inits.With(outcome.InitName{Digest: before.Record()}, newestRecord)
		r.origin.Publish(view)

		periods := func(path string) int { return strings.Count(string(r.get(path).is(200).Body), "<Period ") }
		fromEarlier := mpd + "?start=" + r.timeOf(change-20)
		equal(t, "Periods with the pictures", periods(fromEarlier), 2)
		equal(t, "Periods without them", periods(uk(fromEarlier)), 1)
		equal(t, "live Periods, which all outputs share", periods(uk(mpd)), 2)
	})
}

func TestAChangeToComeAltersNoSlateTagOfAFilteredOutput(t *testing.T) {
	simulate(t, func(r *rig) {
		r.openGate()
		r.ch.Slate, r.gaps[r.edge-2] = true, true
		r.addOutput(config.Output{Filter: noPictures})
		sound := uk("/live/news/audio/media.m3u8")
		before := r.get(sound)
		before.has("X-TRACKS")
		planned := *r.ch
		planned.Changes = []config.Change{{From: r.edge + 300, Slate: true, Bitrates: [config.MaxTracks]int64{40_000, 32_000}}}
		r.ch = &planned
		r.addOutput(config.Output{Filter: noPictures})
		equal(t, "the playlist", string(r.get(sound).is(200).Body), string(before.is(200).Body))
	})
}
