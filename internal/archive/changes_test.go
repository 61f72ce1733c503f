package archive

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"lockstep/internal/archive/object"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Region a records the early spans before anybody has heard of the track, and b long after.
func TestATrackThatIsAddedInMidGapLeavesEveryRegionTheSameObjects(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.keep = true
		w.endAfter(12)
		plain := w.gap
		w.gap = func(track int, n timeline.Slot) bool { return w.span(5) <= n && n < w.span(9) || plain(track, n) }
		w.start("a1")
		w.run(4 * spanTime)
		w.stop("a1")
		added := w.ch.Tracks[0]
		added.Name, added.From = "added", w.span(7)+2
		w.ch.Tracks = append(w.ch.Tracks, added)
		w.ch.Changes = []config.Change{{From: added.From, Bitrates: [config.MaxTracks]int64{1, 1, 1}}}
		p := w.start("b1", "a1")
		w.run(12 * spanTime)
		w.expectWhole("a", "b")

		rows, err := p.Rows(w.t.Context(), w.ch, w.ch.First, w.ch.End)
		w.must(err)
		if want := object.Append(nil, w.rows(w.ch.First, w.ch.End, 0), w.ch.First, w.ch.End); fmt.Sprint(rows) != fmt.Sprint(want) {
			w.t.Errorf("rows %v, want %v", rows, want)
		}
		w.stop("a1", "b1") // so that indexes must be rebuilt from the track objects
		whole := w.files("a")
		for _, n := range []int64{2, 7, 10} {
			damage(w, "a", object.Indexes(w.ch).Key(w.span(n)))
		}
		if r := w.verify("a", true); r.Broken() != 0 || !maps.Equal(whole, w.files("a")) {
			w.t.Errorf("%+v", r)
		}
	})
}

func TestTheLastSpanEndsWhereItWasDecidedToWhateverTheFileSays(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(6)
		w.start("a1")
		stale := *w.cluster
		stale.Channels, w.cluster = []*config.Channel{w.ch.EndingAt(w.span(2) + 1)}, &stale
		w.start("b1")
		w.run(10 * spanTime)
		w.expectWhole("a", "b")
		if end := w.files("b")[object.EndKey(w.ch)]; strings.TrimSpace(end) != fmt.Sprint(w.ch.End) {
			w.t.Errorf("it noted the end as %q", end)
		}
	})
}

func TestARegionThatDoesNotKnowTheLastPeriodCopiesItsNote(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(2)
		mark := outcome.Bookmark{Below: w.ch.End - 1, PeriodStart: w.ch.First, Setup: 7}
		w.lastPeriods = map[string]outcome.Bookmark{"a": mark}
		for _, region := range []string{"a", "b"} {
			w.start(region + "1")
			w.run(5 * spanTime)
			if note := w.files(region)[object.LastPeriodKey(w.ch)]; note != string(object.LastPeriodNote(mark)) {
				w.t.Errorf("region %s has the note %q", region, note)
			}
		}
	})
}
