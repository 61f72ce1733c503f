package packager

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/incident"
	"lockstep/internal/protocol/wire"
)

func TestAnOwnerRemembersGapsAndLateSlots(t *testing.T) {
	r := newRig(nil)
	r.cluster.Retention = time.Minute
	ch, now := r.channelList[0], start
	media := outcome.Choice{Value: outcome.Value{Digest: outcome.Digest{1}, Size: 1}}
	ch.view.Inits = outcome.Inits{{}: {1}}
	// The input is always 5 s behind the clock, which is no incident.
	decide := func(n timeline.Slot, choice outcome.Choice, late time.Duration) {
		wall := r.cfg.Start(n + 1).Add(5*time.Second + late)
		now = timeline.Instant{Mono: start.Mono + wall.Sub(start.Wall), Wall: wall}
		r.advance(now)
		ch.hear(nil, &wire.Row{Row: outcome.Row{From: n, To: n + 1, Tracks: []outcome.Choice{choice}}})
		r.Flush(now)
	}
	for n := timeline.Slot(100); n < 200; n++ {
		switch n {
		case 110, 111, 113:
			decide(n, outcome.Choice{}, 0)
		case 150:
			decide(n, outcome.Choice{}, 3*time.Second)
		case 151:
			decide(n, media, time.Second)
		case 190, 191, 192:
			decide(n, media, time.Duration(193-n)*2*time.Second-time.Second)
		default:
			decide(n, media, 0)
		}
	}
	var got []string
	for _, i := range incident.Group(r.Incidents(r.cfg, now)) {
		got = append(got, fmt.Sprint(i.Kind, " ", r.cfg.SlotAt(i.From), r.cfg.SlotAt(i.To), i.Slots, i.Lag))
	}
	if want := []string{"gap 110 114 3 0s", "gap 150 151 1 0s", "late 190 192 2 10s"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	if lags := r.Lags(r.cfg, 100, 200); lags[190] != 10*time.Second || lags[199] != 5*time.Second || len(lags) != 30 {
		t.Errorf("lags: %v", lags)
	}
	tomorrow := timeline.Instant{Mono: now.Mono + incidentsLast, Wall: now.Wall.Add(incidentsLast)}
	if left := r.Incidents(nil, tomorrow); len(left) > 0 {
		t.Errorf("after a day: %v", left)
	}
}

func TestGapsCountWhereverTheyAreDecidedButNotFromBeforeTheStart(t *testing.T) {
	r := newRig(nil) // in slot 102
	for i, step := range []struct {
		from, to timeline.Slot
		total    int64
	}{{100, 102, 0}, {150, 160, 10}, {102, 150, 58}, {100, 160, 58}} {
		if r.hear("a", r.body(gaps(step.from, step.to))); r.Status(start).GapSlots != step.total {
			t.Fatalf("after step %d there are %d", i, r.Status(start).GapSlots)
		}
	}
}
