package ingest

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

// The sender adds a slot now and then, and until its first it is like one that always trails.
func TestSubtitlesThatGainSlowlyAreABacklog(t *testing.T) {
	for _, perSlot := range []int64{2500, 4000} { // milliseconds of subtitles
		r, _ := textRig(t, config.WebVTT)
		from := int64(0)
		for n := range int64(12) {
			r.putSlot(video, 16+n)
			for ; from+2000 <= (n+1)*perSlot && from < 32000; from += 2000 {
				r.put(text, textFragment(said(from, from+2000, "Hello")))
			}
			switch r.pass(2 * time.Second); {
			case from == 32000 || r.owes(text, from/2000):
			case n <= 2 && perSlot < 3000:
				openbug.Expect(t, "slow-subtitle-backlog-given-up", "not owed").Errorf("before its first gain, slot %d is not owed", from/2000)
			default:
				t.Errorf("at %d ms for each slot, slot %d is not owed", perSlot, from/2000)
			}
		}
	}
}

func TestSubtitlesThatGainEvenlyAreABacklogFromTheFirst(t *testing.T) {
	const step = 100 * time.Millisecond
	for _, every := range []time.Duration{1600 * time.Millisecond, 1800 * time.Millisecond} {
		r, _ := textRig(t, config.WebVTT)
		next := int64(0)
		for at := time.Duration(0); at < 16*time.Second; at += step {
			if at%(2*time.Second) == 0 {
				r.putSlot(video, 16+int64(at/(2*time.Second)))
			}
			if at%every == 0 {
				r.put(text, textFragment(said(2000*next, 2000*next+2000, "Hello")))
				next++
			}
			if r.pass(step); at > time.Second && !r.owes(text, next) {
				t.Fatalf("with a slot every %v, slot %d is not owed after %v", every, next, at)
			}
		}
	}
}

// They fall 0.2 s further behind with each slot, and make that up once. While a slot is owed, pictures wait for it after a pause.
func TestSubtitlesThatTrailUnevenlyAreNoBacklog(t *testing.T) {
	const step, segment = 100 * time.Millisecond, 2 * time.Second
	r, _ := textRig(t, config.WebVTT)
	due := []time.Duration{1500, 3700, 5900, 6200, 8200, 10200, 12200, 14200, 16200, 18200, 20200, 22200}
	next, owedFor := 0, time.Duration(0)
	for at := time.Duration(0); next < len(due); at += step {
		if at%segment == 0 {
			r.putSlot(video, 16+int64(at/segment))
		}
		if at == due[next]*time.Millisecond {
			r.put(text, textFragment(said(2000*int64(next), 2000*int64(next)+2000, "Hello")))
			next++
		}
		if r.pass(step); next > 3 && r.owes(text, int64(next)) {
			owedFor += step
		}
	}
	switch {
	case owedFor > (longestGain+1)*segment:
		t.Errorf("one gain kept their next slot owed for %v, which is past the longest wait", owedFor)
	case owedFor > 2*segment:
		openbug.Expect(t, "jittery-subtitles-hold-pictures", "owed for").Errorf("after one gain, their next slot was owed for %v", owedFor)
	}
}
