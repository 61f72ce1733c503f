package medialog

import (
	"bytes"
	"slices"
	"syscall"
	"testing"

	"lockstep/internal/base/disk/disktest"
	"lockstep/internal/outcome"
)

func TestSmallCopiesThatLieTogetherShareARead(t *testing.T) {
	reads, failure := 0, error(nil)
	l := open(t, withFaults(t, disktest.Faulty{BeforeRead: func(string, int64, int) error { reads++; return failure }}))
	var saved []Wanted
	for i, size := range []int{3000, 1, 40000, 2 * maxNear, 5000, 600, 2 * maxNear, 7000} {
		segment := noise(byte(i), size)
		saved = append(saved, Wanted{At: mustSave(t, l, segment), Value: outcome.Of(segment)})
	}
	saved[1].Value = outcome.Of([]byte("?")) // as if it were damaged
	expect := func(read func([]Wanted), want ...int) {
		t.Helper()
		all := slices.Clone(saved)
		for i := range all {
			all[i].Into = make([]byte, all[i].Value.Size)
		}
		slices.Reverse(all)
		reads = 0
		read(all)
		slices.Reverse(all)
		for i, w := range all {
			if w.Filled != slices.Contains(want, i) || w.Filled && !bytes.Equal(w.Into, noise(byte(i), len(w.Into))) {
				t.Errorf("copy %d is filled: %t", i, w.Filled)
			}
		}
		if reads != 2 {
			t.Errorf("it took %d reads", reads)
		}
	}
	expect(l.ReadTogether, 0, 2, 4, 5)
	expect(l.CheckTogether, 0, 2, 4, 5)
	failure = syscall.EIO
	expect(l.ReadTogether)
}
