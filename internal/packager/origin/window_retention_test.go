package origin_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// addOutputKeptFor is addOutput, in a cluster whose regions have these retentions.
func (r *rig) addOutputKeptFor(o config.Output, retentions ...time.Duration) {
	o.Name = "uk"
	cluster := &config.Cluster{Channels: []*config.Channel{r.ch}, Window: window, Outputs: []config.Output{o}}
	for _, retention := range retentions {
		cluster.Regions = append(cluster.Regions, config.Region{Archive: config.Archive{Retention: retention}})
	}
	r.origin.Reconfigure(cluster)
	r.publish(0, lease)
}

// One packager hears of each deletion at once, with the edge four segments behind the clock. The other hears a minute later.
func TestAWindowThatRetentionCutsIsTheSameAtEveryPackager(t *testing.T) {
	for _, c := range []struct {
		output    config.Output
		retention time.Duration
	}{
		{config.Output{Window: time.Minute}, 70 * time.Second},
		{config.Output{Window: 40 * time.Second, Delay: 30 * time.Second}, 70 * time.Second},
		{config.Output{Delay: time.Hour}, 62 * time.Minute},
		{config.Output{Window: 10 * time.Minute}, 10 * time.Minute},
	} {
		t.Run(fmt.Sprint(c.output.Window, "+", c.output.Delay), func(t *testing.T) {
			simulate(t, func(prompt *rig) {
				slow := newRig(prompt.T, prompt.ch)
				slow.gaps = prompt.gaps
				for _, r := range []*rig{prompt, slow} {
					r.alike = true
					r.openGate()
					r.addOutputKeptFor(c.output, time.Minute, c.retention)
				}
				periodOf := map[timeline.Slot]timeline.Slot{}
				for range 170 {
					prompt.expired = prompt.edge + 2 + 4 - prompt.ch.Segment.Into(c.retention)
					slow.expired = prompt.expired - 30
					prompt.publish(1, lease)
					slow.publish(1, lease)
					for _, path := range []string{uk(playlist), uk(mpd)} {
						equal(prompt, path, string(prompt.get(path).is(200).Body), string(slow.get(path).is(200).Body))
					}
					from, _ := prompt.get(uk(playlist)).listed()
					start, _ := strconv.ParseInt(string(listedPeriod.FindSubmatch(prompt.get(uk(mpd)).is(200).Body)[1]), 10, 64)
					if was, known := periodOf[from-1]; from < prompt.expired || known && start != was && start != from {
						prompt.Fatalf("the window starts at %d, with %d expired. Its Period started at %d, and starts at %d", from, prompt.expired, was, start)
					}
					periodOf[from] = start
				}
			})
		})
	}
}

func TestAWindowKeepsItsLengthWhileAnythingKeepsItsSegments(t *testing.T) {
	const hour = 1800
	output := config.Output{Window: time.Hour}
	for name, keep := range map[string]func(*rig){
		"a region that deletes nothing": func(r *rig) { r.addOutputKeptFor(output, time.Minute, 0) },
		"the channel's own retention": func(r *rig) {
			r.ch.ArchiveRetention = 66 * time.Minute
			r.addOutputKeptFor(output, time.Minute)
		},
		"two holds": func(r *rig) {
			middle := r.ch.Start(r.edge - hour/2)
			r.ch.Holds = []config.Hold{{From: r.ch.Start(r.edge - 2*hour), Until: middle}, {From: middle}}
			r.addOutputKeptFor(output, time.Minute)
		},
		"c35a30af, which may run beside it": func(r *rig) {
			r.nameRecord((&presentation.Record{Version: outcome.Corrected}).Encode())
			r.addOutputKeptFor(output, time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.alike = true
				r.openGate()
				keep(r)
				r.get(uk(playlist)).lists(r.edge+1-hour, r.edge+1)
			})
		})
	}
}

func TestAPausedWindowKeepsItsFirstPeriodAsRetentionOvertakesIt(t *testing.T) {
	simulate(t, func(r *rig) {
		r.alike = true
		r.openGate()
		r.edge += 100 - r.edge%150
		r.addOutputKeptFor(config.Output{Window: time.Minute}, time.Hour)
		for r.expired = r.edge - 120; r.expired < r.edge-window; r.expired += 10 {
			r.publish(0, lease)
			r.get(uk(mpd)).has(fmt.Sprintf(`<Period id="%d"`, r.edge-100))
		}
	})
}
