package storenode

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lockstep/test/sample"
)

func (s *site) markIncomplete(segment sample.Segment) {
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
				a.markIncomplete(segments[0])
				b.markIncomplete(segments[0])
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
