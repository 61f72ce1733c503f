package storenode

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestScrubHealsACopyThatNobodyReads(t *testing.T) {
	c := startCluster(t)
	s, segment := c.sites[0], c.publish(c.sites[:2]...)
	file := must(os.OpenFile(filepath.Join(s.Data, "media", "0000000001"), os.O_RDWR, 0))
	defer file.Close()
	at := bytes.Index(must(os.ReadFile(file.Name())), segment.Bytes()[:1000])
	must(file.WriteAt(make([]byte, 512), int64(at)))

	eventually(t, "the copy is found bad and fetched again", func() bool {
		counters := s.status().Counters
		return counters.Corrupt == 1 && counters.FetchedBytes > 0
	})
	c.sites[1].stop()
	s.stop() // and with it the copy in memory
	s.start(Options{})
	s.awaitCopy(segment)
}
