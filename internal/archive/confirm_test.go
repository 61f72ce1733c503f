package archive

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/archive/audit"
	"lockstep/internal/plan/config"
)

func TestConfirmingOneChannelsRetentionEndsNoOthersNotice(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.onlyRegions(2)
		confirm := func(ch *config.Channel) {
			w.confirm("a", ch.Name)
			w.run(4 * spanTime)
		}
		w.region("a").Archive.Retention = 100 * spanTime
		w.ch.Holds = []config.Hold{w.holdOver(w.spanAt(2), w.spanAt(4))}
		w.start("a1", "b1")
		w.run(30 * spanTime)
		w.region("a").Archive.Retention = testRetention
		w.restartWith(func(ch *config.Channel) { ch.Holds = nil })
		w.run(2 * spanTime)

		other := *w.ch
		other.Name = "other"
		confirm(&other)
		w.expectKept("a", w.ch.First, w.spanAt(28), true)
		confirm(w.ch)
		w.expectKept("a", w.ch.First, w.spanAt(10), false)
	})
}

func TestConfirmingOneChannelOfARestoredArchiveEndsThatNoticeAlone(t *testing.T) {
	t.Parallel()
	for safeguard := range safeguards {
		for _, name := range []string{"news", "other"} {
			for _, times := range []int{1, 5} {
				t.Run(fmt.Sprint(safeguard, ", ", name, ", ", times), func(t *testing.T) {
					inWorld(t, func(w *world) {
						backup := w.recordUnder(safeguard)
						w.safeguard(safeguard, false)
						w.stop("a1")
						w.copyIn("a", backup)
						ch := *w.cluster.Channels[0]
						ch.Name = name
						for range times {
							w.confirm("a", ch.Name)
						}
						w.start("a1")
						w.runBesideAnotherChannel(10)
						w.expectKept("a", w.ch.First, w.ch.End, name != w.ch.Name)
					})
				})
			}
		}
	}
}

func TestAChannelsConfirmationThatComesBackWithABackupEndsNoLaterNotice(t *testing.T) {
	t.Parallel()
	for name, between := range map[string]func(*world){
		"in the same archive":  func(*world) {},
		"after an empty mount": func(w *world) { w.must(os.RemoveAll(w.path("a", ""))) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.recordUnder("a hold")
				w.stop("a1")
				w.safeguard("a hold", false)
				w.confirm("a", w.cluster.Channels[0].Name)
				backup := w.backUp("a")
				w.safeguard("a hold", true)
				w.start("a1")
				w.runBesideAnotherChannel(2)
				w.safeguard("a hold", false)
				w.stop("a1")
				between(w)
				w.start("a1")
				w.runBesideAnotherChannel(2)
				w.stop("a1")
				w.rollBack("a", backup)
				w.start("a1")
				w.runBesideAnotherChannel(10)
				w.expectKept("a", w.ch.First, w.ch.End, true)
			})
		})
	}
}

func TestRemovingTheRegionThatAloneKeptThePastShowsUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.withHistory()
		w.change(func() { w.cluster.Regions = w.cluster.Regions[:2] })
		w.run(spanTime)
		departures := w.packagers["a1"].Status().Departures
		if len(departures) != 1 || departures[0].Region != "c" {
			t.Errorf("the departures are %v", departures)
		}
		w.confirm("c", "")
		w.run(spanTime)
		if len(w.packagers["a1"].Status().Departures) > 0 {
			t.Error("it still shows after it was confirmed")
		}
	})
}

func TestVerifyAndListNameARemovedRegionThatAloneKeptThePast(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		expect := func(when string, want ...string) {
			w.run(spanTime)
			report := w.verify("a", false)
			list, err := audit.List(w.t.Context(), w.cluster, "a", w, w.ch, w.ch.First, w.ch.End)
			w.must(err)
			if summary := report.Summary(w.ch); !slices.Equal(list.Departed, want) || strings.Contains(summary, "kept only by c,") != (want != nil) {
				t.Errorf("%s, list names %v, and verify says: %s", when, list.Departed, summary)
			}
		}
		w.withHistory()
		expect("in the plan")
		w.change(func() { w.cluster.Regions = w.cluster.Regions[:2] })
		expect("once it has left", "c")
		w.confirm("c", "")
		expect("once that is confirmed")
	})
}
