package archive

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
)

// withHistory runs regions a and b until they have deleted a good deal.
func (w *world) withHistory() {
	w.gap = func(int, timeline.Slot) bool { return false }
	w.change(func() { w.region("a").Archive.Retention, w.region("b").Archive.Retention = 8*spanTime, 8*spanTime })
	w.confirmRetention("a", "b")
	w.start("a1", "b1")
	w.run(30 * spanTime)
}

// addTooSlowly starts region c, which cannot copy until the others have deleted their oldest spans.
func (w *world) addTooSlowly() {
	recent := object.TrackKey(w.ch, 0, w.now()-4*testSpan, w.now())
	w.inject(func(region, op, key string) error {
		if region == "c" && op == "put" && strings.HasPrefix(key, object.TrackDir(w.ch, 0)) && key < recent {
			return errInjected
		}
		return nil
	})
	w.start("c1")
	w.run(2 * spanTime)
	start := w.verify("a", false).From
	if w.run(3 * spanTime); start == w.ch.First || start >= w.verify("a", false).From {
		w.t.Fatalf("its start at %d has not been overtaken", start)
	}
	w.inject(nil)
}

func (w *world) expectHoled(region string, holed bool) {
	w.t.Helper()
	s, r := w.packagers[region+"1"].Status(), w.verify(region, false)
	if s.Holed > 0 != holed || r.Broken() > 0 != holed {
		w.t.Errorf("region %s has the wrong holes: %+v and %+v", region, s, r)
	}
	if s.Filling > 0 {
		w.t.Errorf("region %s is still filling: %+v", region, s)
	}
}

func TestAnAddedRegionStartsAfterWhatExpiredBeforeItCouldCopyIt(t *testing.T) {
	t.Parallel()
	for name, add := range map[string]func(*world){
		"overtaken": (*world).addTooSlowly,
		"overtaken and restarted": func(w *world) {
			w.addTooSlowly()
			w.stop("c1")
			w.run(spanTime)
			w.start("c1")
		},
		"with one track of a span that the stores have freed": func(w *world) {
			stray := w.verify("a", false).From
			key := object.TrackKey(w.ch, 0, stray, stray+testSpan)
			pictures := w.files("a")[key]
			w.locked(func() { w.keep = true })
			w.run(12 * spanTime) // so that the others delete what lies before the stores' low watermark
			w.restore("c", map[string]string{key: pictures})
			w.inject(func(region, op, key string) error {
				if region == "c" && op == "find" {
					time.Sleep(spanTime / 4) // the repairer comes before the first index
				}
				return nil
			})
			w.start("c1")
			w.run(spanTime)
			w.inject(nil)
		},
		"on a channel older than its retention": func(w *world) {
			w.start("c1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				addC := w.leaveOutC()
				w.withHistory()
				addC(map[bool]time.Duration{true: 26 * spanTime}[strings.Contains(name, "its retention")])
				add(w)
				w.run(10 * spanTime)
				w.expectHoled("c", false)
				if ours, theirs := w.verify("c", false).From, w.verify("a", false).From; ours >= theirs {
					w.t.Errorf("it starts at %d, and the others at %d", ours, theirs)
				}
			})
		})
	}
}

func TestARegionMissesAFirstSpanThatItOnceHad(t *testing.T) {
	t.Parallel()
	for name, folders := range map[string][]string{"that span": nil, "all spans": {"index", "tracks"}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.start("c1")
				w.withHistory()
				w.stop("c1")
				first := w.verify("c", false).From
				w.must(os.Remove(w.path("c", object.Indexes(w.ch).Key(first))))
				for track := range w.ch.Tracks {
					w.must(os.Remove(w.path("c", object.TrackKey(w.ch, track, first, w.spanAt(1)))))
				}
				for _, folder := range folders {
					w.must(os.RemoveAll(w.path("c", w.ch.Name+"/"+folder)))
				}
				p := w.start("c1")
				w.run(12 * spanTime)
				w.expectHoled("c", true)
				if _, err := p.Segment(w.t.Context(), w.ch, 0, first); err == nil || errors.Is(err, reader.ErrExpired) {
					w.t.Errorf("it has the wrong holes: the lost span gives %v", err)
				}
			})
		})
	}
}

func TestWhatOnlyOneRegionKeptOfAnOldChannelIsMissedWhenItIsWiped(t *testing.T) {
	t.Parallel()
	for name, folder := range map[string]string{"the archive": "", "the channel's folder": "news"} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.region("c").Archive.Retention = 26 * spanTime
				w.start("c1")
				w.withHistory()
				w.stop("c1")
				w.must(os.RemoveAll(w.path("c", folder)))
				w.start("c1")
				w.run(8 * spanTime)
				w.expectHoled("c", true)
			})
		})
	}
}

func TestWhatABackupFromBeforeAChannelsFirstSpanLacksIsMissed(t *testing.T) {
	t.Parallel()
	for name, retention := range map[string]time.Duration{"older than the retention": 26 * spanTime, "younger": 0} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.region("c").Archive.Retention = retention
				w.start("c1")
				w.run(time.Second)
				backup := w.backUp("c")
				w.withHistory()
				w.stop("c1")
				w.rollBack("c", backup)
				w.start("c1")
				w.run(8 * spanTime)
				w.expectHoled("c", true)
			})
		})
	}
}
