package storenode

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"lockstep/internal/ingest"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

func TestStalledRewindsHoldUpNobodyElse(t *testing.T) {
	c := startCluster(t)
	s, segment := c.sites[0], c.segment()
	segment.Size = ingest.MinCopyLimit - 1<<20 // more than the kernel takes for a reader that reads nothing
	s.deliver(segment)
	packagers := c.config.Current().Packagers()
	stalled, other := c.client(packagers[0].Name, s.Store), c.client(packagers[1].Name, s.Store)
	ask := func(client *http.Client, p priority) int {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+s.Address+s.copyPath(segment.Slot), nil))
		p.Mark(request)
		response, err := client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { response.Body.Close() })
		return response.StatusCode
	}
	for asked := 0; ask(stalled, wire.Rewind) != http.StatusServiceUnavailable; asked++ {
		if asked > 10 {
			t.Fatal("answers that nobody reads take memory without bound")
		}
	}
	if sameLive, otherLow := ask(stalled, wire.Live), ask(other, wire.Rewind); sameLive != http.StatusOK || otherLow != http.StatusOK {
		t.Fatalf("its live read got %d, and another packager's rewind %d", sameLive, otherLow)
	}
	c.publish(c.sites[:]...)
}

func TestLowerReadsKeepOneTurnWhileHigherWorkWaits(t *testing.T) {
	gone, cancel := context.WithCancel(t.Context())
	cancel() // so that a read which would wait fails at once
	turns := func(r *reads, p priority, ingestBehind bool) (n int64) {
		for ; ; n++ {
			if _, err := r.enterDisk(gone, p, ingestBehind); err != nil {
				return n
			}
		}
	}
	for waiting := range wire.Priorities {
		for p := range wire.Priorities {
			r, want := newReads(), readLimits[p].disk
			if r.disk[waiting].queue.Add(1); p > waiting {
				want = 1
			}
			if got := turns(r, p, false); got != want {
				t.Errorf("while a %v read waits, %d %v reads may run; want %d", waiting, got, p, want)
			}
		}
	}
	if r := newReads(); turns(r, wire.Live, true) != readLimits[wire.Live].disk || turns(r, wire.Single, true) != 1 {
		t.Error("ingest that is behind does not squeeze just the reads that are not live")
	}
}

func TestACopyIsFoundByItsDigestOrItsETag(t *testing.T) {
	c := startCluster(t)
	s, segment := c.sites[0], c.publish(c.sites[:]...)
	v, path := outcome.Of(segment.Bytes()), s.copyPath(segment.Slot)+"?digest="
	s.expect(http.StatusOK, string(segment.Bytes()), s.get(path+v.Digest.String()))
	s.expect(http.StatusOK, string(segment.Bytes()), s.get(path+v.Checksum.String()))
	s.expect(http.StatusNotFound, "", s.get(path+outcome.ChecksumOf(nil).String()))
	s.expect(http.StatusBadRequest, "", s.get(path+strings.Repeat("x", 32)))
}
