package archive

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/playback"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

var seeds = flag.Uint64("seeds", 6, "how many seeds of random faults to run")

func TestARegionsPackagersShareTheWorkAndTakeOver(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(12)
		owner := w.start(config.Rendezvous(w.ch.Name, []string{"a1", "a2"}))
		deputy := w.start(map[string]string{"a1": "a2", "a2": "a1"}[owner.name])
		w.run(6 * spanTime)
		if owner.fetched.Load() == 0 || deputy.fetched.Load() != 0 {
			w.t.Fatalf("the owner fetched %d segments and its deputy %d", owner.fetched.Load(), deputy.fetched.Load())
		}
		w.stop(owner.name)
		for range 9 {
			if w.run(spanTime); w.now()-w.below("a") > 3*testSpan {
				w.t.Fatalf("with the owner dead the archive is %d slots behind", w.now()-w.below("a"))
			}
		}
		w.expectWhole("a")
	})
}

// The world checks every claim to the stores as it is made, and frees slots as early as it may.
func TestArchivesEndWholeAndEqualAfterRandomFaults(t *testing.T) {
	t.Parallel()
	names := []string{"a1", "a2", "b1", "b2", "c1", "c2"}
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				random, faults := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
				silence, plain := w.ch.First+random.Int64N(40), w.gap
				silenceEnd := silence + random.Int64N(60)
				w.gap = func(track int, n timeline.Slot) bool { return silence <= n && n < silenceEnd || plain(track, n) }
				w.endAfter(24)
				w.start(names...)
				for w.now() < w.ch.End {
					down, rate := "abcxyz"[random.IntN(6)], random.Float64()*0.15
					w.inject(func(region, _, _ string) (err error) {
						w.locked(func() {
							if region[0] == down || faults.Float64() < rate {
								err = errInjected
							}
						})
						return err
					})
					name := names[random.IntN(len(names))]
					if w.stop(name); random.IntN(3) > 0 {
						w.start(name).cutOff.Store(random.IntN(4) == 0)
					}
					w.run(time.Duration(random.Int64N(int64(2 * spanTime))))
				}
				w.inject(nil)
				w.stop(names...)
				w.start(names...)
				w.run(6 * spanTime)
				w.expectWhole("a", "b", "c")
			})
		})
	}
}

func TestARegionThatWasAwayCopiesWhatTheStoresHaveFreed(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(10)
		w.start("a1", "b1", "c1")
		w.run(3 * spanTime)
		w.stop("c1")
		w.run(10 * spanTime)
		if w.lowWatermark() != w.ch.End {
			w.t.Fatal("the stores have not freed the channel")
		}
		w.stop("a1") // the region that c leans on first
		late := w.start("c1")
		w.run(3 * spanTime)
		if w.expectWhole("a", "b", "c"); late.fetched.Load() != 0 {
			w.t.Error("it fetched from stores that had nothing")
		}
	})
}

func TestARegionCutOffFromTheStoresRecordsFromAnother(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(6)
		w.start("a1", "b1").cutOff.Store(true)
		w.run(20 * spanTime)
		w.expectWhole("a", "b")
	})
}

func TestAnArchiveThatIsWipedFillsAgainWithoutARestart(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(8)
		w.start("a1", "b1", "c1")
		w.run(4 * spanTime)
		w.must(os.RemoveAll(w.path("c", "")))
		w.run(9 * spanTime)
		w.expectWhole("a", "c")
	})
}

func TestALongSilenceTakesFewObjectsAndTheSameInEveryRegion(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.keep = true
		w.endAfter(302)
		w.gap = func(_ int, n timeline.Slot) bool { return n > w.ch.First && n < w.ch.End-2 }
		w.start("a1")
		w.run(305 * spanTime)
		w.start("b1")
		w.run(3 * spanTime)
		if w.expectWhole("a", "b"); len(w.files("a")) > 27 {
			w.t.Errorf("300 spans of gaps took %d objects", len(w.files("a")))
		}
	})
}

func TestARegionThatHasLostARunOfGapsCutsItAsTheOthersDid(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.keep = true
		w.endAfter(12)
		w.gap = func(_ int, n timeline.Slot) bool { return n > w.ch.First && n < w.ch.End-2*testSpan }
		w.start("a1", "b1")
		w.run(16 * spanTime)
		w.stop("a1", "b1")
		for key, b := range w.files("b") {
			if x, _, err := object.Decode([]byte(b)); err == nil && x.Blank() {
				w.must(os.Remove(w.path("b", key)))
			}
		}
		w.forgetReports()
		w.start("b1")
		if w.run(4 * spanTime); w.below("b") != w.ch.End {
			w.t.Errorf("it vouches only for what is below %d", w.below("b"))
		}
		theirs := w.files("a")
		for key, b := range w.files("b") {
			if theirs[key] != b {
				w.t.Errorf("it wrote %s as no other region has it", key)
			}
		}
	})
}

func TestStartingCostsTheSameHoweverOldTheChannelIs(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		var calls []int64
		for _, spans := range []time.Duration{3, 60} {
			w.start(w.owner("a"))
			w.run(spans * spanTime)
			w.stop(w.owner("a"))
			p := w.start(w.owner("a"))
			w.run(0)
			if status := p.Status().Channels[0]; !status.Resumed || status.Below < w.below("a") {
				w.t.Fatalf("it did not resume: %+v", status)
			}
			calls = append(calls, p.gets.Load()+p.lists.Load())
			w.stop(w.owner("a"))
		}
		if !slices.Equal(calls, []int64{4, 4}) {
			w.t.Errorf("starting took %v calls, not the claim, the takedowns, a listing and an index", calls)
		}
	})
}

