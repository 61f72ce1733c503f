package store

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// siteInput is what a site's encoder makes of a slot, and how long after its end. The zero one is a slot that it never gets.
type siteInput struct {
	shows      byte // 'p' for the programme, 'o' for another, or 'b' for black
	late       time.Duration
	unmeasured bool // the encoder states no evidence
}

func (in siteInput) evidence(n timeline.Slot) outcome.Evidence {
	if in.unmeasured {
		return outcome.Evidence{}
	}
	e := outcome.Evidence{Measured: true, Fingerprint: uint64(n)<<8 | uint64(in.shows), Size: 1000, Pictures: 50}
	switch in.shows {
	case 'o':
		e.Luma[0], e.Size = 200, 2000
	case 'b':
		e.Black, e.Size = 2000, 9
	}
	return e
}

// playInputs has each encoder report on time, and upload slots 101 to 129 in order. It returns what each slot shows
// when it is decided, or '-' for a gap, and the longest that one took after its end.
func (r *trio) playInputs(input func(site int, n timeline.Slot) siteInput) (shown string, worst time.Duration) {
	const from, to = 101, 130
	next, decided := [...]timeline.Slot{from, from, from}, timeline.Slot(from)
	valueOf := func(n timeline.Slot, shows byte) outcome.Value { return outcome.Of([]byte{byte(n), shows}) }
	for decided < to && r.now.Wall.Before(r.ch.Start(to+30)) {
		for site, h := range r.hosts {
			for n := &next[site]; !r.now.Wall.Before(r.ch.Start(*n + 1).Add(input(site, *n).late)); *n++ {
				if in, ref := input(site, *n), (Ref{Channel: r.ch, Slot: *n}); in.shows != 0 {
					_, err := h.Begin(ref, r.now)
					r.check(err)
					h.NoteEvidence(ref, in.evidence(*n), r.now)
					r.check(h.Complete(ref, Copy{Value: valueOf(*n, in.shows), At: Location{First: 1, File: 3, Offset: uint32(*n)}}, initSegment, r.now))
				}
			}
			var pending []Slots
			for n := next[site]; n <= r.ch.SlotAt(r.now.Wall); n++ {
				if input(site, n).shows != 0 {
					pending = append(pending, Slots{From: n, To: n + 1})
				}
			}
			h.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{pending}}, r.now)
		}
		for r.run(StateEvery / 2); decided < to && !r.hosts[0].channels[r.ch.ID()].tracks[0].LacksOutcome(decided, decided+1); decided++ {
			shows := byte('-')
			for _, each := range []byte("pob") {
				if r.hosts[0].Slots(r.ch, decided, decided+1)[0].Tracks[0].Digest == valueOf(decided, each).Digest {
					shows = each
				}
			}
			shown, worst = shown+string(shows), max(worst, r.now.Wall.Sub(r.ch.Start(decided+1)))
		}
	}
	if decided < to {
		r.tb.Fatalf("slot %d is never decided, after %q", decided, shown)
	}
	return shown, worst
}

func TestASiteWithAnotherProgrammeDoesNotAirBecauseTheOthersLag(t *testing.T) {
	for _, lag := range []time.Duration{3500 * time.Millisecond, 5 * time.Second, 9 * time.Second, 14 * time.Second} {
		for wrong := range outcome.Sites {
			shown, worst := afterOneSlot(t).playInputs(func(site int, n timeline.Slot) siteInput {
				switch {
				case site == wrong:
					return siteInput{shows: 'o'}
				case n >= 110:
					return siteInput{shows: 'p', late: lag}
				}
				return siteInput{shows: 'p'}
			})
			if strings.Trim(shown, "p") != "" || worst > lag+time.Second {
				t.Errorf("with site %d wrong and the others %v late, slots show %q within %v", wrong, lag, shown, worst)
			}
		}
	}
}

// The site still says for a few slots that it has another programme, though a healthy one has its very bytes.
func TestASiteThatIsBackOnTheProgrammeHoldsNothingUpForAStalledOne(t *testing.T) {
	for back := range outcome.Sites {
		for stalled := range outcome.Sites {
			if stalled == back {
				continue
			}
			shown, worst := afterOneSlot(t).playInputs(func(site int, n timeline.Slot) siteInput {
				switch {
				case site == back && n < 110:
					return siteInput{shows: 'o'}
				case site == stalled && n == 110:
					return siteInput{shows: 'p', late: 20 * time.Second}
				}
				return siteInput{shows: 'p'}
			})
			if strings.Trim(shown, "p") != "" || worst > 5*time.Second {
				t.Errorf("with site %d back and site %d stalled, slots show %q within %v", back, stalled, shown, worst)
			}
		}
	}
}

// It takes three slots to tell, and the others' evidence of the third comes 9 s after its end.
func TestAnotherProgrammeIsFoundOutThoughTheOthersLagAlready(t *testing.T) {
	shown, _ := afterOneSlot(t).playInputs(func(site int, n timeline.Slot) siteInput {
		switch {
		case site != 0:
			return siteInput{shows: 'p', late: 9 * time.Second}
		case n >= 110:
			return siteInput{shows: 'o'}
		}
		return siteInput{shows: 'p'}
	})
	if strings.Trim(shown[117-101:], "p") != "" {
		t.Errorf("slots show %q", shown)
	}
}

func TestAnotherProgrammeHoldsNothingUpIfTheOthersHaveNoInput(t *testing.T) {
	shown, worst := afterOneSlot(t).playInputs(func(site int, n timeline.Slot) siteInput {
		switch {
		case site == 0:
			return siteInput{shows: 'o'}
		case n >= 110:
			return siteInput{}
		}
		return siteInput{shows: 'p'}
	})
	if strings.Contains(shown, "-") || worst > 4*time.Second {
		t.Errorf("slots show %q within %v", shown, worst)
	}
}

func TestTwoBlackSitesWaitForASteadilyLateOneOnlyWhileLiveStaysOnTime(t *testing.T) {
	for late := 3 * time.Second; late < 8*time.Second; late += 400 * time.Millisecond {
		shown, worst := afterOneSlot(t).playInputs(func(site int, n timeline.Slot) siteInput {
			switch {
			case site == 2:
				return siteInput{shows: 'p', late: late}
			case n >= 110:
				return siteInput{shows: 'b'}
			}
			return siteInput{shows: 'p'}
		})
		if late < 4750*time.Millisecond && strings.Trim(shown, "p") != "" || strings.Contains(shown, "-") || worst > 5*time.Second {
			t.Errorf("with the good site %v late, slots show %q within %v", late, shown, worst)
		}
	}
}
