package span

import (
	"math/rand/v2"
	"testing"
)

// naive is a Map written the obvious way; 0 stands for no value.
type naive [32]int

func (want *naive) compare(t *testing.T, m Map[int], from, to int64) {
	t.Helper()
	for i, s := range m {
		if s.From >= s.To || i > 0 && m[i-1].To > s.From {
			t.Fatalf("spans are empty or out of order: %v", m)
		}
	}
	within := m.Within(from, to)
	for n := range int64(len(want)) {
		got := 0
		if s := m.At(n); s != nil {
			got = s.Val
		}
		if got != want[n] {
			t.Fatalf("slot %d of %v is %d, want %d", n, m, got, want[n])
		}
		if from <= n && n < to && got != 0 && within.At(n) == nil {
			t.Fatalf("Within(%d, %d) of %v misses slot %d", from, to, m, n)
		}
	}
	for _, s := range within {
		if s.To <= from || s.From >= to {
			t.Fatalf("Within(%d, %d) has %v", from, to, s)
		}
	}
	start := from
	for start < to && want[start] != 0 {
		start++
	}
	end := start
	for end < to && want[end] == 0 {
		end++
	}
	if a, b := m.Hole(from, to); start < end && (a != start || b != end) || start >= end && a < b {
		t.Fatalf("Hole(%d, %d) of %v is [%d, %d), want [%d, %d)", from, to, m, a, b, start, end)
	}
}

func FuzzMapMatchesAnArray(f *testing.F) {
	for seed := range 200 {
		script := make([]byte, 300)
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(script)
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		var m Map[int]
		var want naive
		for ; len(script) >= 3; script = script[3:] {
			from := int64(script[1]) % int64(len(want))
			to := min(from+int64(script[2]%12)-1, int64(len(want)))
			fill := func(val int) {
				for n := from; n < to; n++ {
					want[n] = val
				}
			}
			switch script[0] % 5 {
			case 0, 1:
				m.Set(from, to, len(script))
				fill(len(script))
			case 2:
				m.Delete(from, to)
				fill(0)
			case 3:
				if m.Split(from); m.At(from) != nil && m.At(from).From != from {
					t.Fatalf("%v is not split at %d", m, from)
				}
			}
			want.compare(t, m, from, to)
		}
	})
}
