package archive

import (
	"os"
	"testing"

	"lockstep/internal/archive/audit"
	"lockstep/internal/archive/object"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// Only spans with no media name them, and such a span has no track objects.
func TestWhatGapsNameIsRecordedCopiedAndRepaired(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.named = [2][]byte{[]byte("a format"), []byte("a record")}
		w.gap = func(_ int, n timeline.Slot) bool { return w.spanAt(2) <= n && n < w.spanAt(4) }
		expect := func(region, when string) {
			w.t.Helper()
			for _, named := range w.named {
				if key := object.InitKey(w.ch, 1, outcome.DigestOf(named)); w.files(region)[key] != string(named) {
					w.t.Fatalf("%s, %s lacks %s", when, region, named)
				}
			}
		}
		w.endAfter(6)
		w.start("a1", "b1")
		w.run(9 * spanTime)
		expect("a", "after recording")
		w.stop("a1")
		w.start("c1")
		w.run(9 * spanTime)
		expect("c", "as a new region")

		w.must(os.Remove(w.path("a", object.InitKey(w.ch, 1, outcome.DigestOf(w.named[1])))))
		if report := w.verify("a", false); len(report.Findings) != 1 {
			w.t.Errorf("a missing record gives the findings %+v", report.Findings)
		}
		w.verify("a", true)
		expect("a", "after a repair")
		w.expectWhole("a", "b", "c")
	})
}

func TestARecoveryFindsTheLastRecordInAnyRegionThatHasIt(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.named = [2][]byte{[]byte("a format"), []byte("a record")}
		w.gap = func(_ int, n timeline.Slot) bool { return n >= w.spanAt(2) }
		w.endAfter(4)
		w.start("a1", "b1", "c1")
		w.run(7 * spanTime)
		key := object.InitKey(w.ch, w.ch.Lead(), outcome.DigestOf(w.named[1]))
		for _, step := range []struct{ loses, want string }{{"a", "a record"}, {"c", "a record"}, {"b", ""}} {
			w.must(os.Remove(w.path(step.loses, key)))
			recorded, silent, err := audit.Recorded(w.t.Context(), w.cluster, w, w.ch)
			if recorded.Presentation != step.want || recorded.Below != w.ch.End || len(silent) > 0 || err != nil {
				w.t.Errorf("once %s has lost it, the archives say %+v, and %v are silent: %v", step.loses, recorded, silent, err)
			}
		}
	})
}

func TestRetentionDeletesTheKeysThatNoKeptSpanNames(t *testing.T) {
	expectKeysSwept(t, func(*world) {})
}

func TestKeysAreSweptThoughThePackagerRestartsEverySpan(t *testing.T) {
	expectKeysSwept(t, func(w *world) {
		w.stop("a1")
		w.start("a1")
	})
}

func expectKeysSwept(t *testing.T, eachSpan func(*world)) {
	const kept = 10 // spans, so that a sweep takes more than one step
	inWorld(t, func(w *world) {
		w.ch.Protect = config.Protection{Keys: config.BuiltInKeys, Rotate: spanTime}
		w.record = func(n timeline.Slot) []byte {
			if w.spanAt(3) <= n && n < w.spanAt(12) {
				n = w.spanAt(3) // the key server is down, so the hold needs the keys of a period that has expired
			}
			from, _ := w.ch.KeyPeriod(n)
			return (&presentation.KeySet{From: from, Keys: []presentation.Key{{}}}).Encode()
		}
		w.ch.Holds = []config.Hold{w.holdOver(w.spanAt(9), w.spanAt(10))}
		w.region("a").Archive.Retention = kept * spanTime
		w.start("a1", "b1", "c1")
		for range 4*kept + 20 {
			eachSpan(w)
			w.run(spanTime)
		}
		files := w.files("a")
		for n := w.ch.First; n < w.below("a"); n++ {
			_, has := files[object.InitKey(w.ch, w.ch.Lead(), outcome.DigestOf(w.record(n)))]
			age := (w.now() - n) / testSpan
			needed := age <= kept || w.spanAt(3) <= n && n < w.spanAt(12)
			if needed && !has || has && age > 3*kept+5 && n >= w.spanAt(12) {
				w.t.Fatalf("with %d spans kept, it is %v that the archive has the keys of %d spans ago", kept, has, age)
			}
		}
		if r := w.verify("a", false); len(r.Findings) > 0 {
			w.t.Errorf("%+v", r)
		}
	})
}
