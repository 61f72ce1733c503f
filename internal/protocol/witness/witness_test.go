package witness

import (
	"reflect"
	"testing"

	"lockstep/internal/base/codec"
)

// saved returns a history as a disk would give it back.
func saved(t *testing.T, h *History) *History {
	t.Helper()
	var w codec.Coder
	h.Code(&w)
	var back History
	r := codec.Reader(w.Buf)
	if back.Code(r); r.Err() != nil || r.More() {
		t.Fatalf("reading a history: %v", r.Err())
	}
	return &back
}

func live(h *History, boot, writes uint64) Stamp {
	h.Start(boot)
	h.Now.Position += writes
	return h.Now
}

func TestRestartsAreNeverForgetting(t *testing.T) {
	h := &History{Now: Stamp{Incarnation: 1}}
	heard := []Stamp{{}}
	for boot := range uint64(2 * maxBoots) {
		heard = append(heard, live(h, boot+1, 1+boot%3))
		h = saved(t, h)
	}
	for _, s := range heard {
		if !h.Contains(s) {
			t.Fatalf("%+v is not in the history", s)
		}
	}
}

func TestAnOldDiskLacksWhatWasHeardSince(t *testing.T) {
	h := &History{Now: Stamp{Incarnation: 1}}
	before := live(h, 1, 5)
	old := saved(t, h)
	h.Now.Position++
	sameIncarnation, nextIncarnation := h.Now, live(h, 2, 1)

	live(old, 3, 100) // writing past the lost position must not hide the loss
	if !old.Contains(before) || old.Contains(sameIncarnation) || old.Contains(nextIncarnation) || old.Contains(Stamp{Incarnation: 2}) {
		t.Fatalf("%+v must contain %+v and nothing later", old, before)
	}
	if old.Forget(Stamp{Incarnation: 4}); old.Now.Incarnation != 5 || !old.Contains(nextIncarnation) {
		t.Fatalf("after forgetting: %+v", old)
	}
}

func TestAWitnessKeepsItsEvidenceUntilItIsChecked(t *testing.T) {
	known := Stamp{2, 7, 50}
	for name, c := range map[string]struct {
		heard, checked, want Stamp
		believed             bool
	}{
		"later in the same life":       {Stamp{2, 7, 51}, Stamp{}, Stamp{2, 7, 51}, true},
		"an envelope that was delayed": {Stamp{2, 7, 49}, Stamp{}, known, true},
		"a new life, unchecked":        {Stamp{2, 8, 60}, Stamp{}, known, false},
		"checked against older word":   {Stamp{2, 8, 60}, Stamp{2, 7, 49}, known, false},
		"a new life, checked":          {Stamp{2, 8, 60}, known, Stamp{2, 8, 60}, true},
		"a new incarnation":            {Stamp{3, 8, 1}, Stamp{}, Stamp{3, 8, 1}, true},
		"an old incarnation":           {Stamp{1, 6, 99}, known, known, false},
	} {
		s := known
		if believed := s.Follow(c.heard, c.checked); believed != c.believed || s != c.want {
			t.Errorf("%s: believed %t and kept %+v; want %t and %+v", name, believed, s, c.believed, c.want)
		}
	}
}

func TestEveryStartOnOneDiskIsKnownAsThatDisks(t *testing.T) {
	var one, another History
	first, other := live(&one, 0xaaaa<<48|1, 1), live(&another, 0xbbbb<<48|1, 1)
	if second := live(saved(t, &one), 0xbbbb<<48|2, 1); !second.SameDisk(first) || second.SameDisk(other) || second.Boot == first.Boot {
		t.Fatalf("%+v follows %+v", second, first)
	}
}

func FuzzHistory(f *testing.F) {
	h := new(History)
	live(h, 9, 9)
	var w codec.Coder
	h.Code(&w)
	f.Add(w.Buf)
	f.Fuzz(func(t *testing.T, input []byte) {
		h, r := new(History), codec.Reader(input)
		if h.Code(r); r.Err() != nil {
			return
		}
		if back := saved(t, h); !reflect.DeepEqual(back, h) || !h.Contains(h.Now) {
			t.Fatalf("%+v came back as %+v", h, back)
		}
	})
}
