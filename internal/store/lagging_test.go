package store

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// withLaggingTrack has each site's encoder report on time, and make the first track on time and the second so late.
// Only the first site has the input of one slot. It returns what becomes of that slot's second track, and how long after its end.
func withLaggingTrack(t *testing.T, lags [outcome.Sites]time.Duration) (state string, after time.Duration) {
	const from, lone = 105, 110
	r := withTwoTracks(t, from)
	made := [outcome.Sites][2]timeline.Slot{{from, from}, {from, from}, {from, from}}
	for ; after < time.Minute; after = r.now.Wall.Sub(r.ch.Start(lone + 1)) {
		for site, h := range r.hosts {
			hasInput := func(n timeline.Slot) bool { return n != lone || site == 0 }
			report := ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch), Pending: make([][]Slots, 2)}
			for track, lag := range []time.Duration{0, lags[site]} {
				n := &made[site][track]
				for ; *n < r.ch.SlotAt(r.now.Wall.Add(-lag)); *n++ {
					if hasInput(*n) {
						own := Copy{Value: outcome.Of([]byte{byte(*n), byte(track)}), At: Location{First: 1, File: 2, Offset: uint32(*n)}}
						_ = h.Complete(Ref{Channel: r.ch, Track: track, Slot: *n}, own, initSegment, r.now) // a gap's copy may be refused
					}
				}
				for owed := *n; owed <= r.ch.SlotAt(r.now.Wall); owed++ {
					if hasInput(owed) {
						report.Pending[track] = append(report.Pending[track], Slots{From: owed, To: owed + 1})
					}
				}
			}
			h.State(r.ch, report, r.now)
		}
		if r.run(StateEvery); after > 0 {
			if state = r.hosts[1].Slots(r.ch, lone, lone+1)[0].Tracks[1].State; state != "open" {
				break
			}
		}
	}
	return state, after
}

func TestATrackThatLagsAtEverySiteLosesNoSlotThatOneSiteHas(t *testing.T) {
	for lag := 2 * time.Second; lag <= 10*time.Second; lag += 400 * time.Millisecond {
		for _, lead := range []time.Duration{0, time.Second} {
			if state, _ := withLaggingTrack(t, [...]time.Duration{lag, lag - lead, lag - lead}); state != "media" {
				t.Errorf("with a lag of %v, and of %v at the others, the slot is %s", lag, lag-lead, state)
			}
		}
	}
}

func TestALaggingTrackIsNotWaitedForWhileAnotherEncoderIsOnTime(t *testing.T) {
	for _, second := range []time.Duration{0, 5 * time.Second} {
		if state, after := withLaggingTrack(t, [...]time.Duration{9 * time.Second, second, 0}); state != "gap" || after > 5*time.Second {
			t.Errorf("with a lag of %v at the second site, the slot is %s after %v", second, state, after)
		}
	}
}

// Every ffmpeg stops for 10 s. Two sites lose some input meanwhile, so they owe less, and catch up sooner.
func TestTheLastSiteToCatchUpLosesNoSlotThatItAloneHas(t *testing.T) {
	shown, _ := afterOneSlot(t).playInputs(func(site int, n timeline.Slot) siteInput {
		in := siteInput{shows: 'p'}
		if n >= 110 {
			in.late = 10*time.Second - time.Duration(n-110)*2*time.Second
		}
		if site == 0 && n >= 110 {
			in.late += 3 * time.Second
		} else if n == 111 || n == 112 {
			in.shows = 0
		}
		in.late = max(in.late, 0)
		return in
	})
	if strings.Contains(shown, "-") {
		t.Errorf("slots show %q", shown)
	}
}
