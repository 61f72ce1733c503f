package transcoder

import (
	"math/rand/v2"
	"testing"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

const (
	ms         = time.Millisecond
	soundFrame = 24 * ms
)

// steadied returns how late the steadier puts each of 2,000 frames, across the wrap, at a site that hears them from one on.
func steadied(from int, late func(frame int) time.Duration) (got [2000]time.Duration) {
	var s steadier
	var doubted doubtedSound
	due, next := func(i int) time.Duration { return time.Duration(i-1000) * soundFrame }, from
	write := func(u mpegts.Unit) { got[next], next = mpegts.Between(timeline.PTSOf(due(next)), u.PTS), next+1 }
	for i := from; i < len(got); i++ {
		doubted.take(mpegts.Unit{PTS: s.steady(timeline.PTSOf(due(i)+late(i)), late(i)-late(i-1))}, &s, write)
	}
	doubted.release(write)
	return got
}

func TestSitesPlaceJitteringSoundAlikeAndSteadily(t *testing.T) {
	for name, late := range map[string]func(int) time.Duration{
		"by turns":  func(i int) time.Duration { return time.Duration(i/8%2) * 15 * ms },
		"sawtooth":  func(i int) time.Duration { return time.Duration(i%20) * ms },
		"at random": func(i int) time.Duration { return time.Duration(rand.NewPCG(uint64(i), 1).Uint64()%23)*ms - 11*ms },
	} {
		first, second := steadied(1, late), steadied(509, late)
		for i := 50; i < len(first); i++ {
			if moved := first[i] - first[50]; moved.Abs() > 4*ms {
				t.Fatalf("%s: by frame %d the sound has moved by %v", name, i, moved)
			}
			if i > 1000 && first[i] != second[i] {
				t.Fatalf("%s: sites put frame %d late by %v and %v", name, i, first[i], second[i])
			}
		}
	}
}

func TestTimestampsThatDoNotJitterStayAsTheyAre(t *testing.T) {
	for name, late := range map[string]func(int) time.Duration{
		"rounded":           func(i int) time.Duration { return time.Duration(i%2) * ms },
		"splices":           func(i int) time.Duration { return time.Duration(i/500%2) * 12 * ms },
		"a loop":            func(i int) time.Duration { return time.Duration(i/100) * -19 * ms },
		"miscounted frames": func(i int) time.Duration { return time.Duration(i) * -ms },
		"a leap back":       func(i int) time.Duration { return time.Duration(i/700) * -time.Second },
	} {
		for i, got := range steadied(0, late) {
			if got != late(i) {
				t.Fatalf("%s: frame %d is put late by %v, and not %v", name, i, got, late(i))
			}
		}
	}
}
