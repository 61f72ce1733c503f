package archive

import (
	"encoding/binary"
	"maps"
	"os"
	"testing"

	"lockstep/internal/archive/audit"
	"lockstep/internal/archive/object"
	"lockstep/internal/plan/config"
)

func rewrite(w *world, region, key string, change func([]byte) []byte) {
	b, err := os.ReadFile(w.path(region, key))
	w.must(err)
	w.must(os.WriteFile(w.path(region, key), change(b), 0o600))
}

// damage flips a bit near the end of an object.
func damage(w *world, region, key string) {
	rewrite(w, region, key, func(b []byte) []byte { b[len(b)-2] ^= 1; return b })
}

var harms = map[string]func(w *world, key string){
	"flipped":   func(w *world, key string) { damage(w, "a", key) },
	"headless":  func(w *world, key string) { rewrite(w, "a", key, func(b []byte) []byte { b[5] ^= 1; return b }) },
	"truncated": func(w *world, key string) { rewrite(w, "a", key, func(b []byte) []byte { return b[:len(b)/2] }) },
	"extended":  func(w *world, key string) { rewrite(w, "a", key, func(b []byte) []byte { return append(b, 'x') }) },
	"removed":   func(w *world, key string) { w.must(os.Remove(w.path("a", key))) },
}

func TestEveryHarmToEveryObjectIsFoundAndRepaired(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"another region", "a store"} {
		t.Run(source, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.keep = true
				w.endAfter(2)
				w.start("a1", "b1")
				w.run(5 * spanTime)
				if w.stop("a1"); source == "a store" {
					w.stop("b1")
					w.cluster.Sites[0].Stores = []config.Store{{Address: "store"}}
				}
				whole := w.files("a")
				newest := object.Indexes(w.ch).Key(object.SpanStart(w.ch, testSpan, w.ch.End-1))
				for key := range whole {
					if key == object.EndKey(w.ch) {
						continue // it holds no recording
					}
					for name, harm := range harms {
						if key == newest && name == "removed" {
							continue // that is an archive that is behind, which the recorder repairs
						}
						harm(w, key)
						harmed := w.files("a")
						if r := w.verify("a", false); r.Broken() != 1 || !maps.Equal(harmed, w.files("a")) {
							w.t.Fatalf("%s %s: %+v", name, key, r)
						}
						if r := w.verify("a", true); r.Broken() != 0 || !maps.Equal(whole, w.files("a")) {
							w.t.Fatalf("repairing %s %s: %+v", name, key, r)
						}
					}
				}
			})
		})
	}
}

func TestVerifyFindsADamagedNoteOfAChannelsEnd(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(2)
		w.start("a1", "b1")
		w.run(5 * spanTime)
		w.stop("a1")
		if r := w.verify("a", false); r.Broken() != 0 {
			w.t.Fatalf("before the damage: %+v", r)
		}
		key, whole := object.EndKey(w.ch), w.files("a")
		earlier := func(w *world, key string) {
			rewrite(w, "a", key, func([]byte) []byte { return object.EndNote(w.ch.End - 1) })
		}
		all := maps.Clone(harms)
		all["another slot"] = earlier
		for name, harm := range all {
			harm(w, key)
			if w.verify("a", false).Broken() != 1 {
				w.t.Errorf("%s: the archive passes", name)
			}
			if w.verify("a", true).Broken() != 0 || !maps.Equal(whole, w.files("a")) {
				w.t.Errorf("%s: it is not repaired", name)
			}
		}

		w.start("a1")
		w.run(spanTime)
		earlier(w, key)
		unplanned := w.ch.EndingAt(config.Forever)
		if found, _, _ := audit.Recorded(w.t.Context(), w.cluster, w, unplanned); found.End != w.ch.End {
			w.t.Errorf("a recovery would end the channel at %d, and not %d", found.End, w.ch.End)
		}
		w.stop("a1")
		w.start("a1")
		if w.run(spanTime); !maps.Equal(whole, w.files("a")) {
			w.t.Error("a packager that starts does not mend it")
		}
	})
}

func TestAnObjectIsRepairedFromTwoDamagedCopiesAndOtherwiseLeftAsItIs(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(2)
		w.start("a1", "b1")
		w.run(5 * spanTime)
		from := object.SpanEnd(w.ch, testSpan, w.ch.First, 1)
		key, whole := object.TrackKey(w.ch, 0, from, from+testSpan), w.files("a")

		damage(w, "b", key)
		rewrite(w, "a", key, func(b []byte) []byte { b[binary.BigEndian.Uint32(b)] ^= 1; return b })
		if r := w.verify("a", true); len(r.Findings) != 1 || r.Broken() != 0 || !maps.Equal(whole, w.files("a")) {
			w.t.Fatalf("with different segments damaged: %+v", r)
		}

		damage(w, "a", key)
		harmed := w.files("a")
		if r := w.verify("a", true); r.Broken() != 1 || r.Findings[0].Obstacle == "" || !maps.Equal(harmed, w.files("a")) {
			w.t.Fatalf("with the same segment damaged: %+v", r)
		}
	})
}

func TestVerifyingGoesOnPastSpansThatAreLostEverywhere(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(6)
		w.start("a1")
		w.run(9 * spanTime)
		from := object.SpanEnd(w.ch, testSpan, w.ch.First, 1)
		for n := from; n < from+2*testSpan; n += testSpan {
			harms["removed"](w, object.Indexes(w.ch).Key(n))
			harms["removed"](w, object.TrackKey(w.ch, 0, n, n+testSpan))
		}
		damage(w, "a", object.TrackKey(w.ch, 1, from+3*testSpan, from+4*testSpan))
		if r := w.verify("a", true); r.Broken() != 2 || r.To != w.ch.End {
			w.t.Errorf("wanted the hole and the later damage: %+v", r)
		}
	})
}
