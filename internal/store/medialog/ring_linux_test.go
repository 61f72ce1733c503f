package medialog

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lockstep/internal/outcome"
)

// recalling gives a ring of 80 MiB, of which 32 are firm.
var recalling = Options{Rate: mib, Recall: 80 * time.Second}

func TestTheRingRecallsMoreThanItsFirmPart(t *testing.T) {
	l, first := open(t, recalling), noise(0, mib)
	at := mustSave(t, l, first)
	mustSave(t, l, make([]byte, l.firm))
	if got := make([]byte, mib); !l.ReadRecent(got, at, outcome.Of(first)) || !bytes.Equal(got, first) {
		t.Fatal("a copy within Recall is not in the ring")
	}
}

func TestNothingIsLostWhenTheHostTakesAllThatIsLoose(t *testing.T) {
	l := open(t, recalling)
	var segments [8][]byte
	var places [len(segments)][8]Location // 200 MB: more than two laps
	var uploads sync.WaitGroup
	for i := range segments {
		segments[i] = noise(byte(i), 3*mib+i*1001)
		uploads.Go(func() {
			for j := range places[i] {
				var err error
				if places[i][j], err = save(l, Ingest, segments[i], 100_000); err != nil {
					t.Error(err)
				}
				_ = unix.Madvise(l.ring, unix.MADV_PAGEOUT) // as a host that is short of memory does
			}
		})
	}
	uploads.Wait()
	for i, segment := range segments {
		for _, at := range places[i] {
			got := make([]byte, len(segment))
			if l.ReadRecent(got, at, outcome.Of(segment)) && !bytes.Equal(got, segment) {
				t.Fatalf("the ring gave other bytes for %v", at)
			}
			if err := l.Check(got, at, outcome.Of(segment)); err != nil {
				t.Fatal(err)
			}
		}
	}
}
