package spool

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/outcome"
)

func running(t *testing.T, dir string, test func(*testing.T, *Spool)) {
	synctest.Test(t, func(t *testing.T) {
		s := New(dir)
		s.KeepFor(time.Minute)
		go s.Run(t.Context(), func(error) {})
		test(t, s)
	})
}

func put(s *Spool, size int) []byte {
	body := make([]byte, size+1)[1:]
	if size%2 == 1 {
		body = disk.Aligned(disk.RoundUp(int64(size)))[:size]
	}
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(body)
	s.Put(outcome.Of(body), body)
	return body
}

func get(s *Spool, bodies ...[]byte) [][]byte {
	var values []outcome.Value
	for _, body := range bodies {
		values = append(values, outcome.Of(body))
	}
	return s.Get(values, func(size int64, read func([]byte) error) error { return read(disk.Aligned(size)) })
}

func TestSegmentsOfAnySizeComeBackUntilTheyAreOld(t *testing.T) {
	dir := t.TempDir()
	running(t, dir, func(t *testing.T, s *Spool) {
		var bodies [][]byte
		for _, size := range []int{1, 5000, directFrom - 1, directFrom, directFrom + 1, stageBytes, 2*stageBytes + 7, 77} {
			bodies = append(bodies, put(s, size))
			time.Sleep(fileEvery / 3)
		}
		for _, wait := range []time.Duration{0, 50 * time.Second} {
			time.Sleep(wait)
			if got := get(s, append(bodies, []byte("never put"))...); !slices.EqualFunc(got, append(bodies, nil), bytes.Equal) {
				t.Error("they did not come back together")
			}
			for _, body := range bodies {
				if !bytes.Equal(get(s, body)[0], body) {
					t.Errorf("%d bytes did not come back", len(body))
				}
			}
		}
		if names, _ := os.ReadDir(dir); len(names) > 0 {
			t.Errorf("a crash would leave %v", names)
		}
		if time.Sleep(15 * time.Second); s.Used() != 0 || get(s, bodies[0])[0] != nil {
			t.Errorf("%d bytes are still kept", s.Used())
		}
	})
}

func TestDamageIsAMiss(t *testing.T) {
	running(t, t.TempDir(), func(t *testing.T, s *Spool) {
		body := put(s, 2*directFrom)
		time.Sleep(time.Second)
		synctest.Wait()
		if _, err := s.files[0].WriteAt(disk.Aligned(disk.Block), 0); err != nil || get(s, body)[0] != nil {
			t.Errorf("damaged bytes were given out, or the test failed to damage them: %v", err)
		}
	})
}

func TestADiskThatTakesNothingCostsNoMemory(t *testing.T) {
	running(t, filepath.Join(t.TempDir(), "gone"), func(t *testing.T, s *Spool) {
		body := put(s, 100)
		time.Sleep(time.Second)
		if synctest.Wait(); get(s, body)[0] != nil || s.Skipped.Load() != 1 || s.queued != 0 {
			t.Errorf("%d were skipped, and %d bytes wait", s.Skipped.Load(), s.queued)
		}
	})
}