func TestAnObjectThatDiffersIsNeverReplacedOrClaimed(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(3)
		key := object.TrackKey(w.ch, 0, w.ch.First, object.SpanEnd(w.ch, testSpan, w.ch.First, 1))
		p := w.start("a1")
		w.run(0)
		w.must(blob.Write(w.t.Context(), blob.NewFolder(w.path("a", "")).Put, key, []byte("somebody's file")))
		w.run(6 * spanTime)
		if status := p.Status(); w.below("a") > w.ch.First || status.Failing != 1 || !strings.Contains(status.Channels[0].Error, key) {
			w.t.Fatalf("archived below %d with %+v", w.below("a"), status)
		}
		if w.files("a")[key] != "somebody's file" {
			w.t.Fatal("the file was replaced")
		}
		w.must(os.Remove(w.path("a", key)))
		w.run(2 * spanTime)
		w.expectWhole("a")
	})
}

func TestAnArchiveOfAnotherConfigurationIsLeftAlone(t *testing.T) {
	t.Parallel()
	for cause, change := range map[string]func(*world){
		"another timeline or ladder": func(w *world) { w.ch.Tracks[0].Width++ },
		"spans of 5 slots":           func(w *world) { w.cluster.ArchiveSpan++ },
	} {
		inWorld(t, func(w *world) {
			w.start("a1")
			w.run(3 * spanTime)
			w.stop("a1")
			before := w.files("a")
			change(w)
			p := w.start("a1")
			w.run(4 * spanTime)
			if got := p.Status().Channels[0].Error; !strings.Contains(got, cause) || !maps.Equal(before, w.files("a")) {
				w.t.Errorf("wanted no change and an error about %q, got %q", cause, got)
			}
		})
	}
}

func TestSlotsThatNobodyHasAreMissedUntilAbandoned(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.addStores(1)
		w.endAfter(12)
		w.run(5 * spanTime)
		w.lost = object.SpanStart(w.ch, testSpan, w.now())
		p := w.start("a1", "b1", "c1")
		w.run(4 * spanTime)
		if h, _ := p.worker().holdings(); h.Verified.Overlaps(w.ch.First, w.lost) || p.Status().Holed != 1 {
			w.t.Fatalf("it has passed over them: %+v", p.Status())
		}
		abandoned, err := w.abandon("c", w.lost)
		w.must(err)
		w.run(8 * spanTime)
		if r := w.verify("c", false); abandoned != w.lost || r.From != w.lost || r.To != w.ch.End || len(r.Findings) > 0 {
			w.t.Errorf("after abandoning the slots below %d: %+v", w.lost, r)
		}
	})
}

func TestChannelsAreAddedAndRemovedWithoutARestart(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(3)
		empty := *w.cluster
		empty.Channels = nil
		p := w.start("a1")
		w.run(0)
		p.config.Set(&empty)
		if w.run(6 * spanTime); w.below("a") > w.ch.First || len(p.Status().Channels) != 0 {
			w.t.Fatal("a removed channel is still recorded")
		}
		p.config.Set(w.cluster)
		w.run(3 * spanTime)
		w.expectWhole("a")
	})
}

func TestReadsGiveTheTruthOrNoVerdict(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		ctx := w.t.Context()
		w.endAfter(6)
		w.start("a1", "b1")
		w.run(9 * spanTime)
		w.inject(func(region, op, _ string) error {
			return map[string]error{"c put": errInjected}[region+" "+op]
		})
		playing := w.start("c1") // whose own archive stays empty

		rows, err := playing.Rows(ctx, w.ch, w.ch.First+1, w.ch.End-1)
		w.must(err)
		if want := object.Append(nil, w.rows(w.ch.First, w.ch.End, 0), w.ch.First+1, w.ch.End-1); fmt.Sprint(rows) != fmt.Sprint(want) {
			w.t.Errorf("rows %v, want %v", rows, want)
		}
		for key := range w.files("a") {
			if strings.HasSuffix(key, ".m4s") {
				damage(w, "a", key)
			}
		}
		for n := w.ch.First; n < w.ch.End; n++ {
			b, err := playing.Segment(ctx, w.ch, 1, n)
			if w.gap(1, n) && !errors.Is(err, playback.ErrGap) || !w.gap(1, n) && (err != nil || string(b) != string(segmentBytes(1, n))) {
				w.t.Errorf("slot %d: %q, %v", n, b, err)
			}
		}
		if init, err := playing.Init(ctx, w.ch, outcome.InitName{Track: 1}); err != nil || string(init) != string(w.initBytes(1, w.ch.First)) {
			w.t.Errorf("init %q, %v", init, err)
		}
		w.stop("a1", "b1")
		if _, err := playing.Init(ctx, w.ch, outcome.InitName{}); err == nil || errors.Is(err, reader.ErrNotArchived) || errors.Is(err, reader.ErrExpired) {
			w.t.Errorf("with the other regions away the answer was %v", err)
		}
	})
}
