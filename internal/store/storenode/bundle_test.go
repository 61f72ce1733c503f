package storenode

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lockstep/internal/store"
	"lockstep/internal/wire"
	"lockstep/test/sample"
)

func TestBundlesKeepPeersAndPrioritiesApartAndFillUpWhileTheyWait(t *testing.T) {
	var all bundlers
	for i := range 4 * bundlesAtOnce {
		all.add(store.Fetch{From: fmt.Sprint(i % 2), Background: i%4 < 2})
		if q := all[i%4]; len(q.next()) != 1 {
			t.Fatalf("fetch %d has to wait", i)
		}
	}
	q := all[0]
	for range wire.MaxRun + 1 {
		if all.add(store.Fetch{From: q.from, Background: q.background}); q.next() != nil {
			t.Fatal("more bundles run than may")
		}
	}
	q.running -= 2
	if first, second := q.next(), q.next(); len(first) != wire.MaxRun || len(second) != 1 || len(all) != 4 {
		t.Fatalf("%d bundlers; bundles of %d and %d", len(all), len(first), len(second))
	}
}

func (s *site) spoil(segment sample.Segment) {
	s.stop()
	path := filepath.Join(s.Data, "media", "0000000001")
	file := must(os.ReadFile(path))
	file[bytes.Index(file, segment.Bytes())]++
	must(0, os.WriteFile(path, file, 0o600))
	s.start(Options{})
}

func TestAnEmptyStoreRefillsSmallSegmentsThoughOneIsLost(t *testing.T) {
	for _, lost := range []bool{false, true} {
		t.Run(fmt.Sprint("lost=", lost), func(t *testing.T) {
			c := startCluster(t)
			a, b := c.sites[0], c.sites[1]
			var segments []sample.Segment
			for range 4 {
				segment := c.segment()
				segment.Size = 2000 + len(segments)
				a.deliver(segment)
				b.deliver(segment)
				a.awaitState(segment.Slot, "media")
				b.awaitState(segment.Slot, "media")
				segments = append(segments, segment)
			}
			if lost {
				a.spoil(segments[0])
				b.spoil(segments[0])
				segments = segments[1:]
			}
			empty := c.sites[2]
			empty.stop()
			must(0, os.RemoveAll(empty.Data))
			empty.start(Options{})
			for _, segment := range segments {
				empty.awaitCopy(segment)
			}
		})
	}
}
