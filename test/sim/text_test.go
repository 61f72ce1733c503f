package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// For more, give TestSeeds a -first of TextSeeds or over.
func TestSeedsWithSubtitles(t *testing.T) {
	var all []uint64
	for n := range uint64(32) {
		all = append(all, TextSeeds+n)
	}
	for n := range uint64(8) {
		all = append(all, TextPartSeeds+n)
	}
	for _, seed := range all {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if r := Run(seed, nil); r.Violation != nil || r.Marks["subtitles"] == 0 {
				t.Errorf("violation: %v", r.Violation)
			}
		})
	}
}

func TestOldSubtitlesThatOnlyAnAbsentSiteHasAreWaitedFor(t *testing.T) {
	if v := Run(2000008004592, nil).Violation; v != nil {
		t.Error(v)
	}
}

func TestAnOnlyCopyAtASlowAndHalfCutOffSiteKeepsLiveOnTime(t *testing.T) {
	if v := Run(2000007002080, nil).Violation; v != nil {
		t.Error(v)
	}
}

// held plays a healthy cluster in which something happens. For the slots that follow, it returns by how much
// their subtitles were decided after their pictures, in order, and how many of them have none.
func held(t *testing.T, seed uint64, wait time.Duration, happen func(*world)) (waits []time.Duration, lacking int) {
	const slots, step = 12, 5 * ms
	waits = make([]time.Duration, slots)
	r := play(TextSeeds+seed, nil, func(w *world) {
		c := w.drawCluster()
		c.Channels = c.Channels[:1]
		tracks := c.Channels[0].Tracks
		tracks[len(tracks)-1].Wait = wait
		w.build(c)
		w.runFor(grace + 3*w.segment())
		ch := w.channels[0]
		from, text := w.liveSlot(ch)+1, len(ch.Tracks)-1
		w.runFor(ch.Segment.Times(from) - w.live(ch) + 200*ms)
		happen(w)
		w.observe()
		for w.liveSlot(ch) < from+slots+3 {
			w.runFor(step)
			for i := range waits {
				n, undecided := from+int64(i), 0
				for track := range ch.Tracks {
					if !ch.fate(track, n).announced {
						undecided++
					}
				}
				if undecided == 1 && !ch.fate(text, n).announced {
					waits[i] += step
				}
			}
		}
		for n := from; n < from+slots; n++ {
			if ch.fate(text, n).value.IsGap() {
				lacking++
			}
		}
	})
	if r.Violation != nil {
		t.Fatalf("seed %d: %v", seed, r.Violation)
	}
	return waits, lacking
}

// By the rules for pictures, each slot without subtitles would be listed a segment and a half late.
func TestSubtitlesHoldThePicturesOnlyForTheirWait(t *testing.T) {
	for _, c := range []struct {
		name          string
		without, dead int // sites
		lacking       int
		wait, usual   time.Duration // usual is beyond the wait, if no site has them
	}{
		{"all have them", 0, 0, 0, time.Second, 50 * ms}, {"one has them", 2, 0, 0, time.Second, 500 * ms},
		{"none has them", 3, 0, 12, time.Second, 100 * ms}, {"none has them, and one dies", 3, 1, 12, time.Second, 100 * ms},
	} {
		var first, later []time.Duration
		for seed := range uint64(12) {
			waits, lacking := held(t, seed, c.wait, func(w *world) {
				for _, s := range w.sites[:c.without] {
					s.input.dropsText++
				}
				for site := range c.dead {
					each(w.processesAt(site), (*process).kill)
				}
			})
			if first, later = append(first, waits[0]), append(later, waits[1:]...); lacking != c.lacking {
				t.Errorf("%s, seed %d: %d slots lack subtitles; want %d", c.name, seed, lacking, c.lacking)
			}
		}
		slices.Sort(first)
		slices.Sort(later)
		t.Logf("%s: the first slot waits %v at the median and %v at worst; later ones %v and %v",
			c.name, first[len(first)/2], slices.Max(first), later[len(later)/2], slices.Max(later))
		var declared time.Duration
		if c.lacking > 0 {
			declared = c.wait
		}
		if later[len(later)/2] < declared {
			t.Errorf("%s: subtitles do not get their wait", c.name)
		}
		if later[len(later)/2] > declared+c.usual || slices.Max(append(first, later...)) > declared+time.Second {
			t.Errorf("%s: the pictures wait too long", c.name)
		}
	}
}
