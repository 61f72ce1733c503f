package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic"
	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

var silenceSeeds = flag.Uint64("silence-seeds", 24, "how many seeds the tests of silent encoders run")

// silences are the ways in which an encoder may give no word for a time, and then send all that it missed.
var silences = []struct {
	name  string
	begin func(*world, *site) (end func())
}{
	{"paused", func(_ *world, s *site) func() { return s.encoder.pause() }},
	{"cut off", func(w *world, s *site) func() { return cut(&w.net[s.index][s.index]) }},
	{"disconnected", (*world).disconnect},
	{"killed", (*world).killAndReplay},
}

// disconnect closes the connections of a site's encoder, and refuses new ones.
func (w *world) disconnect(s *site) (undo func()) {
	for _, r := range slices.Clone(w.storeAt(s.index).requests) {
		r.answer(synthetic.NoAnswer)
	}
	return cut(&w.net[s.index][s.index])
}

// killAndReplay kills an encoder whose source gives it again, at its next start, every frame from the slot that it was making.
func (w *world) killAndReplay(s *site) (undo func()) {
	e, from := s.encoder, w.now-w.segment()
	e.kill()
	return func() {
		e.kills--
		e.start()
		for _, sent := range w.source.sent {
			if sent.at >= from {
				e.core.Receive([]feed.Frame{sent.Frame}, w.now-sent.at, e.instant())
			}
		}
	}
}

// silenceOutcome is what viewers get of a silence.
type silenceOutcome struct {
	listed string // for each track, a letter for each slot
	lag    time.Duration
}

// playSilence has every fed site's encoder fall silent in one way. The seed picks everything else.
func playSilence(t *testing.T, seed uint64, wait time.Duration, begin func(*world, *site) func()) (got silenceOutcome) {
	r := play(seed, traceIf(t, seed == *replay), func(w *world) {
		d := newDice(seed, 5)
		habits, fed := config.Habits{NoProgressReports: d.chance(0.5), Whole: d.chance(0.5)}, 1+d.IntN(3)
		// It begins inside a slot, and ends between two deadlines, so that the time to reconnect decides nothing.
		begins, ends := d.between(500*ms, 1500*ms), time.Duration(4+d.IntN(25))*2*time.Second-d.between(200*ms, 500*ms)
		buildWaiting(w, 0, habits, wait)
		each(w.sites[fed:], killEncoder)
		w.source.records = true
		w.during(15*time.Second, nothing)
		ch := w.channels[0]
		first := w.liveSlot(ch) + 1
		w.during(ch.Segment.Times(first)+begins-w.live(ch), nothing)
		end := each(w.sites[:fed], func(s *site) func() { return begin(w, s) })
		w.observe()
		got.lag = w.worstLagIn(ends - begins)
		end()
		w.runFor(30 * time.Second)
		got.listed = fmt.Sprintf("%d fed, %+v:\n%s", fed, habits, ch.letters(first-2, w.liveSlot(ch)-4))
	})
	if r.Violation != nil {
		t.Error(r.Violation)
	}
	return got
}

// letters has a line for each track, with M for a slot's media, G for a gap, and ? for one that is undecided.
func (ch *channel) letters(from, to timeline.Slot) string {
	var b strings.Builder
	for track := range ch.Tracks {
		for n := from; n < to; n++ {
			switch f := ch.fate(track, n); {
			case !f.chosen:
				b.WriteByte('?')
			case f.value.IsGap():
				b.WriteByte('G')
			default:
				b.WriteByte('M')
			}
		}
		b.WriteByte('\n')
	}
	return b.String()
}

// By default live stays on time, and the silence is gaps. A channel that waits has no gap.
func TestEveryKindOfSilenceGivesTheSameManifests(t *testing.T) {
	for seed := *first; seed < *first+*silenceSeeds; seed++ {
		wait := time.Duration(seed%2) * longWait
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var want string
			for i, silence := range silences {
				got := playSilence(t, seed, wait, silence.begin)
				if i == 0 {
					want = got.listed
				}
				if got.listed != want {
					t.Errorf("%s, the slots are %s\n%s, they are %s", silences[0].name, want, silence.name, got.listed)
				}
				if strings.Contains(got.listed, "?") || strings.Contains(got.listed, "MG") != (wait == 0) {
					t.Errorf("%s with a wait of %v, the slots are %s", silence.name, wait, got.listed)
				}
				if wait == 0 && got.lag > 6*time.Second {
					t.Errorf("%s, live trails by %v", silence.name, got.lag)
				}
			}
		})
	}
}

// With short segments, an outside encoder that skips one has been silent for over a segment.
func TestASlotThatTwoEncodersSkipIsAGapOnTimeJustAfterTheThirdSiteDies(t *testing.T) {
	for moment := range time.Duration(5) {
		r := play(1, nil, func(w *world) {
			buildChannels(w, 1, 0, 1, func(w *world, c *config.Cluster) {
				ch := w.drawChannel(0, ratio(1, 1), w.began.Add(2*time.Second))
				ch.Tracks = []config.Track{video("v", ch.Segment, ratio(10, 1), ratio(0, 1))}
				c.Channels[0] = ch
				for i := range c.Sites {
					c.Sites[i].Encoders[0].Habits.NoProgressReports = true
				}
			})
			w.during(15*time.Second+moment*200*ms, nothing)
			each(w.processesAt(2), (*process).kill)
			w.during(3*time.Second, nothing)
			w.after(1500*ms, each(w.sites[:2], dropInput))
			if lag := w.worstLagIn(15 * time.Second); lag > 3*time.Second {
				t.Errorf("live trails by %v", lag)
			}
		})
		if r.Violation != nil {
			t.Error(r.Violation)
		}
	}
}

// It sets the focus, and so must not run in parallel.
func TestChannelsThatWaitKeepThePromisesThroughFaults(t *testing.T) {
	defer func(was string) { focus = was }(focus)
	focus = waitingFocus
	for seed := *first; seed < *first+*silenceSeeds; seed++ {
		if v := Run(seed, nil).Violation; v != nil {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
}
