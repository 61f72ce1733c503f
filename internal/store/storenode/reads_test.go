package storenode

import (
	"net/http"
	"testing"
)

func TestStalledRewindsHoldUpNobodyElse(t *testing.T) {
	c := startCluster(t)
	s, segment := c.sites[0], c.segment()
	segment.Size = minCopyLimit - 1<<20 // more than the kernel takes for a reader that reads nothing
	s.deliver(segment)
	packagers := c.config.Current().Packagers()
	stalled, other := c.client(packagers[0].Name, s.Store), c.client(packagers[1].Name, s.Store)
	ask := func(client *http.Client, p priority) int {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+s.Address+s.copyPath(segment.Slot), nil))
		request.Header.Set(priorityHeader, p.String())
		response, err := client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { response.Body.Close() })
		return response.StatusCode
	}
	for asked := 0; ask(stalled, low) != http.StatusServiceUnavailable; asked++ {
		if asked > 10 {
			t.Fatal("answers that nobody reads take memory without bound")
		}
	}
	if sameLive, otherLow := ask(stalled, live), ask(other, low); sameLive != http.StatusOK || otherLow != http.StatusOK {
		t.Fatalf("its live read got %d, and another packager's rewind %d", sameLive, otherLow)
	}
	c.publish(c.sites[:]...)
}
