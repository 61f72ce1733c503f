package origin_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
	"lockstep/test/openbug"
)

// newestPeriod returns the id of the last Period in the output's MPD.
func (r *rig) newestPeriod() string {
	periods := wholePeriod.FindAllSubmatch(r.get(uk(mpd)).is(http.StatusOK).Body, -1)
	return string(periods[len(periods)-1][1])
}

func TestAPausedSplitWindowKeepsItsPeriodAsRetentionOvertakesIt(t *testing.T) {
	simulate(t, func(r *rig) {
		marked := openbug.Expect(r.T, "window-follows-deletions-heard", "has moved")
		r.alike = true
		r.openGate()
		r.edge += 100 - r.edge%150
		r.addOutputKeptFor(config.Output{Window: time.Minute, Breaks: config.Breaks{Split: true}}, time.Hour)
		before := r.newestPeriod()
		for r.expired = r.edge - 120; r.expired < r.edge-window; r.expired += 10 {
			r.publish(0, lease)
			if after := r.newestPeriod(); after != before {
				marked.Fatalf("the Period has moved from slot %s to %s", before, after)
			}
		}
	})
}

func TestABreaksPeriodOutlastsAChangeOfRetention(t *testing.T) {
	simulate(t, func(r *rig) {
		marked := openbug.Expect(r.T, "new-retention-recuts-a-break", "has moved")
		r.splitAt(r.edge)
		output := config.Output{Breaks: config.Breaks{Split: true}}
		r.addOutputKeptFor(output, time.Minute)
		for range 40 {
			r.publish(1, lease)
		}
		before := r.newestPeriod()
		r.addOutputKeptFor(output, time.Hour)
		r.publish(1, lease)
		if after := r.newestPeriod(); after != before {
			marked.Errorf("the Period has moved from slot %s to %s", before, after)
		}
	})
}

func TestAChangeOfATrackThatAnOutputLeavesOutStartsNoLivePeriod(t *testing.T) {
	simulate(t, func(r *rig) {
		marked := openbug.Expect(r.T, "filtered-track-starts-a-live-period", "has 2 Periods")
		change := r.edge - 3
		r.ch.Changes = []config.Change{{From: change, Bitrates: [config.MaxTracks]int64{200_000, 32_000}}}
		r.openGate()
		before := r.leadNames(0)
		r.nameRecord((&presentation.Record{Version: outcome.Newest, Bitrates: r.ch.ChangedBitrates(change)}).Encode())
		after := r.leadNames(0)
		r.leadNames = func(n timeline.Slot) outcome.Names {
			if n < change {
				return before
			}
			return after
		}
		r.addOutput(config.Output{Filter: noPictures})
		r.edge++
		view := r.view(lease)
		view.Inits = view.Inits.With(outcome.InitName{Digest: before.Record()}, newestRecord)
		r.origin.Publish(view)
		if periods := strings.Count(string(r.get(uk(mpd)).is(http.StatusOK).Body), "<Period "); periods != 1 {
			marked.Errorf("the MPD without pictures has %d Periods", periods)
		}
	})
}
