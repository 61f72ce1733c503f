package origin_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/test/openbug"
)

// raceCues has two segments in every five decided with a break that is running, and the rest without it.
// It returns the CUE tag that each segment must then have.
func (r *rig) raceCues() (tagOf func(segment int64) string) {
	r.openGate()
	running := cue.Pack([]cue.Break{{Start: 1, Opens: 1}})
	r.leadCues = func(n timeline.Slot) (cues outcome.Cues) {
		if r.ch.SegmentOf(n)%5 < 2 {
			cues = running
		}
		return cues
	}
	return func(segment int64) string { return [5]string{"OUT", "OUT-CONT", "IN"}[segment%5] }
}

func (r *rig) demandCueTags(path string, tagOf func(segment int64) string) {
	r.Helper()
	var segment int64
	var tag string
	for line := range strings.Lines(string(r.get(path).is(200).Body)) {
		switch name, value, _ := strings.Cut(strings.TrimSpace(line), ":"); {
		case name == "#EXT-X-MEDIA-SEQUENCE", name == "#EXT-X-SKIP":
			var n int64
			_, _ = fmt.Sscan(strings.TrimPrefix(value, "SKIPPED-SEGMENTS="), &n)
			segment += n
		case strings.HasPrefix(name, "#EXT-X-CUE-"):
			tag += strings.TrimPrefix(name, "#EXT-X-CUE-")
		case name == "#EXTINF":
			if tag != tagOf(segment) {
				r.Fatalf("%s has segment %d with %q; want %q", path, segment, tag, tagOf(segment))
			}
			segment, tag = segment+1, ""
		}
	}
}

func TestEveryPlaylistGivesASegmentTheSameCueTags(t *testing.T) {
	for name, run := range map[string]func(*testing.T, func(*rig)){"segments": simulate, "parts": simulateParts} {
		for _, output := range []config.Output{{}, {Window: 80 * time.Second}, {Delay: time.Minute}} {
			t.Run(fmt.Sprint(name, output.Window, output.Delay), func(t *testing.T) {
				run(t, func(r *rig) {
					tagOf := r.raceCues()
					r.edge += r.ch.Slots(1)
					r.addOutput(output)
					for range 5 {
						r.pass(r.ch.SegmentDuration())
						r.publish(r.ch.Slots(1), lease)
						r.demandCueTags(uk(playlist), tagOf)
						r.demandCueTags(uk(playlist+"?_HLS_skip=YES"), tagOf)
					}
					span := r.ch.SegmentOf(r.edge)/config.DefaultArchiveSpan - 3
					for i := range int64(5) {
						from := r.ch.Slots(span*config.DefaultArchiveSpan + 1 + i)
						r.demandCueTags(uk(playlist+"?start="+r.timeOf(from)), tagOf)
						r.demandCueTags(uk(playlist+"?start="+r.timeOf(from)+"&end="+r.timeOf(from+r.ch.Slots(3))), tagOf)
					}
				})
			})
		}
	}
}

func TestAPlaylistThatStartsWithASpanHasTheTagsThatLiveGave(t *testing.T) {
	simulate(t, func(r *rig) {
		differs := openbug.Expect(r.T, "span-opens-with-another-tag", "another tag")
		tagOf := r.raceCues()
		r.publish(1, lease)
		from := (r.edge/config.DefaultArchiveSpan - 3) * config.DefaultArchiveSpan
		opening, _, _ := strings.Cut(string(r.get(playlist+"?start="+r.timeOf(from)).is(200).Body), "#EXTINF")
		if !strings.Contains(opening, "#EXT-X-CUE-"+tagOf(from)+"\n") {
			differs.Errorf("it opens with another tag than %s:\n%s", tagOf(from), opening)
		}
	})
}

func TestARecordingKeepsItsBytesWhenTheSpanBeforeItIsDeleted(t *testing.T) {
	simulate(t, func(r *rig) {
		r.raceCues()
		r.publish(1, lease)
		from := (r.edge/config.DefaultArchiveSpan - 3) * config.DefaultArchiveSpan
		path := playlist + "?start=" + r.timeOf(from) + "&end=" + r.timeOf(from+5)
		published := string(r.get(path).is(200).Body)
		r.expired, r.lowWatermark = from, from
		r.start()
		r.publish(0, lease)
		equal(t, "playlist", string(r.get(path).is(200).Body), published)
	})
}

func TestAnOutputsWindowLeavesOutTheSegmentWhoseLeadInHasExpired(t *testing.T) {
	simulate(t, func(r *rig) {
		tagOf := r.raceCues()
		const period = 150 // the window would start with one
		r.expired = (r.edge/period - 1) * period
		r.lowWatermark = r.expired
		r.addOutput(config.Output{Window: time.Hour})
		r.get(uk(playlist)).has(fmt.Sprintf("#EXT-X-MEDIA-SEQUENCE:%d\n", r.expired+1))
		r.demandCueTags(uk(playlist), tagOf)
	})
}
